#pragma once

#include <atomic>
#include <functional>

#include "catalog/config/cluster_watch.h"
#include "client/host_node.h"
#include "client/reading/pin.h"
#include "client/reading/read_budget.h"
#include "protocol/calls.h"
#include "protocol/timing.h"

namespace prefixsort {

struct AskOptions {
  int64_t patience_ms = kClientPatienceMs;  // outlasts a change of leader
  int64_t hold_ms = 0;                  // how long a healthy leader may keep the request before it answers
  std::function<void()> check = [] {};  // called while waiting, and may throw to stop
  bool takes_stand_in = false;  // if the leader is late, a keeper may answer, which knows nothing of safety
  int* unanswered = nullptr;    // counts the copies of the request that a leader may yet act on
};

class DirectLines;
class ViewCache;

// A client's connections to a cluster. Thread-safe.
class ClusterClient {
 public:
  explicit ClusterClient(ClusterFile cluster,
                         std::shared_ptr<ReadBudget> read_budget = std::make_shared<ReadBudget>(),
                         const HostNode* host = nullptr);
  ~ClusterClient();

  // The cluster file as it is now: nodes may be added and drained during a long read or load.
  ClusterFile cluster() const { return *reread(); }
  Network& network() { return network_; }
  PinRenewer& pins() { return pins_; }
  ReadBudget& read_budget() const { return *read_budget_; }
  // These are null unless it runs inside a node.
  const HostNode* host() const { return host_; }
  ViewCache* views() const { return views_.get(); }
  DirectLines* lines() const { return lines_.get(); }
  size_t node_count() const { return cluster_.get()->nodes.size(); }
  // Whether the cluster file has the node. This host's copy may be out of date.
  bool knows(NodeId node) const { return node < listing(node)->nodes.size(); }
  // Also for nodes that it lacks.
  std::string node_name(NodeId node) const;
  std::string machine_name(NodeId node) const;

  // Sends the request to the leader, and again to its successors, until one answers. Throws the
  // leader's refusal, or kUnreachable when patience runs out.
  template <typename Message = pb::Empty>
  Message ask(const pb::Request& request, const AskOptions& options = {}) {
    return parse<Message>(ask_leader(request, options));
  }

  // While one exists, this thread's requests tell the leader that they are made for the token of that name.
  class ActingFor {
   public:
    explicit ActingFor(std::string token_name);
    ActingFor(const ActingFor&) = delete;
    ActingFor& operator=(const ActingFor&) = delete;
    ~ActingFor();
  };

  // Whether a keeper has answered in the leader's place since that last did.
  bool has_stand_in() const { return last_stand_in_ != kNoNode; }
  // Sends the request once. While a keeper stands in, that one passes it on too. It may get lost.
  void notify_leader(const pb::Request& request);

  // Is told what has kept the nodes from leading for a while, as a request goes on waiting. Set it before
  // any client exists.
  static inline void (*report_obstacle)(const std::string&) = nullptr;

 private:
  class LeaderCall;
  std::string ask_leader(const pb::Request& request, const AskOptions& options);

  std::shared_ptr<const ClusterFile> reread() const;
  // The cluster file, read again if it lacks the node.
  std::shared_ptr<const ClusterFile> listing(NodeId node) const;
  NetworkOptions network_options(bool takes_relays) const;

  mutable ClusterWatch cluster_;
  std::shared_ptr<ReadBudget> read_budget_;
  std::atomic<NodeId> leader_ = kNoNode;
  std::atomic<uint64_t> next_informant_;
  std::atomic<bool> ever_answered_ = false;
  std::atomic<uint64_t> stand_in_;               // a place among the keepers
  std::atomic<NodeId> last_stand_in_ = kNoNode;  // until the leader answers again
  std::atomic<int64_t> leader_late_until_ms_ = 0;
  Network network_;
  PinRenewer pins_{*this};
  const HostNode* host_;
  std::unique_ptr<DirectLines> lines_;
  std::unique_ptr<ViewCache> views_;
};

}  // namespace prefixsort
