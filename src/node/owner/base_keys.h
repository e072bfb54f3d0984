#pragma once

#include "delta/segment.h"
#include "node/context.h"
#include "protocol/segment_names.h"

namespace prefixsort {

// A cursor over the keys that some of this node's segments have within the bounds. The names are in key
// order. The bounds must outlive it.
class SegmentsCursor {
 public:
  SegmentsCursor(Store& store, const pb::SegmentNames& names, const Bounds& bounds)
      : store_(store), names_(unpack_names(names)), bounds_(bounds) {}

  bool next();
  const Entry& entry() const { return entry_; }

 private:
  bool next_of_segment();

  Store& store_;
  std::vector<pb::FileName> names_;
  size_t at_ = 0;
  const Bounds& bounds_;
  std::unique_ptr<const Segment> segment_;
  std::optional<SegmentCursor> keys_;
  KeyBuffer key_;
  Entry entry_;
};

// How much of D the segments' keys make up, without those that the job removes.
pb::BaseCredits prove_base(NodeContext& node, uint64_t job, const pb::ProveBase& command, const Task& task);

// For the leader, which then runs only the ranges that those reach.
pb::ListedRemovals list_removals(NodeContext& node, uint64_t job, uint64_t most_bytes, const Task& task);

}  // namespace prefixsort
