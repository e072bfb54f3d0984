#pragma once

#include "catalog/catalog.h"
#include "catalog/etcd/lease.h"
#include "catalog/keepers/quorum.h"

namespace prefixsort {

// Calls keepers on behalf of a leader. Every wait ends with the lease. Thread-safe.
class KeeperGroup {
 public:
  using Enough = std::function<bool(const KeeperAnswers&)>;

  KeeperGroup(const Catalog::Options& options, const Lease& lease) : options_(options), lease_(&lease) {}
  // For a node that does not lead. It waits for no more answers than are enough.
  explicit KeeperGroup(const Catalog::Options& options) : options_(options) {}

  std::string name(NodeId keeper) const;
  bool is_in_file(NodeId keeper) const { return keeper < nodes(); }
  size_t nodes() const { return options_.cluster()->nodes.size(); }
  std::string own_name() const { return name(options_.self); }
  // Throws kUnreachable if no answer comes.
  keeper::Answer ask(NodeId keeper, const keeper::Request& request, Charge charge = {}) const;
  // Asks all at once. Returns when all have answered or failed, or soon after there are enough answers.
  // Throws kDisk if there are not, and a disk is to blame.
  KeeperAnswers ask_all(const NodeSet& keepers, const keeper::Request& request, const Enough& enough,
                        int64_t timeout_ms = 3000) const;

  // Whether it answers a poll within about two seconds. That needs neither its disk nor the usual connection.
  bool is_there(NodeId keeper) const;
  // Polls it often, until any poll is answered or has failed. Returns whether one was answered.
  bool await_return(NodeId keeper) const;

 private:
  struct Round;
  void send(NodeId keeper, std::string request, Charge charge, const std::shared_ptr<Round>& round) const;
  void wait(Round& round, int64_t timeout_ms, const Enough& enough) const;

  const Catalog::Options& options_;
  const Lease* lease_ = nullptr;
};

}  // namespace prefixsort
