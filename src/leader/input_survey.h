#pragma once

#include <map>

#include "leader/context.h"

namespace prefixsort {

// Fixes a job's input before any of it is read: has the nodes list the files, and stores those listings in
// the catalogue. A sort then reads exactly those files, or fails the job.
class InputSurvey {
 public:
  struct Hooks {
    std::function<bool(uint64_t)> pay;  // for a call that is made again
    std::function<void()> answered;     // must keep the survey alive
  };

  InputSurvey(LeaderContext& context, const pb::JobRecord& record);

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
  std::vector<NodeId> listers(int64_t now_ms) const;
  void ask(NodeId node, const Hooks& hooks);
  void take(NodeId node, const Reply& reply);
  void store();

  LeaderContext& context_;
  const pb::JobRecord& record_;
  pb::JobInput input_;
  std::map<NodeId, Lister> unlisted_;         // for shared files, any one of these will do
  std::map<NodeId, pb::ListedInput> listed_;  // and not yet stored
  size_t open_calls_ = 0;
  std::string failure_;
};

}  // namespace prefixsort
