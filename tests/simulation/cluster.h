#pragma once

#include <deque>

#include "leader/leader_machine.h"
#include "protocol/bundles.h"
#include "simulation/nodes.h"
#include "simulation/strain.h"

// This folder runs the real leader on simulated time, nodes and catalogue. A seed decides everything.
namespace prefixsort {

class RealKeepers;

// The catalogue, the elections, the network and the clients around one real leader at a time. The leader runs
// on one of the nodes, and is paused or killed with it. Nodes that run the real store run the real keepers
// too.
class SimulatedCluster {
 public:
  struct Hooks {
    std::function<decltype(make_plan)> planner = make_plan;
    // For each call of the leader, but for repeats on a new connection.
    std::function<void(uint64_t job, const NodeCommand&)> called = [](uint64_t, const NodeCommand&) {};
    // As the verdict of a job that has run becomes durable.
    std::function<void(const pb::JobRecord&, const JobMachine&)> ended = [](const auto&, const auto&) {};
    // Must call `order` once. From then on, `is_doomed` is true of the files that a step has had deleted.
    std::function<void(const std::function<void()>& order)> deleting = [](const auto& order) { order(); };
    // Must call `work` once: it is the leader's, or else the simulation's on the leader's stack. Returns the
    // milliseconds of CPU that the leader needed for it.
    std::function<double(bool leaders, const std::function<void()>& work)> running = [](bool,
                                                                                        const auto& work) {
      work();
      return 0.0;
    };
  };

  SimulatedCluster(Timeline& time, SimulatedNodes& nodes, uint64_t memory_bytes, Hooks hooks);
  ~SimulatedCluster();

  // Ends the term at once, and has this node lead if it can. The next election needs no call.
  void elect(NodeId node);
  void drain(NodeId node);
  void name_racks(uint32_t racks);  // the machines take turns
  // With real keepers: returns a function that has etcd lose the writes from now on, or all.
  std::function<void()> back_up_etcd();
  // The leader's next write fails, and ends its term. The catalogue may have taken it all the same.
  void fail_next_write(bool taken) { failing_write_ = taken; }
  void lose_heartbeats(bool lost) { loses_heartbeats_ = lost; }
  // For that long, every connection between the leader and the node is reset.
  void break_connections(NodeId node, int64_t duration_ms);
  // Each message takes up to this much longer, so that they overtake each other.
  void set_jitter(int64_t jitter_ms) { jitter_ms_ = jitter_ms; }
  // From the next election on.
  void want_copies(size_t copies) { wanted_copies_ = copies; }
  void set_strain(const Strain& strain);

  // As a client: asks whoever leads, until there is an answer.
  void ask(const pb::Request& request, const Network::Callback& done);
  void submit(uint64_t job, const pb::JobSpec& spec, const Network::Callback& done);
  // The leader takes it for an append, but its input is files.
  void append(uint64_t job, const pb::JobSpec& spec, const Network::Callback& done);
  // Before the first election, as an earlier leader would have.
  void write(const Records::Change& change);

  const Records& records();
  const ClusterFile& file() const { return *file_; }
  LeaderMachine* leader() const;  // null between terms
  NodeId leader_node() const;
  uint64_t epoch() const { return epoch_; }
  const JobMachine* machine(uint64_t job) const;  // null unless the leader runs it
  // Whether the leader counts the node as up, and has heard of its present life.
  bool is_up(NodeId node) const;
  bool knows_life(NodeId node) const;
  bool is_doomed(NodeId node, const FileKey& file) const { return doomed_[node].contains(file); }
  // The most that a leader has taken from its node since the last call.
  uint64_t take_most_memory_bytes() { return std::exchange(most_memory_bytes_, 0); }
  const StrainedMachines::Counts& counts() const { return machines_.counts(); }
  unsigned losses() const { return losses_; }  // of nodes, as leaders have declared them
  std::string last_log_lines() const;

 private:
  class Term;
  class Env;

  size_t heartbeat_ticks() const;
  void tick(size_t number);
  bool begin_term(NodeId node);
  void watch_leader();
  void depose(int64_t vacant_ms);
  void wake();
  void step();
  void send_heartbeat(NodeId node);
  void add_heartbeat(NodeId node, std::string& outcome);
  void call_leader(Peer from, Charge charge, pb::Request request, std::weak_ptr<const void> connection,
                   Network::Callback done);
  void call_node(NodeId node, const std::string& bytes, CallOptions options, Network::Callback done);
  void arrive(NodeId node, uint64_t life, uint64_t job, pb::Request request, Network::Callback respond);
  void serve_bundle(NodeId node, uint64_t job, const pb::Request& request, const Network::Callback& respond);
  void wait(int64_t delay_ms, const std::function<void()>& then);
  void reach_leader(NodeId from, const std::function<void()>& then);
  bool is_broken(NodeId node) const;
  void read_sockets();
  void end_call(NodeId node, uint64_t number, const Reply& reply);
  void note_write(const Catalog::Records& changes);
  int64_t jitter_ms() { return jitter_ms_ == 0 ? 0 : time_.between_ms(0, jitter_ms_); }

  Timeline& time_;
  SimulatedNodes& nodes_;
  Hooks hooks_;
  StrainedMachines machines_{time_, nodes_.size()};
  std::shared_ptr<const ClusterFile> file_;
  Catalog::Records stored_;  // with real keepers, what they must give each new leader
  std::unique_ptr<RealKeepers> keepers_;
  std::mutex records_mutex_;
  std::optional<Records> records_;  // made from that when asked for
  std::optional<bool> failing_write_;
  size_t wanted_copies_ = 2;
  int64_t jitter_ms_ = 0;
  bool loses_heartbeats_ = false;
  std::vector<size_t> ticks_to_heartbeat_ = std::vector<size_t>(nodes_.size());  // by node
  std::map<NodeId, int64_t> broken_until_ms_;

  uint64_t epoch_ = 0;
  std::unique_ptr<Env> env_;
  std::unique_ptr<LeaderMachine> leader_;
  NodeId last_leader_ = kNoNode;
  uint64_t leader_life_ = 0;
  int64_t renewed_ms_ = 0;  // its lease
  int64_t next_election_ms_ = INT64_MAX;
  bool woken_ = false;
  int64_t busy_until_ms_ = 0;
  uint64_t most_memory_bytes_ = 0;
  uint64_t last_call_ = 0;
  std::vector<std::map<uint64_t, Network::Callback>> open_calls_;  // by node and number
  std::vector<std::set<FileKey>> doomed_;                          // by node
  std::map<NodeId, std::vector<std::function<void()>>> unread_;    // requests, by paused nodes
  std::vector<PlacedFile> newly_doomed_;
  std::map<NodeId, Bundles> bundles_;
  std::deque<std::string> log_;
  unsigned losses_ = 0;
};

// Of a job with the usual settings.
inline pb::JobSpec spec_of(pb::InputKind kind) {
  pb::JobSpec spec;
  spec.set_table("table");
  spec.set_input_kind(kind);
  spec.set_input("input");
  spec.mutable_layout()->set_part_bytes(1 << 30);
  spec.set_patience_ms(600'000);
  return spec;
}

}  // namespace prefixsort
