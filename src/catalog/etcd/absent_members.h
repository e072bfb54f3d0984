#pragma once

#include <memory>
#include <mutex>

#include "catalog/catalog.h"
#include "catalog/keepers/quorum.h"

namespace prefixsort {

// While etcd has no quorum, finds the members whose nodes are down. The rest may only be waiting for those.
class AbsentMembers {
 public:
  // Calls the members' nodes, and names those that failed an earlier call. It never waits.
  std::optional<std::string> explain(const Catalog::Options& options);
  void forget();

 private:
  struct Silent {
    std::mutex mutex;
    NodeSet nodes;
  };
  const std::shared_ptr<Silent> silent_ = std::make_shared<Silent>();  // with the calls that are under way
};

}  // namespace prefixsort
