#pragma once

#include <optional>

#include "job/copies/stored_version.h"
#include "job/world.h"

namespace prefixsort {

// The version that a job builds on.
struct Base {
  StoredVersion version;
  pb::Plan plan;
  uint64_t prefix_sum = 0;  // its keys' D is at least this
  uint64_t copy_bytes = 0;  // on disk, of one copy of each range
  std::function<pb::DiskRefusal()> refusal = [] { return pb::DiskRefusal(); };  // of its mirror

  // The ranges with keys that a range of tonight's overlaps. There is one, unless the plan joins them.
  struct Overlap {
    uint32_t range = 0;  // the first
    bool same_bounds = false;
    std::vector<uint32_t> all;

    // Each holder serves its segments as one slice.
    uint32_t most_slices(size_t nodes) const { return static_cast<uint32_t>(std::min(all.size(), nodes)); }
  };
  // For each of tonight's ranges.
  std::vector<std::optional<Overlap>> overlaps(const KeyList& splitters) const;
  // The first holder that is up, or kNoNode.
  // `last` is taken only if no other is up.
  NodeId first_holder(size_t range, const World& world, NodeId last = kNoNode) const;
};

}  // namespace prefixsort
