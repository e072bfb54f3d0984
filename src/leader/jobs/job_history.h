#pragma once

#include <set>
#include <span>

#include "job/file_index.h"
#include "job/world.h"
#include "leader/records.h"

namespace prefixsort {

// The jobs that have been submitted: recognises a repeated request, and keeps the records of ended jobs
// within a share of the leader's memory. Of the oldest, only the id and a hash of the request id stay, 16
// bytes in all, and in the end only that hash.
class JobHistory {
 public:
  JobHistory(Records& records, const FileIndex& files, uint64_t memory_bytes)
      : records_(records), files_(files), memory_bytes_(memory_bytes) {}

  // The job of the same table with the same request id, or 0. Throws kTaken if that was another request, or
  // if its commit has been undone. The uploads are compared only if both digests are known. `nodes` are the
  // names of the cluster's.
  uint64_t find_request(const pb::JobSpec& spec, std::vector<std::string> nodes) const;

  // Throws kMissing unless the job has its true record.
  void check_known(uint64_t job) const;

  // `in_use` is asked for the jobs that must stay, beside those that have files or other records.
  void advance(const World& world, const std::function<std::set<uint64_t>()>& in_use);

 private:
  bool is_undone(const pb::JobRecord& job) const;
  pb::ForgottenJobs batch_of(std::string_view kind, uint64_t number) const;
  void visit_batches(std::string_view kind, const std::function<void(const pb::ForgottenJobs&)>& visit) const;
  void recall_jobs_with_files();
  std::vector<const pb::JobRecord*> surplus(std::set<uint64_t> in_use) const;
  void forget(std::span<const pb::JobRecord* const> jobs, const World& world);
  uint64_t least_needed(const Ids& batches, const Ids& away) const;
  void keep_only_requests(uint64_t number, Records::Change& change) const;

  Records& records_;
  const FileIndex& files_;
  uint64_t memory_bytes_;
  size_t weighed_jobs_ = 0;        // how many there were when none had to go
  uint64_t recalled_version_ = 0;  // of the files
  std::set<uint64_t> strangers_;   // have files, but were never heard of
};

}  // namespace prefixsort
