#pragma once

#include "exchange/planning/key_list.h"
#include "job/copies/manifest.h"
#include "job/job_files.h"

namespace prefixsort {

// A version of a table as the catalogue has it, a dataset, or what was uploaded for a job that has not ended.
struct StoredVersion {
  pb::JobRecord record;
  Manifest manifest;  // of a table
  std::shared_ptr<const KeyList> shared_splitters = std::make_shared<const KeyList>();
  const KeyList& splitters = *shared_splitters;
  pb::Dataset dataset;     // or of a dataset or an upload
  bool is_upload = false;  // then only the chunks among its job's files are its own
  // Of its own job, and of the earlier ones whose segments it shares.
  std::unordered_map<uint64_t, const JobFiles*> files;

  Totals sum{};  // set by `add_up`, so that a reader of a dataset costs no pass over its chunks

  void add_up() { sum = totals(); }
  Totals totals() const;
  bool is_table() const { return record.has_spec() && !is_upload; }
  const pb::Manifest::Range& range(size_t number) const { return manifest.ranges(number); }
  // An *item* is a range's segment, or a dataset's chunk.
  size_t items() const { return manifest.ranges_size() + dataset.chunks_size(); }
  FileKey key(size_t item) const;
  // Of a table. It names a range across versions.
  std::string lower_bound(size_t item) const { return item == 0 ? "" : splitters.key(item - 1); }
  pb::FileName file(size_t item) const { return to_name(key(item)); }
  const std::vector<NodeId>& holders(size_t item) const;  // up or not
  // Rises whenever any of its files comes or goes.
  uint64_t files_version() const;
};

// The path of a segment or a chunk in a node's folder.
std::string describe(const pb::FileName& item);

}  // namespace prefixsort
