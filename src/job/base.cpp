#include "job/base.h"

#include "exchange/plan.h"

namespace prefixsort {

std::vector<std::optional<Base::Overlap>> Base::overlaps(const KeyList& splitters) const {
  std::vector<std::optional<Overlap>> found(splitters.size() + 1);
  const KeyList& old = version.splitters;
  for (size_t range = 0; range < found.size(); ++range) {
    const Bounds bounds = Bounds::of_range(splitters, range);
    const size_t first = old.count_while([&](std::string_view key) { return key <= bounds.from; });
    const size_t last = old.count_while([&](std::string_view key) { return !bounds.to || key < *bounds.to; });
    for (size_t at = first; at <= last; ++at) {
      if (version.range(at).parts() == 0) continue;
      invariant(!found[range], "a range has keys of one range of the base");
      const Bounds before = Bounds::of_range(old, at);
      found[range] = {static_cast<uint32_t>(at), before.from == bounds.from && before.to == bounds.to};
    }
  }
  return found;
}

NodeId Base::first_holder(size_t range, const World& world) const {
  const std::vector<NodeId>& holders = version.holders(range);
  const auto found = std::ranges::find_if(holders, [&](NodeId node) { return world.up(node); });
  return found == holders.end() ? kNoNode : *found;
}

}  // namespace prefixsort
