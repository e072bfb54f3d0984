#pragma once

#include <map>
#include <optional>

#include "leader/records.h"

namespace prefixsort {

// What the catalogue says that each segment and chunk holds.
class KeptDigests {
 public:
  explicit KeptDigests(const Records& records) : records_(records) {}

  // A recovery file has its segment's. Nothing if no version, dataset or upload has the file.
  std::optional<uint64_t> of(const pb::FileName& name);
  // The job's segment or chunk that has this digest.
  std::optional<pb::FileName> name_for(uint64_t job, pb::Kind kind, uint64_t digest);

 private:
  using Digests = std::vector<std::pair<uint64_t, uint64_t>>;  // each after its file's id, and sorted
  // The job that made the files, their kind, and the job whose record lists them.
  using Key = std::tuple<uint64_t, pb::Kind, uint64_t>;

  void follow_records();
  void add_record(pb::Kind kind, uint64_t job);
  auto lists(uint64_t job, pb::Kind kind);

  const Records& records_;
  uint64_t records_version_ = 0;
  std::map<pb::Kind, Ids> listing_jobs_;
  std::map<Key, Digests> digests_;
};

}  // namespace prefixsort
