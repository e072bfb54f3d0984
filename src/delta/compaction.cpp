#include "delta/compaction.h"

#include <algorithm>
#include <set>

#include "base/haste.h"

namespace prefixsort {
namespace {

using Layers = std::span<const LayerFigures>;

uint64_t removed_keys(Layers stack, size_t at) {
  return stack[at - 1].keys + stack[at].own_keys - stack[at].keys;
}
uint64_t changed_keys(Layers stack, size_t at) { return stack[at].own_keys + removed_keys(stack, at); }

// The lowest delta whose flattening pays, or the stack's size. Up to it, a third of the base has been
// added or an eighth removed, so many times over. Added keys take little more room in deltas than in a base.
size_t first_to_pay(Layers stack, uint64_t times = 1) {
  uint64_t changed = 0;
  for (size_t at = 1; at < stack.size(); ++at) {
    changed += (3 * stack[at].own_keys) + (8 * removed_keys(stack, at));
    const bool rests_on_old = at > 1 && std::ranges::any_of(stack.first(at), &LayerFigures::is_old);
    // One large night has cost no merges, so it can pay for an earlier rewrite.
    if (std::max(changed, 5 * stack[at].own_keys) > times * stack[0].keys || rests_on_old) return at;
  }
  return stack.size();
}

// The lowest delta from this one on that removes any key, or the stack's size.
size_t first_removal(Layers stack, size_t from = 1) {
  for (size_t at = from; at < stack.size(); ++at) {
    if (removed_keys(stack, at) > 0) return at;
  }
  return stack.size();
}

// The lowest delta that is *ripe* for flattening.
size_t first_ripe(Layers stack) { return std::min(first_to_pay(stack), first_removal(stack)); }

// Deltas that should be one.
struct Tier {
  size_t begin;
  size_t end;
  uint64_t changed;
};

// From the bottom up, so that a new delta does not change what is due below it, unless it joins that. No
// merge passes the first ripe delta: all later versions must rest on it, to share the base that it becomes.
// From the next removal on, none passes a layer that a version names. The kept versions then stay in one
// chain, and the oldest can become a base for all, without any key that it has lost. A long chain gives way,
// since readers and commits pay for each layer.
std::vector<Tier> tiers_of(Layers stack, bool at_any_size) {
  constexpr uint64_t kRatio = 3;
  constexpr uint64_t kFewKeys = 64;  // which cost less to write again than a layer does to open
  const size_t ripe = first_ripe(stack);
  constexpr size_t kMostChainedLayers = 10;
  const size_t chained =
      at_any_size || stack.size() > kMostChainedLayers ? stack.size() : first_removal(stack, ripe + 1);
  std::vector<Tier> tiers;
  for (size_t at = 1; at < stack.size(); ++at) {
    Tier tier{at, at + 1, changed_keys(stack, at)};
    for (; !tiers.empty() && tier.changed > 0; tiers.pop_back()) {
      const Tier& lower = tiers.back();
      if (lower.end - 1 == ripe || stack[lower.begin].is_old || stack[at].is_old) break;
      if (lower.end > chained && stack[lower.end - 1].is_listed) break;
      if (!at_any_size && lower.changed > (kRatio * tier.changed) + kFewKeys) break;
      // Older versions keep what is merged, so a large merge would take that much more disk.
      if (!at_any_size && lower.changed + tier.changed > (stack[at].keys / 8) + (kFewKeys * kFewKeys)) break;
      tier = {lower.begin, tier.end, lower.changed + tier.changed};
    }
    tiers.push_back(tier);
  }
  return tiers;
}

// At least so many.
uint64_t keys_left_of_base(Layers stack) {
  uint64_t keys = stack[0].keys;
  for (size_t at = 1; at < stack.size(); ++at) keys -= std::min(keys, removed_keys(stack, at));
  return keys;
}

// Whether flattening the top of `stack` would store the base's keys twice, since `other` goes on reading them
// there. The pieces of a range that was split do not hold each other up.
bool holds_up(Layers other, Layers stack) {
  if (other.size() >= stack.size() && other[stack.size() - 1].key == stack.back().key) return false;
  const bool is_below = other.size() < stack.size() && stack[other.size() - 1].key == other.back().key;
  return is_below || keys_left_of_base(other) + keys_left_of_base(stack) > stack[0].keys;
}

}  // namespace

bool removes_keys(const LayerStack& stack) { return first_removal(stack) < stack.size(); }

size_t deltas_to_merge(Layers stack, bool at_any_size) {
  const std::vector<Tier> tiers = tiers_of(stack, at_any_size);
  const size_t deltas = tiers.empty() ? 0 : tiers.back().end - tiers.back().begin;
  return deltas > 1 ? deltas : 0;
}

std::vector<Compaction> plan_compactions(std::span<const LayerStack> stacks, bool may_purge) {
  constexpr size_t kUsualLayers = 5;
  constexpr uint64_t kOutgrownTimes = 3;
  std::set<FileKey> covered;  // a stack that ends there is the start of another
  for (const Layers stack : stacks) {
    for (const LayerFigures& layer : stack.first(stack.size() - 1)) covered.insert(layer.key);
  }
  std::vector<Compaction> plan;
  const auto add = [&](const Compaction& one) {
    if (std::ranges::count(plan, one.layer, &Compaction::layer) == 0) plan.push_back(one);
  };
  for (const Layers stack : stacks) {
    if (covered.contains(stack.back().key)) continue;
    // As high up as it can be, since that takes the most changes in.
    const size_t ripe = first_ripe(stack);
    size_t end = ripe;
    // A job's version is kept through any number of appends, so it counts only until they have outgrown it.
    const auto is_in_the_way = [&](Layers other) {
      return kOutgrownTimes * other.back().keys > stack.back().keys && holds_up(other, stack.first(end + 1));
    };
    while (end < stack.size() && std::ranges::none_of(stacks, is_in_the_way)) ++end;
    const bool purges = first_to_pay(stack) >= end;
    // A new base waits a little, so that one rewrite serves a burst of removals.
    const bool may_purge_it = may_purge && stack[0].age_ms >= hastened(kPurgeDelayMs);
    const size_t flattened = end > ripe && (may_purge_it || !purges) ? end : 0;
    const bool is_urgent = first_to_pay(stack, 2) < end || (may_purge_it && first_removal(stack) < end);
    if (flattened > 0) add({stack[end - 1].key, true, is_urgent, purges, stack[0].age_ms});
    for (const Tier& tier : tiers_of(stack, false)) {
      if (tier.end - tier.begin > 1 && tier.end > flattened)
        add({stack[tier.end - 1].key, false, stack.size() > kUsualLayers});
    }
  }
  return plan;
}

}  // namespace prefixsort
