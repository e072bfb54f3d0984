#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "base/spill_buffer.h"
#include "base/workers.h"
#include "catalog/config/cluster_watch.h"
#include "leader/leader_machine.h"

namespace prefixsort {

// What the leader needs of the node that it runs in.
struct LeaderHost {
  NodeId self = kNoNode;
  Network& network;
  ClusterWatch& cluster;
  std::function<void(uint64_t job, uint64_t epoch, const std::string& plan)> share_plan;
  std::function<std::pair<uint64_t, std::string>(uint64_t job)> held_plan;
  NodeId silent_leader = kNoNode;
  Ids long_absent{};
  SpillBudget& buffers;  // that give up what the leader holds
};

// The real clock and network.
class NodeEnv : public LeaderEnv {
 public:
  explicit NodeEnv(LeaderHost host, std::string lineage = {});
  ~NodeEnv() override { NodeEnv::take_memory(0); }

  void follow_cluster() { cluster = host_.cluster.get(); }

  int64_t steady_ms() const override;
  int64_t unix_ms() const override;
  void call(NodeId node, std::string request, CallOptions options, Network::Callback done) override {
    host_.network.call(node, std::move(request), options, std::move(done));
  }
  void disconnect(NodeId node) override { host_.network.disconnect(node); }
  int64_t unreached_ms(NodeId node) const override { return host_.network.unreached_ms(node); }
  Meter& meter() override { return host_.network.meter(); }
  void share_plan(uint64_t job, uint64_t epoch, const std::string& plan) override {
    host_.share_plan(job, epoch, plan);
  }
  std::pair<uint64_t, std::string> held_plan(uint64_t job) override { return host_.held_plan(job); }
  void take_memory(uint64_t bytes) override;
  void set_heartbeat_answer(std::string id_set) override;
  std::string heartbeat_answer() const override;
  void write_log(std::string_view event, std::string_view message) override;

 private:
  LeaderHost host_;
  mutable std::mutex answer_mutex_;
  std::string heartbeat_answer_;
  int64_t taken_bytes_ = 0;
};

// One term of one node as leader: its machine, on a thread of its own.
class Leader {
 public:
  Leader(LeaderHost host, std::unique_ptr<Catalog::Term> term);
  ~Leader() { running_ = false; }

  bool running() const { return running_; }
  // Thread-safe, and does not block.
  void deliver(pb::Request request, const std::shared_ptr<Incoming>& call);
  void hear(Peer peer) { machine_.hear(peer); }

 private:
  void run();

  NodeEnv env_;
  LeaderMachine machine_;
  std::atomic<bool> running_ = true;
  Workers opening_{1};  // so that no look-up waits for the catalogue's disks
  std::jthread thread_;
};

}  // namespace prefixsort
