#include "job/planning/base.h"

#include "exchange/planning/plan.h"
#include "job/scheduling/safety.h"

namespace prefixsort {

RangeSpan Base::span(const KeyList& splitters, size_t range) const {
  const Bounds bounds = Bounds::of_range(splitters, range);
  const auto [first, last] = version.splitters.ranges_within(bounds.from, bounds.to);
  return {first, last + 1};
}

std::vector<RangeSpan> Base::spans(const KeyList& splitters) const {
  std::vector<RangeSpan> found;
  for (size_t range = 0; range <= splitters.size(); ++range) found.push_back(span(splitters, range));
  return found;
}

std::vector<std::optional<Base::Overlap>> Base::overlaps(const pb::Plan& tonight) const {
  const KeyList splitters(tonight.splitters());
  std::vector<std::optional<Overlap>> found(splitters.size() + 1);
  if (tonight.has_gaps()) {
    const Ids gaps = to_ids(tonight.gaps());
    for (size_t range = 0; range < found.size(); ++range) {
      if (std::ranges::binary_search(gaps, range)) continue;
      const uint32_t same = span(splitters, range).begin;
      const Bounds bounds = Bounds::of_range(splitters, range);
      const Bounds before = Bounds::of_range(version.splitters, same);
      if (version.range(same).parts() > 0)
        found[range] = {same, before.from == bounds.from && before.to == bounds.to, {same}};
    }
    return found;
  }
  const KeyList& old = version.splitters;
  KeyList::Cursor bound(old);
  bool has_bound = bound.next();
  size_t passed = 0;
  const auto pass_bound = [&] {
    ++passed;
    has_bound = bound.next();
  };
  for (size_t range = 0; range < found.size(); ++range) {
    const Bounds bounds = Bounds::of_range(splitters, range);
    while (has_bound && bound.entry().key <= bounds.from) pass_bound();
    const size_t first = passed;
    while (has_bound && (!bounds.to || bound.entry().key < *bounds.to)) pass_bound();
    const size_t last = passed;
    for (size_t at = first; at <= last; ++at) {
      if (version.range(at).parts() == 0) continue;
      std::optional<Overlap>& overlap = found[range];
      if (!overlap) {
        const Bounds before = Bounds::of_range(old, at);
        overlap = {static_cast<uint32_t>(at), before.from == bounds.from && before.to == bounds.to};
      }
      overlap->all.push_back(static_cast<uint32_t>(at));
    }
  }
  return found;
}

bool Base::may_share(size_t range, const World& world) const {
  std::optional<uint32_t> machine;
  for (const NodeId node : version.holders(range)) {
    if (!world.keeps(node) && !is_leaving_holder(node, range, world)) continue;
    if (machine && *machine != world.machine(node)) return true;
    machine = world.machine(node);
  }
  return false;
}

bool Base::is_leaving_holder(NodeId node, size_t range, const World& world) const {
  NodeView undrained = world.nodes.at(node);
  return counts_leaving_holders && std::exchange(undrained.drained, false) && undrained.keeps() &&
         std::ranges::count(version.holders(range), node) > 0 &&
         machines_keeping(world, version.holders(range)) < 2;
}

NodeId Base::coming_holder(size_t range, NodeId owner, const World& world) const {
  for (NodeId node = 0; counts_leaving_holders && files != nullptr && node < world.nodes.size(); ++node) {
    if (world.keeps(node) && world.machine(node) != world.machine(owner) &&
        files->shares_layers(owner, version.file(range), node))
      return node;
  }
  return kNoNode;
}

NodeId Base::first_holder(size_t range, const World& world, NodeId last) const {
  NodeId found = kNoNode;
  for (const NodeId node : version.holders(range)) {
    if (world.up(node) && (found == kNoNode || found == last)) found = node;
  }
  return found;
}

}  // namespace prefixsort
