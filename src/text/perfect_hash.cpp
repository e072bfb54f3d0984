#include "text/perfect_hash.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace prefixsort::text {

PerfectHash::PerfectHash(std::span<const uint32_t> keys)
    : shift_(32 - std::clamp<unsigned>(std::bit_width(keys.size() + keys.size() / 4), 3, 16)),
      moves_(slots() / 4) {
  // About every other try succeeds. If none does, a few keys share slots, which costs only compression.
  for (int tries = 0; !place_all(keys) && tries < 30; ++tries) multiplier_ *= 0xde82ef95;
}

// Moves the fullest buckets first, while there is most room.
bool PerfectHash::place_all(std::span<const uint32_t> keys) {
  std::ranges::fill(moves_, 0);
  std::vector<uint32_t> firsts(moves_.size() + 1);
  for (const uint32_t key : keys) ++firsts[bucket_of(key)];
  const uint32_t most = std::ranges::max(firsts);
  std::inclusive_scan(firsts.begin(), firsts.end(), firsts.begin());
  std::vector<uint32_t> grouped(keys.size());
  for (const uint32_t key : keys) grouped[--firsts[bucket_of(key)]] = key;
  const auto members_of = [&](size_t bucket) {
    return std::span(grouped).subspan(firsts[bucket], firsts[bucket + 1] - firsts[bucket]);
  };
  for (size_t bucket = 0; bucket < moves_.size(); ++bucket) {
    const auto members = members_of(bucket);
    for (size_t i = 1; i < members.size(); ++i)
      for (const uint32_t other : members.first(i))
        if (other != members[i] && home_of(other) == home_of(members[i])) return false;
  }
  std::vector<uint8_t> taken(slots());
  for (uint32_t size = most; size > 0; --size) {
    for (size_t bucket = 0; bucket < moves_.size(); ++bucket) {
      const auto members = members_of(bucket);
      if (members.size() != size) continue;
      uint32_t& move = moves_[bucket];
      for (size_t tries = 0;
           std::ranges::any_of(members, [&](auto key) { return taken[home_of(key) ^ move]; });) {
        if (++tries == slots()) return false;
        move = (move + 0x9e37) & (slots() - 1);
      }
      for (const uint32_t key : members) taken[home_of(key) ^ move] = 1;
    }
  }
  return true;
}

}  // namespace prefixsort::text
