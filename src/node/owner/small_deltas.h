#pragma once

#include "node/context.h"

// A small delta never has a file of its own. Those that a node finishes at about the same time go to their
// second holder in one call, and each holder stores them in one bundle (delta/bundle.h). On the way in, each
// is merged with the small deltas below it, so that frequent commits leave no deep stacks.
namespace prefixsort {

// The places of one update in its groups. Take them as it starts, so that others wait for it.
class SmallDelta {
 public:
  SmallDelta(NodeContext& node, const pb::RunRange& command, Charge charge);

  // Each returns once the delta is durable there. Call the first, if at all, before the second.
  pb::Receipt send(std::string& delta, const std::shared_ptr<const KeyModel>& model, const Task& task);
  void store(std::string delta);

 private:
  NodeContext& node_;
  const pb::RunRange& command_;
  const Charge charge_;
  DeltaGroups::Sending::Ticket sending_;
  DeltaGroups::Storing::Ticket storing_;
};

pb::StoredDeltas receive_deltas(NodeContext& node, uint64_t job, const pb::StoreDeltas& request);

}  // namespace prefixsort
