#pragma once

#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/keeper_messages.h"
#include "catalog/lease.h"

namespace prefixsort {

// The keepers, as a leader calls them. A keeper is named by its position in the cluster file's list.
// Every wait ends with the lease. Thread-safe.
class KeeperGroup {
 public:
  using Answers = std::vector<std::optional<keeper::Answer>>;
  using Enough = std::function<bool(const Answers&)>;

  KeeperGroup(const Catalog::Options& options, const Lease& lease) : options_(options), lease_(lease) {}

  size_t size() const { return options_.cluster.keepers.size(); }
  size_t majority() const { return size() / 2 + 1; }
  const std::string& name(size_t keeper) const {
    return options_.cluster.nodes[options_.cluster.keepers[keeper]].name;
  }

  // Throws kUnreachable if no answer comes.
  keeper::Answer ask(size_t keeper, const keeper::Request& request, Charge charge = {}) const;
  // Asks all at once. Returns when all have answered or failed, or soon after there are enough answers.
  // Throws kDisk if there are not, and a disk is to blame.
  Answers ask_all(const keeper::Request& request, const Enough& enough) const;

 private:
  struct Round;
  void send(size_t keeper, std::string request, Charge charge, const std::shared_ptr<Round>& round) const;
  void wait(Round& round, int64_t timeout_ms, const Enough& enough) const;

  const Catalog::Options& options_;
  const Lease& lease_;
};

}  // namespace prefixsort
