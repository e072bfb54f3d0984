#pragma once

#include <map>

#include "job/known_files.h"
#include "leader/table_manager.h"

namespace prefixsort {

// Fixes a job's input before any of it is sorted: has the nodes list the files, finds those that the base
// holds already, and stores that in the catalogue. A sort then reads exactly the rest, or fails the job.
class InputSurvey {
 public:
  struct Hooks {
    std::function<bool(uint64_t)> pay;     // for a call that is made again
    std::function<void(uint64_t)> charge;  // for what the allowance has room for
    std::shared_ptr<void> owner;           // keeps the survey alive
  };

  // A job that is `inherited` may have spent its allowance for digests.
  InputSurvey(LeaderContext& context, TableManager& tables, const pb::JobRecord& record, bool inherited);

  // Returns true if more of the input has become fixed.
  bool advance(int64_t now_ms, const Hooks& hooks);
  const pb::JobInput& input() const { return input_; }
  const std::string& failure() const { return failure_; }

 private:
  struct Lister {
    unsigned calls = 0;
    int64_t due_ms = 0;
  };

  bool local() const { return record_.spec().input_kind() == pb::INPUT_LOCAL; }
  uint64_t most_files() const;
  void fix_datasets();
  std::vector<NodeId> listers(int64_t now_ms) const;
  void ask(NodeId node, const Hooks& hooks);
  void take(NodeId node, const Reply& reply);
  void check_matches();
  bool start_digests(const Hooks& hooks);
  void digest(NodeId node, const pb::SortSplits& command, const Hooks& hooks);
  void start_lineage();
  void store();

  LeaderContext& context_;
  const pb::JobRecord& record_;
  pb::JobInput input_;
  std::optional<FileMatcher> matcher_;  // while the base's files may yet be found
  uint64_t generation_ = 1;
  std::map<NodeId, Lister> unlisted_;  // for shared files, any one of these will do
  Listings listed_;                    // and not yet stored
  bool guessed_ = false;
  size_t open_calls_ = 0;
  bool machine_failed_ = false;  // to list shared files
  std::string failure_;
};

}  // namespace prefixsort
