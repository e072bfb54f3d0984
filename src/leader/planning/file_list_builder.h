#pragma once

#include "leader/jobs/running_job.h"

namespace prefixsort {

// Makes the list of files that a job's version is made from, out of the base's list, a client's, and the
// digests that the sorts took. The list only saves later work, so any failure just leaves the version
// without.
class FileListBuilder {
 public:
  explicit FileListBuilder(RunningJob& job) : job_(job) {}

  // Fetches the digests of sources that hold the whole input, if the job can pay for that and for storing the
  // list.
  void collect(const Ids& sources);
  bool collecting() const { return open_calls_ > 0; }
  // `read` is what the committed ranges' sources held. The job's report has its figures by then.
  std::optional<pb::InputFiles> finish(const pb::InputSummary& read) const;
  // Why a job that has a base did not reuse its files, or nothing.
  std::string why_unused() const;

 private:
  bool pay_for_list(uint64_t sources);
  bool reads_files() const { return !input_.listings().empty(); }

  RunningJob& job_;
  const pb::JobRecord& record_ = job_.record;
  const pb::JobInput& input_ = job_.input;
  size_t open_calls_ = 0;
  bool sums_ = false;  // only the list's sum is stored
  std::optional<JoinedDigests> digests_;
  Totals collected_;  // of their sources
};

}  // namespace prefixsort
