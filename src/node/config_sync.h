#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "catalog/config/agreed_config.h"
#include "net/network.h"
#include "protocol/ids.h"

namespace prefixsort {

// A node's part in the agreement on the cluster file and secrets: it answers the commands of
// cluster/edit.cpp, fetches what it has missed, and renews its lease. Thread-safe, but for `step`.
//
// A lease counts from the moment at which the node asked. It is given by most keepers having nothing later,
// or by one node that passes on what is left of its own.
class ConfigSync {
 public:
  ConfigSync(AgreedConfig& agreed, Network& network, NodeId self)
      : agreed_(agreed), network_(network), self_(self) {}

  // Takes the offer if it prevails, and answers with this node's bundle. Throws if it cannot be stored.
  pb::ConfigExchange exchange(const pb::ConfigExchange& offer, NodeId caller);
  static bool needs_disk(const pb::ConfigExchange& offer);

  // Asks the keepers. Returns once most have answered, or after two seconds.
  void catch_up();
  // After that: the later cluster file of a keeper that sends its bundle only to this node's address, since
  // this node has missed the beginning of a rotation.
  std::optional<ClusterFile> find_withheld_file();
  // Whether most keepers have answered lately, but not with the bundle that this node runs, or several
  // have a later one of another history.
  bool is_disputed() const { return is_disputed_ || agreed_.is_shut_out() || is_contested(); }

  // Whether a thread is at the cluster's folder just now, to store or mend something. Never blocks.
  bool is_storing();

  struct Office {
    NodeId leader = kNoNode;
    std::function<bool()> is_held;     // by this node, whose term has surely not run out
    std::function<Ids()> long_absent;  // as the leader last said
  };
  // Renews the lease when that is due. Blocks.
  void step(const Office& office);

 private:
  struct Tally {
    size_t answers = 0;  // of keepers
    std::set<NodeId> consents{};
    bool has_renewed = false;
  };

  pb::ConfigExchange own_offer(bool with_files) const;
  void consider(const pb::ConfigExchange& offer, NodeId sender);
  void note_other_history(const pb::ConfigBundle& bundle, NodeId sender);
  bool is_contested() const;
  void extend_lease(int64_t asked_ms, int64_t lease_ms);
  bool renew(const Ids& peers, int64_t timeout_ms);
  void weigh(NodeId peer, const Reply& reply, int64_t asked_ms, Tally& tally);
  void ask(NodeId peer);
  void send_under(const std::string& token, NodeId peer);
  void send_to_laggard();
  void store_first_unheard(const ClusterFile& cluster);
  void mend_folder(const ClusterFile& cluster);

  AgreedConfig& agreed_;
  Network& network_;
  const NodeId self_;
  std::mutex mutex_;  // for claims, and for taking bundles
  std::atomic<bool> is_disputed_ = false;
  std::atomic<bool> is_tending_folder_ = false;
  std::atomic<int64_t> next_ms_ = 0;
  std::map<NodeId, int64_t> contested_ms_;  // when each keeper last offered a later bundle of another history
  std::atomic<int64_t> contested_until_ms_ = 0;
  std::mutex laggards_mutex_;
  std::map<NodeId, std::string> laggards_;  // nodes that lack the latest token, and one that they have
  std::atomic<NodeId> first_unheard_ = 0;   // as in ConfigExchange
  std::optional<uint64_t> stored_unheard_;  // once it has been read
  int64_t doubted_ms_ = INT64_MIN;          // the last doubt of the clock that has hastened a step
  NodeId withholder_ = kNoNode;             // who last named a later bundle without sending it
  uint64_t other_history_ = 0;              // the checksum that was last logged as such
  NodeId informant_ = kNoNode;              // who last passed on a lease
};

}  // namespace prefixsort
