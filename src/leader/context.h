#pragma once

#include <functional>

#include "catalog/cluster_watch.h"
#include "leader/node_registry.h"
#include "leader/records.h"

namespace prefixsort {

// What the leader needs of the node that it runs in.
struct LeaderHost {
  NodeId self = kNoNode;
  Network& network;
  ClusterWatch& cluster;
  std::function<void(uint64_t job, uint64_t epoch, const std::string& plan)> share_plan;
  std::function<uint64_t(uint64_t job)> held_plan_epoch;  // 0 if this node has no plan for the job
  NodeId silent_leader = kNoNode;  // the last one, if it has not been heard from for seconds
};

// What the parts of a leader share. Only the leader's thread uses it.
struct LeaderContext {
  LeaderHost host;
  Records records;
  NodeRegistry registry;
};

}  // namespace prefixsort
