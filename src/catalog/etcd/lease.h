#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "catalog/etcd/etcd_client.h"

namespace prefixsort {

// Who holds the leader key in etcd. The epoch is 0 until the holder is ready to serve.
struct LeaderKey {
  NodeId node = kNoNode;
  uint64_t epoch = 0;
  uint64_t lease_id = 0;
};

std::optional<LeaderKey> read_leader_key(EtcdClient& etcd);

// Ownership of the leader key, renewed in the background and given up on destruction.
class Lease {
 public:
  // Null if another node got there first. The key `left_over` from this node's past is taken at once.
  static std::unique_ptr<Lease> acquire(EtcdAccess& access, EtcdClient& etcd, NodeId self,
                                        const std::optional<LeaderKey>& left_over);

  struct Grant {
    uint64_t id = 0;
    uint64_t raft_term = 0;  // etcd's, read before the lease was asked for
    int64_t asked_ms = 0;    // for it, or for its latest renewal
  };

  Lease(EtcdAccess& access, NodeId self, const Grant& first);
  ~Lease();

  bool holds() const;
  std::function<bool()> proof() const;  // see Catalog::Term
  bool falters() const;
  EtcdClient::KeepTrying while_held() const {
    return [this] { return holds(); };
  }
  // Makes `holds` false for good.
  void end(std::string_view reason);
  // The comparison that makes a transaction conditional on this lease.
  nlohmann::json guard() const;
  // Throws kStale if the key is no longer ours.
  void announce(EtcdClient& etcd, uint64_t epoch) const;

 private:
  using Step = void (Lease::*)(EtcdClient& etcd, size_t member);

  void repeat_until_ended(EtcdAccess& access, size_t member, Step step);
  void renew(EtcdClient& etcd, size_t member);
  void confirm(EtcdClient& etcd, size_t member);
  void replace(EtcdClient& etcd, size_t member, uint64_t old_id, uint64_t raft_term);
  uint64_t current_id() const;

  EtcdClient etcd_;    // kept connected: a link that is too bad to lead over is too bad for a handshake
  size_t member_ = 0;  // that it is connected to
  NodeId self_;
  const uint64_t first_id_;
  mutable std::mutex mutex_;
  std::condition_variable ended_;
  std::map<uint64_t, Grant> grants_;  // all that may have held the keys, by id
  uint64_t id_;                       // the latest that is known to have held the keys
  int64_t good_until_ms_;
  int64_t led_until_ms_;               // no other node can have the key before then
  int64_t confirmed_ms_;               // when it last asked a quorum, and had the key
  std::vector<std::jthread> threads_;  // two for each member
};

}  // namespace prefixsort
