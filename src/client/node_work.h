#pragma once

#include <map>
#include <set>

#include "base/clock.h"
#include "client/cluster_client.h"

namespace prefixsort {

// Shares out requests that any node can carry out, and that do no harm if two nodes do. Those of a node that
// dies or falls silent go to another. The first machine to report another error may itself be at fault, as
// with a full disk or a stale key, so the others do the rest. An error on a second machine is thrown.
// Several may lack a mount, so errors of a disk are thrown only once eight machines, or all, have failed.
// The tasks of a node whose target hangs or crawls go to others too, and the first reply counts.
class NodeWork {
 public:
  using MakeRequest = std::function<pb::Request(uint64_t task)>;
  using TakeReply = std::function<void(const std::string& body)>;
  // Such a reply counts only once a second machine has given one too, or if there is no other to ask.
  using IsDoubtful = std::function<bool(const std::string& body)>;

  NodeWork(ClusterClient& client, unsigned slots_per_node);

  // Each task comes with the node that is best placed for it, or kNoNode. `take` gets one reply for each.
  void run(const std::map<uint64_t, NodeId>& tasks, const MakeRequest& make, const TakeReply& take,
           const IsDoubtful& is_doubtful = {});
  std::string run_one(const pb::Request& request, const IsDoubtful& is_doubtful = {});
  ClusterClient& client() const { return client_; }

  struct Test {
    pb::Request request;
    std::function<bool(NodeId, const std::string& body)> passes;
  };
  struct Until {
    size_t machines = 1;      // have passed
    bool all_answer = false;  // and the other nodes have answered too, but for those that are down or hang
  };
  // From now on, a node gets tasks only once it has passed the test. False if too few machines can.
  bool admit_by(const Test& test, Until until);
  // Drained machines may work, but count for nothing: they may be the ones that were not moved to a new
  // mount.
  size_t machines() const;
  size_t admitted_machines() const;
  // By node. For one that has not answered, an error says why.
  std::vector<Reply> test_replies() const;

 private:
  enum class Admission : uint8_t { kUntested, kPassed, kFailed };
  struct Worker {
    std::string machine;
    bool drained = false;
    bool up = false;
    bool hangs = false;
    Admission admission = Admission::kPassed;
    std::optional<Reply> test_reply;
    int64_t rest_until_ms = 0;
    std::set<uint64_t> running;  // tags of calls
    std::vector<uint64_t> own;   // tasks that it is best placed for
  };
  struct MadeCall {
    NodeId node = kNoNode;
    uint64_t task = 0;
    int64_t start_ms = 0;
  };
  struct Failures {
    unsigned count = 0;
    int64_t first_ms = 0;
  };

  void turn(Calls& calls, const MakeRequest& make, const TakeReply& take);
  bool may_work(const Worker& worker) const;
  size_t count_machines(const std::function<bool(const Worker&)>& counts) const;
  void look_at_nodes();
  void hand_out(Calls& calls, const MakeRequest& make);
  void race_hung_workers();
  void race_slow_workers();
  bool has_other_machine(uint64_t task) const;
  bool pass_on(uint64_t task, const std::string& machine);
  void note_error(Worker& worker, const Error& error);
  void take_back(uint64_t task, const std::string& reason);

  ClusterClient& client_;
  unsigned slots_;
  std::vector<Worker> workers_;  // by node
  std::set<std::string> faulty_machines_;
  std::optional<Error> their_error_;
  Test test_;
  std::set<uint64_t> unfinished_;
  std::set<uint64_t> waiting_;
  std::map<uint64_t, Failures> failures_;
  IsDoubtful is_doubtful_;
  std::map<uint64_t, std::string> doubted_by_;  // by task, the first such machine
  std::map<uint64_t, std::string> shunned_;     // likewise, one that should not get it
  std::vector<int64_t> took_ms_;                // for the finished tasks
  std::vector<MadeCall> calls_made_;            // by tag
  int64_t next_look_ms_ = 0;
  int64_t last_status_ms_ = steady_ms();
  int64_t last_busy_ms_ = 0;
  int64_t last_progress_ms_ = steady_ms();
};

}  // namespace prefixsort
