#pragma once

#include "node/owner/group_commit.h"
#include "node/tasks.h"

namespace prefixsort {

// Where a node's updates meet, to send and to store their small deltas together. See small_deltas.h.
struct DeltaGroups {
  static constexpr uint64_t kMostDeltaBytes = 64 << 10;
  // An update that is later than this waits for an origin, or is a large one.
  static constexpr std::chrono::milliseconds kMostWait{50};

  struct Sent {
    uint64_t attempt;
    std::string& delta;
    const Task& task;
    std::optional<pb::StoreDeltas::Delta> parcel;
    std::optional<pb::Receipt> receipt;
  };
  // By job, target, and whether the bytes are sent again.
  using Sending = GroupCommit<std::tuple<uint64_t, NodeId, bool>, Sent>;
  Sending sending{2 * kMostDeltaBytes, kMostWait};

  // By job. An item is an attempt and its delta.
  using Storing = GroupCommit<uint64_t, std::pair<uint64_t, std::string>>;
  Storing storing{4 * kMostDeltaBytes, kMostWait};
};

}  // namespace prefixsort
