#pragma once

#include <functional>
#include <map>
#include <memory>

#include "job/world.h"
#include "leader/env.h"
#include "leader/mailbox.h"
#include "protocol/rpc.h"

namespace prefixsort {

// All of the leader's calls to nodes. Callbacks run on the leader's thread, never inside a call.
class NodeCalls {
 public:
  struct Hooks {
    std::function<void(Peer, int64_t at_ms)> heard;
    std::function<void(NodeId, std::string_view why)> lose;
    std::function<int64_t(NodeId)> patience_ms;  // with a node that is heard, but that calls do not reach
  };
  struct Session {
    uint64_t incarnation = 0;  // the life that the node was last heard from in
    uint64_t generation = 0;   // rises at each loss, to void the answers of before
  };

  NodeCalls(LeaderEnv& env, std::shared_ptr<Mailbox> mailbox, uint64_t epoch, const World& world, Hooks hooks)
      : env_(env), mailbox_(std::move(mailbox)), epoch_(epoch), world_(world), hooks_(std::move(hooks)) {}

  void add_nodes() { sessions_.resize(world_.nodes.size()); }
  uint64_t epoch() const { return epoch_; }
  const Session& session(NodeId node) const { return sessions_[node]; }
  void set_incarnation(Peer peer) { sessions_[peer.node].incarnation = peer.incarnation; }

  // A call without a time limit ends at the latest when its node is declared lost.
  void call(NodeId node, const pb::Request& request, Charge charge, int64_t timeout_ms,
            Network::Callback done) {
    send(node, request.SerializeAsString(), charge, timeout_ms, std::move(done));
  }
  // For a request that is safe to repeat. It is sent again if its connection breaks, as long as its job can
  // pay.
  void call_with_retry(NodeId node, const pb::Request& request, Charge charge, Network::Callback done) {
    try_call(node, {request.SerializeAsString(), request.serial() != 0}, charge, std::move(done), {});
  }
  // The same, but such requests to one node go as a bundle (protocol/bundles.h) if no other call comes
  // between them, and the leader's step does not end.
  void call_in_bundle(NodeId node, pb::Request request, Charge charge, Network::Callback done);
  size_t open_calls() const { return open_calls_; }
  // For a command that must be carried out only once.
  uint64_t next_serial() { return ++last_serial_; }
  // Takes sorting bytes from a running job, if it has that many. Null once it has ended.
  void set_payer(uint64_t job, std::function<bool(uint64_t)> pay);
  // For a caller that cannot go on with the node. It leads to `hang_up`.
  void lose(NodeId node, std::string_view why) const { hooks_.lose(node, why); }
  // Fails the node's open calls.
  void hang_up(NodeId node);

 private:
  struct Failures {
    unsigned count = 0;
    int64_t first_ms = 0;
  };

  struct Packed {
    std::string bytes;
    bool has_serial = false;
  };
  struct Bundle {
    NodeId node = kNoNode;
    Charge charge;
    uint64_t serial = 0;
    std::map<uint32_t, Network::Callback> unanswered{};  // by position
  };

  void send_bundles();
  void await_answers(const pb::Request& request, const std::shared_ptr<Bundle>& bundle);
  void send(NodeId node, std::string request, Charge charge, int64_t timeout_ms, Network::Callback done);
  void try_call(NodeId node, Packed request, Charge charge, Network::Callback done, Failures failures);
  bool pay(Charge charge, uint64_t bytes);

  LeaderEnv& env_;
  std::shared_ptr<Mailbox> mailbox_;
  uint64_t epoch_;
  const World& world_;
  Hooks hooks_;
  std::vector<Session> sessions_;
  uint64_t last_serial_ = 0;
  size_t open_calls_ = 0;
  // By the charge's tag, the job and the node. So sorting, which the job waits for, leaves first.
  std::map<std::tuple<uint64_t, uint64_t, NodeId>, std::pair<pb::Request, Bundle>> unsent_;
  std::map<uint64_t, std::function<bool(uint64_t)>> payers_;  // by job
};

}  // namespace prefixsort
