#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>

#include "base/node_id.h"

namespace prefixsort {

// Every byte that a node writes to another node's socket lands in exactly one of these.
enum class Counter : uint8_t { kSort, kReplication, kMirror, kUpkeep, kLoad };
constexpr size_t kCounters = 5;
using ByteCounts = std::array<uint64_t, kCounters>;
constexpr size_t index_of(Counter counter) { return static_cast<size_t>(counter); }

// Who pays for a request and its reply. Job 0 is the cluster itself.
struct Charge {
  uint64_t job = 0;
  Counter counter = Counter::kUpkeep;
  bool bookkeeping = false;  // it follows the job's verdict, and is listed apart from the job's other bytes
  bool repeated = false;     // it is sent again, raced or relayed
  bool enveloped = false;    // the request is for net/relays.h

  // On the wire, the counter and the flags are one number.
  uint64_t tag() const {
    const uint64_t flags = (bookkeeping ? 1 : 0) | (repeated ? 2 : 0) | (enveloped ? 4 : 0);
    return index_of(counter) + (flags * kCounters);
  }
  static Charge of_tag(uint64_t job, uint64_t tag);  // throws kCorrupt
};

// One life of one node: the incarnation is drawn anew at each start.
struct Peer {
  NodeId node = kNoNode;
  uint64_t incarnation = 0;
  auto operator<=>(const Peer&) const = default;
};

struct Traffic {
  ByteCounts sent{};
  ByteCounts received{};
  uint64_t repeated = 0;  // of those sent
  uint64_t to_etcd = 0;   // likewise
  bool operator==(const Traffic&) const = default;
};

// Bytes written to and read from other nodes' sockets, TLS and handshakes included. Thread-safe.
class Meter {
 public:
  void count_sent(Charge charge, uint64_t bytes, NodeId to = kNoNode);
  void count_sent_to_etcd(Charge charge, uint64_t bytes);
  // Takes them off the job's figures. The total never falls.
  void count_unsent(Charge charge, uint64_t bytes, NodeId to);
  void count_received(Charge charge, Peer from, uint64_t bytes);

  Traffic total() const;             // since the node started
  uint64_t upkeep_to_nodes() const;  // likewise
  Traffic of_job(uint64_t job) const;
  // What this node has received for a job from each peer, so that a dead sender's bytes are known.
  using Senders =
      boost::container::flat_map<Peer, ByteCounts>;  // at the leader, every node for dozens of jobs
  Senders senders(uint64_t job) const;
  void forget(uint64_t job);
  // A recent job's bookkeeping, by peer. It is in the total but not in the job's figures above.
  std::map<NodeId, Traffic> bookkeeping(uint64_t job) const;
  std::map<NodeId, Traffic> take_bookkeeping(uint64_t job);
  // Takes it only if it is just that.
  bool take_bookkeeping_if(uint64_t job, const std::map<NodeId, Traffic>& expected);
  void forget_bookkeeping();

  // Keeps readers out between a write to a socket and its count, so that nobody who has heard of the
  // bytes can find a figure without them.
  [[nodiscard]] std::unique_lock<std::recursive_mutex> hold() const { return std::unique_lock(mutex_); }

 private:
  Traffic& traffic_of(Charge charge, NodeId peer);
  template <typename Value>
  Value copy_of(const std::map<uint64_t, Value>& by_job, uint64_t job) const;

  mutable std::recursive_mutex mutex_;
  Traffic total_;
  uint64_t upkeep_to_etcd_ = 0;
  std::map<uint64_t, Traffic> jobs_;
  std::map<uint64_t, Senders> senders_;
  std::map<uint64_t, std::map<NodeId, Traffic>> bookkeeping_;
  std::deque<uint64_t> bookkept_jobs_;  // oldest first
};

}  // namespace prefixsort
