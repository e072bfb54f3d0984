#pragma once

#include "job/known_files.h"
#include "leader/table_manager.h"

namespace prefixsort {

// Makes the list of files that a job's version is made from, out of the base's list, a client's, and the
// digests that the sorts took. The list only saves later work, so any failure just leaves the version
// without.
class FileListBuilder {
 public:
  FileListBuilder(LeaderContext& context, TableManager& tables, const pb::JobRecord& record,
                  const pb::JobInput& input)
      : context_(context), tables_(tables), record_(record), input_(input) {}

  // Fetches the digests of sources that hold the whole input, if `pay` grants the sorting bytes for that and
  // for storing the list, and then calls `done`.
  void collect(const Ids& sources, const std::function<bool(uint64_t)>& pay, const NodeRegistry::Done& done);
  // `read` is what the committed ranges' sources held, and `report` has the job's figures.
  std::optional<pb::InputFiles> finish(const pb::InputSummary& read, const pb::Report& report) const;
  // Why a job that has a base did not reuse its files, or nothing.
  std::string why_unused() const;

 private:
  bool pay_for_list(uint64_t sources, const std::function<bool(uint64_t)>& pay);
  bool reads_files() const { return !input_.listings().empty(); }

  LeaderContext& context_;
  TableManager& tables_;
  const pb::JobRecord& record_;
  const pb::JobInput& input_;
  bool sums_ = false;  // only the list's sum is stored
  std::optional<JoinedDigests> digests_;
  Totals collected_;  // of their sources
};

}  // namespace prefixsort
