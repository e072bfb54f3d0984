#include "job/planning/base.h"

#include "exchange/planning/plan.h"

namespace prefixsort {

std::vector<std::optional<Base::Overlap>> Base::overlaps(const KeyList& splitters) const {
  std::vector<std::optional<Overlap>> found(splitters.size() + 1);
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

NodeId Base::first_holder(size_t range, const World& world, NodeId last) const {
  NodeId found = kNoNode;
  for (const NodeId node : version.holders(range)) {
    if (world.up(node) && (found == kNoNode || found == last)) found = node;
  }
  return found;
}

}  // namespace prefixsort
