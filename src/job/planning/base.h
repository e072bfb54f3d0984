#pragma once

#include <optional>

#include "job/copies/stored_version.h"
#include "job/file_index.h"
#include "job/world.h"

namespace prefixsort {

// A key that shares under two bytes with the one before it earns the planner nothing, and the base's slices
// may run into debt as a source's do.
constexpr uint64_t kBaseDebtBytes = 512 << 10;

// The version that a job builds on.
struct Base {
  StoredVersion version;
  std::function<pb::Plan()> load_plan;
  uint64_t prefix_sum = 0;  // its keys' D is at least this
  uint64_t copy_bytes = 0;  // on disk, of one copy of each range
  std::function<pb::DiskRefusal()> refusal = [] { return pb::DiskRefusal(); };  // of its mirror
  std::function<void(size_t range)> hurry = [](size_t) {};  // the job waits for this range's second copy
  // An append counts the copies on a node that is being drained, so it need not wait for the drain. That
  // takes a base that has been mirrored, since a spread range's runs go with its version.
  bool counts_leaving_holders = false;
  const FileIndex* files = nullptr;
  // The node that a holder's copy of the segment is moving to, or kNoNode. See job/copies/reconciler.h.
  std::function<NodeId(NodeId, const pb::FileName&)> heir_of = [](NodeId, const auto&) { return kNoNode; };
  // Whether every range is known to be on two machines. It takes no pass over them.
  std::function<bool()> is_mirrored = [] { return false; };
  mutable std::optional<pb::Plan> loaded_plan{};
  // For each gap that waits for a repair: the last of its ranges that had one copy, and when to look at all
  // again.
  struct Holdup {
    uint32_t range = 0;
    int64_t until_ms = 0;
  };
  std::map<uint32_t, Holdup> holdups{};

  // With a range for each of the version's. A merge of few keys never asks for it.
  const pb::Plan& plan() const { return loaded_plan ? *loaded_plan : loaded_plan.emplace(load_plan()); }

  // The ranges with keys that a range of tonight's overlaps. There is one, unless the plan joins them.
  struct Overlap {
    uint32_t range = 0;  // the first
    bool same_bounds = false;
    std::vector<uint32_t> all;

    // Each holder serves its segments as one slice.
    uint32_t most_slices(size_t nodes) const { return static_cast<uint32_t>(std::min(all.size(), nodes)); }
  };
  // For each of tonight's ranges. A gap has none.
  std::vector<std::optional<Overlap>> overlaps(const pb::Plan& tonight) const;
  // For a plan with gaps: the base's ranges in each of its own, or the one that this is a piece of.
  std::vector<RangeSpan> spans(const KeyList& splitters) const;
  RangeSpan span(const KeyList& splitters, size_t range) const;
  // Whether two machines have the range, so that the new version may take it over as it is held now.
  bool may_share(size_t range, const World& world) const;
  // Whether the node is being drained, but has the range's only other copy. That is a sound one, so an append
  // may put its delta there, and the drain moves both.
  bool is_leaving_holder(NodeId node, size_t range, const World& world) const;
  // For an append: a node that the range's repair has sent the owner's lower layers to, or kNoNode.
  NodeId coming_holder(size_t range, NodeId owner, const World& world) const;
  // The first holder that is up, or kNoNode.
  // `last` is taken only if no other is up.
  NodeId first_holder(size_t range, const World& world, NodeId last = kNoNode) const;
};

}  // namespace prefixsort
