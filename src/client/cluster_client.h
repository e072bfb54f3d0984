#pragma once

#include <atomic>
#include <functional>

#include "catalog/cluster_file.h"
#include "client/read_budget.h"
#include "protocol/calls.h"

namespace prefixsort {

struct AskOptions {
  int64_t patience_ms = 30'000;         // outlasts a change of leader
  int64_t hold_ms = 0;                  // how long a healthy leader may keep the request before it answers
  std::function<void()> check = [] {};  // called while waiting, and may throw to stop
};

// A client's connections to a cluster. Thread-safe.
class ClusterClient {
 public:
  explicit ClusterClient(ClusterFile cluster,
                         std::shared_ptr<ReadBudget> read_budget = std::make_shared<ReadBudget>());

  const ClusterFile& cluster() const { return cluster_; }
  Network& network() { return network_; }
  ReadBudget& read_budget() const { return *read_budget_; }
  // Also for nodes that joined after the cluster file was read.
  std::string node_name(NodeId node) const;
  std::string machine_name(NodeId node) const;

  // Sends the request to the leader, and again to its successors, until one answers. Throws the
  // leader's refusal, or kUnreachable when patience runs out.
  template <typename Message = pb::Empty>
  Message ask(const pb::Request& request, const AskOptions& options = {}) {
    return parse<Message>(ask_leader(request, options));
  }

 private:
  class LeaderCall;
  std::string ask_leader(const pb::Request& request, const AskOptions& options);

  ClusterFile cluster_;
  std::shared_ptr<ReadBudget> read_budget_;
  std::atomic<NodeId> leader_ = kNoNode;
  std::atomic<uint64_t> next_informant_;
  std::atomic<bool> ever_answered_ = false;
  Network network_;
};

}  // namespace prefixsort
