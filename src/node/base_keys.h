#pragma once

#include "delta/segment.h"
#include "node/context.h"

namespace prefixsort {

// A cursor over the keys that some of this node's segments have within the bounds. The names are in key
// order, and must outlive it, as must the bounds.
class SegmentsCursor {
 public:
  using Names = google::protobuf::RepeatedPtrField<pb::FileName>;
  SegmentsCursor(Store& store, const Names& names, const Bounds& bounds)
      : store_(store), name_(names.begin()), end_(names.end()), bounds_(bounds) {}

  bool next();
  const Entry& entry() const { return entry_; }

 private:
  bool next_of_segment();

  Store& store_;
  Names::const_iterator name_;
  const Names::const_iterator end_;
  const Bounds& bounds_;
  std::unique_ptr<const Segment> segment_;
  std::optional<SegmentCursor> keys_;
  KeyBuffer key_;
  Entry entry_;
};

// How much of D the segments' keys make up, without those that the job removes.
pb::BaseCredits prove_base(NodeContext& node, uint64_t job, const pb::ProveBase& command, const Task& task);

}  // namespace prefixsort
