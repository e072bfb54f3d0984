#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "node/context.h"
#include "protocol/ids.h"

namespace prefixsort {

// Keeps this host's cluster file and secrets level with the other hosts'. Commands send each change to all
// nodes, so this is for those that were down or cut off then.
class ConfigSync {
 public:
  ConfigSync(NodeContext& node, std::function<Ids()> long_absent)
      : node_(node), long_absent_(std::move(long_absent)) {}

  // Takes the offer if it is newer, and answers with this host's bundle. Throws unless the node then runs
  // with that. Thread-safe.
  pb::ConfigExchange exchange(const pb::ConfigExchange& offer);
  // Now and then compares revisions with the leader, or with any node if none answers. The leader does so
  // with those that it does not hear from. Blocks.
  void step(NodeId leader);

 private:
  pb::ConfigBundle own_summary();

  NodeContext& node_;
  std::function<Ids()> long_absent_;
  std::atomic<int64_t> next_ms_ = 0;
  bool has_missed_ = false;  // the last step got no answer
  std::mutex mutex_;
  std::vector<uint64_t> versions_;  // of the files that `summary_` was read from
  pb::ConfigBundle summary_;
};

// Takes any newer bundle from the keepers. Returns once most have answered, or after two seconds.
// False if this host's folder cannot be read, or cannot take it.
bool catch_up_with_keepers(Network& network, ClusterWatch& watch);

}  // namespace prefixsort
