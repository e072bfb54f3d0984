#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "catalog/config/cluster_file.h"
#include "job/scheduling/speeds.h"
#include "leader/nodes/inventories.h"
#include "leader/nodes/liveness.h"

namespace prefixsort {

// The leader's view of the nodes: which are up, and which tasks they run. A node is up only from the moment
// that it has listed its files, so one that returns with an old or empty disk is never taken at its old
// word.
class NodeRegistry {
 public:
  using Done = std::function<void()>;

  NodeRegistry(LeaderEnv& env, std::shared_ptr<Mailbox> mailbox, uint64_t epoch,
               KeptDigests* digests = nullptr);

  void follow(const ClusterFile& cluster);
  // Any request or reply.
  void hear(Peer peer, int64_t at_ms);
  void hear(Peer peer, const pb::Heartbeat& heartbeat, int64_t at_ms);
  // Calls the roll, and declares silent nodes lost.
  void tick(int64_t now_ms);
  // A node whose disk hangs gets no work, and is given up as a silent one is, unless a job `needs` it. Not so
  // if half of the nodes say that: they may only be slow, there is nowhere better to go, and they may serve
  // reads. Returns false if that is this node's lot.
  bool leave_out_hung_nodes(const std::function<bool(NodeId)>& needs);
  // Gives up the calls to the node, and stops the tasks that need it. It is up again once it has listed its
  // files.
  void lose(NodeId node, std::string_view why);
  // A failure is logged as that event.
  void run(uint64_t job, NodeCommand command, const Scope& scope, std::string_view failure_event);
  void read_clock() { world_.now_ms = env_.steady_ms(); }

  // False until the nodes have had time to report to this leader.
  bool assembled() const { return assembled_; }
  bool complete() const { return complete_; }  // every node is up
  const World& world() const { return world_; }
  Liveness& liveness() { return liveness_; }
  uint64_t incarnation(NodeId node) const {
    return node < members_.size() ? calls_.session(node).incarnation : 0;
  }
  // When a node that was up was last lost.
  int64_t last_loss_ms() const { return last_loss_ms_; }
  std::vector<NodeId> nodes_up() const;
  // Those that are up, but for the ones whose counts show that they hold just what they have listed.
  std::vector<NodeId> nodes_in_doubt(const std::vector<pb::Counts>& round) const;
  pb::StatusReply status();

  NodeCalls& calls() { return calls_; }
  Inventories& inventories() { return inventories_; }
  void set_open_jobs(Ids jobs);

 private:
  struct Member {
    std::pair<uint64_t, int64_t> other_life{0, INT64_MAX};  // the last incarnation before this, and its birth
    pb::Heartbeat heartbeat;
    std::optional<int64_t> up_ms;  // how long the leader had listened when it was last up
    int64_t disk_sound_ms = 0;     // when it last said so
  };
  // A task that would wait for ever for another node that is paused.
  struct Dependent {
    NodeId node = kNoNode;
    Charge charge;
    NodeId needs = kNoNode;  // if none, it may need any
  };

  void set_incarnation(Peer peer);
  void take_report(NodeId node, const pb::Heartbeat& heartbeat);
  void take_hangs(NodeId node, const pb::Hangs& hangs);
  void take_outcome(NodeId owner, const pb::RangeOutcome& range, Outcome& outcome, std::set<NodeId>& changed);
  void admit(NodeId node, const pb::Inventory& inventory, int64_t asked_ms);
  void call_roll();
  void name_long_absent();
  void tell_dependents(NodeId lost);

  LeaderEnv& env_;
  std::shared_ptr<Mailbox> mailbox_;
  World world_;
  std::vector<Member> members_;
  Liveness liveness_{world_, env_.self, env_.steady_ms()};
  Speeds speeds_{world_};
  NodeCalls calls_;
  Inventories inventories_;
  std::map<uint64_t, Dependent> dependents_;  // by serial
  NodeId next_in_roll_call_ = 0;
  int64_t gathering_ms_ = 0;  // how long the leader had listened when the roll call was last under way
  bool assembled_ = false;
  bool complete_ = false;
  int64_t last_loss_ms_ = env_.steady_ms();
};

}  // namespace prefixsort
