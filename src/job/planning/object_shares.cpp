#include "job/planning/object_shares.h"

#include <ranges>

namespace prefixsort {

std::string find_damaged_object(const JobFiles& files, const Ids& sources) {
  std::map<uint64_t, pb::ObjectShare> sums;
  for (const uint64_t source : sources) {
    for (const auto& [position, share] : files.sources.at(source).object_shares()) {
      pb::ObjectShare& sum = sums[position];
      sum.set_bytes(sum.bytes() + share.bytes());
      sum.set_digest(sum.digest() + share.digest());
      if (share.has_whole()) *sum.mutable_whole() = share.whole();
    }
  }
  for (const pb::ObjectShare& sum : sums | std::views::values) {
    // Bytes are missing only if an earlier release has sorted some.
    if (sum.bytes() == sum.whole().bytes() && sum.digest() != sum.whole().digest()) return sum.whole().name();
  }
  return {};
}

}  // namespace prefixsort
