#pragma once

#include <list>
#include <map>
#include <set>

#include "job/file_index.h"
#include "job/world.h"

namespace prefixsort {

// The segments and chunks of all kept versions and datasets, each with the job that its move is charged to.
using LiveFiles = std::map<FileKey, uint64_t>;

// A chunk, or a segment and all the deltas on it, so that the versions of a range go on sharing files.
struct Move {
  uint64_t job = 0;
  NodeId from = kNoNode;
  NodeId to = kNoNode;
  std::vector<pb::FileName> files;  // parents first
  // In later rounds: how many of those the earlier ones have brought, and the whole file on `from`.
  unsigned round = 0;
  size_t arrived = 0;
  FileKey bottom{};
};

struct MovePlan {
  std::list<Move> moves;  // no file is in two
  bool evens_out = false;
};

// Whether some node's stored bytes are far from the mean.
bool is_uneven(const World& world, const FileIndex& index);

// First the moves that take copies apart, and then those that even out the stored bytes. These begin only
// if some node is far from the mean, or if they have `begun`. Each lessens the sum of the squares of the
// nodes' bytes, so they come to an end. Only files with just two copies move, and none to a `resting` node.
MovePlan plan_moves(const World& world, const FileIndex& index, const LiveFiles& live,
                    const std::set<NodeId>& resting, bool begun);

}  // namespace prefixsort
