#pragma once

#include <map>
#include <set>

#include "job/file_owners.h"
#include "leader/running_job.h"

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
  void ask(NodeId node);
  void take(NodeId node, const Reply& reply);
  void check_matches();
  void give_files_owners();
  bool start_digests();
  void digest(NodeId node, const pb::SortSplits& command);
  void digest_elsewhere(NodeId failed, const pb::SortSplits& command);
  void leave_hung_digests();
  bool awaits_listings();
  void start_lineage();
  void store();

  RunningJob& job_;
  const pb::JobRecord& record_ = job_.record;
  pb::JobInput& input_ = job_.input;
  std::optional<FileMatcher> matcher_;  // while the base's files may yet be found
  uint64_t generation_ = 1;
  std::set<NodeId> unlisted_;  // for shared files, any one of these will do
  std::set<NodeId> asked_;
  Listings listed_;  // and not yet stored
  FileOwners owners_;
  bool guessed_ = false;
  std::set<NodeId> listing_;                                         // whose calls are open
  std::map<uint64_t, std::pair<NodeId, pb::SortSplits>> digesting_;  // the calls that are waited for
  uint64_t last_digest_ = 0;
  bool machine_failed_ = false;  // to list shared files
};

}  // namespace prefixsort
