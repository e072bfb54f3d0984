#pragma once

#include "exchange/key_list.h"
#include "job/job_files.h"

namespace prefixsort {

// A version of a table as the catalogue has it, or a dataset.
struct StoredVersion {
  pb::JobRecord record;
  pb::Manifest manifest;  // of a table
  KeyList splitters;
  pb::Dataset dataset;  // or of a dataset
  // Of its own job, and of the earlier ones whose segments it shares.
  std::map<uint64_t, const JobFiles*> files;

  Totals totals() const;
  const pb::Manifest::Range& range(size_t number) const { return manifest.ranges(static_cast<int>(number)); }
  pb::FileName segment(size_t number) const;
  // The nodes that have the range's segment, up or not.
  const std::vector<NodeId>& holders(size_t number) const;
  // Rises whenever any of its files comes or goes.
  uint64_t files_version() const;
};

}  // namespace prefixsort
