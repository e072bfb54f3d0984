#include "job/planning/object_shares.h"

#include <ranges>

namespace prefixsort {

std::string find_damaged_object(const JobFiles& files, const Ids& sources, bool is_local) {
  std::map<std::pair<NodeId, uint64_t>, pb::ObjectShare> sums;
  bool rests_on_sums = false;
  for (const uint64_t source : sources) {
    rests_on_sums |= files.sources.at(source).read_ranges_once();
    for (const auto& [position, share] : files.sources.at(source).object_shares()) {
      pb::ObjectShare& sum = sums[{is_local ? origin_of(source) : 0, position}];
      sum.set_bytes(sum.bytes() + share.bytes());
      sum.set_digest(sum.digest() + share.digest());
      if (share.has_whole()) *sum.mutable_whole() = share.whole();
    }
  }
  for (const pb::ObjectShare& sum : sums | std::views::values) {
    // Bytes are missing only if an earlier release has sorted some.
    if ((rests_on_sums || sum.bytes() == sum.whole().bytes()) && sum.digest() != sum.whole().digest())
      return sum.has_whole() ? sum.whole().name() : "an object";
  }
  return {};
}

}  // namespace prefixsort
