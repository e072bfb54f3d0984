#pragma once

#include <functional>

#include "catalog/cluster_watch.h"
#include "leader/records.h"
#include "leader/roster.h"

namespace prefixsort {

// What the leader needs of the node that it runs in.
struct LeaderHost {
  NodeId self = kNoNode;
  Network& network;
  ClusterWatch& cluster;
  std::function<void(uint64_t job, uint64_t epoch, const std::string& plan)> share_plan;
};

// What the parts of a leader share. Only the leader's thread uses it.
struct Office {
  LeaderHost host;
  Records records;
  Roster roster;
};

}  // namespace prefixsort
