#pragma once

#include "delta/bundle.h"
#include "node/owner/group_commit.h"
#include "node/tasks.h"

namespace prefixsort {

struct SmallDelta {
  static constexpr uint64_t kMostBytes = 64 << 10;

  const Task& task;  // of its attempt
  Member member;
  std::optional<NodeId> target;
  bool is_repeated = false;
  std::optional<pb::Receipt> receipt;  // of the target, without the metadata
};

// Where the updates of a job meet, to send and store their small deltas together: see small_deltas.h. One
// that is later than the wait is a large one, or waits for an origin.
struct DeltaGroups : GroupCommit<uint64_t, SmallDelta> {
  DeltaGroups() : GroupCommit(16 * SmallDelta::kMostBytes, std::chrono::milliseconds(50)) {}
};

}  // namespace prefixsort
