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
// The tasks of a node whose target hangs go to others too, and the first reply counts.
class NodeWork {
 public:
  using MakeRequest = std::function<pb::Request(uint64_t task)>;
  using TakeReply = std::function<void(const std::string& body)>;

  NodeWork(ClusterClient& client, unsigned slots_per_node);

  // Each task comes with the node that is best placed for it, or kNoNode. `take` gets one reply for each.
  void run(const std::map<uint64_t, NodeId>& tasks, const MakeRequest& make, const TakeReply& take);
  std::string run_one(const pb::Request& request);
  struct Vote {
    bool is_won = false;
    size_t machines = 0;  // that have carried out the test
  };
  // Won once nodes of two machines, or of the only one, have carried out `test`. With `needs_majority` they
  // must also be most of the machines that are up. From then on a node gets tasks only after it has too.
  // Otherwise the machines that have carried it out get no more tasks.
  Vote admit_by(const pb::Request& test, bool needs_majority);
  // Forgets all tasks, errors and lost votes.
  void start_over();
  // Whether some node is up that may yet get a task.
  bool has_workers() const;
  // How many machines have such a node that does not hang.
  size_t count_ready_machines() const;

 private:
  enum class Admission : uint8_t { kUntested, kPassed, kFailed };
  struct Worker {
    std::string machine;
    bool up = false;
    bool hangs = false;
    Admission admission = Admission::kPassed;
    int64_t rest_until_ms = 0;
    std::set<uint64_t> running;  // tags of calls
    std::vector<uint64_t> own;   // tasks that it is best placed for
  };
  struct Failures {
    unsigned count = 0;
    int64_t first_ms = 0;
  };

  void turn(Calls& calls, const MakeRequest& make, const TakeReply& take);
  bool may_work(const Worker& worker) const;
  void look_at_nodes();
  void hand_out(Calls& calls, const MakeRequest& make);
  void race_hung_workers();
  void note_error(Worker& worker, const Error& error);
  void take_back(uint64_t task, const std::string& reason);

  ClusterClient& client_;
  unsigned slots_;
  std::vector<Worker> workers_;  // by node
  std::set<std::string> faulty_machines_;
  std::optional<Error> their_error_;
  std::optional<pb::Request> test_;
  std::set<std::string> lone_machines_;  // passed a test that too few did
  std::set<uint64_t> unfinished_;
  std::set<uint64_t> waiting_;
  std::map<uint64_t, Failures> failures_;
  std::vector<std::pair<NodeId, uint64_t>> calls_made_;  // node and task, by tag
  int64_t next_look_ms_ = 0;
  int64_t last_status_ms_ = steady_ms();
  int64_t last_busy_ms_ = 0;
  int64_t last_progress_ms_ = steady_ms();
};

}  // namespace prefixsort
