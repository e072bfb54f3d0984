#pragma once

#include <list>

#include "job/copies/reconcilers.h"

namespace prefixsort {

// Of all the files that one node has of a range, so that its versions go on sharing layers.
struct Move {
  std::weak_ptr<Reconciler> table;
  RangeId range = 0;
  NodeId from = kNoNode;
  NodeId to = kNoNode;
};

struct MovePlan {
  std::list<Move> moves;  // no range is in two
  bool evens_out = false;
};

// First the moves that take copies apart, and then those that even out the stored bytes. These begin only
// if some node is far from the mean, or if they have `begun`. Each lessens the sum of the squares of the
// nodes' bytes, so they come to an end. Only ranges with just their wanted copies move, and none to a
// `resting` node.
MovePlan plan_moves(const World& world, const FileIndex& index, const Reconcilers& tables,
                    const std::set<NodeId>& resting, bool begun);

}  // namespace prefixsort
