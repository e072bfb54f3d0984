#pragma once

#include <map>
#include <set>

#include "job/planning/local_survey.h"
#include "leader/planning/shared_survey.h"

namespace prefixsort {

// Fixes a job's input before any of it is sorted: has the nodes list the files, finds those that the base
// holds already, and stores that in the catalogue. A sort then reads exactly the rest, or fails the job.
class InputSurvey {
 public:
  explicit InputSurvey(RunningJob& job);

  // Adds to the job's input, or sets its failure.
  void advance();

 private:
  bool local() const { return record_.spec().input_kind() == pb::INPUT_LOCAL; }
  uint64_t most_files() const { return most_listed_files(record_.nodes(), job_.memory_bytes); }
  void fix_datasets();
  void start_listing();
  void list_local();
  void ask(NodeId node, const pb::ListInput& list);
  void check_matches(const Listings& listings);
  bool start_digests();
  void digest(NodeId node, const pb::SortSplits& command);
  void digest_elsewhere(NodeId failed, const pb::SortSplits& command);
  void leave_hung_digests();
  void start_lineage();
  void store();

  RunningJob& job_;
  const pb::JobRecord& record_ = job_.record;
  pb::JobInput& input_ = job_.input;
  std::optional<FileMatcher> matcher_;  // while the base's files may yet be found
  uint64_t generation_ = 1;
  std::optional<SharedSurvey> shared_;
  std::optional<LocalSurvey> local_;
  bool is_listing_ = false;
  std::map<NodeId, unsigned> calls_;
  Listings listed_;  // proved, and not yet stored
  std::vector<pb::FileListing>
      unproved_;  // that release 0.7.0 or an earlier one has stored, and begun to sort
  bool guessed_ = false;
  std::set<NodeId> listing_;                                         // whose calls are open
  std::map<uint64_t, std::pair<NodeId, pb::SortSplits>> digesting_;  // the calls that are waited for
  uint64_t last_digest_ = 0;
};

}  // namespace prefixsort
