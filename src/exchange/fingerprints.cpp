#include "exchange/fingerprints.h"

#include <bit>
#include <numeric>

#include "exchange/rice.h"

namespace prefixsort {

// Two passes of a radix sort, over four times as many values as there are hashes, leave an insertion sort
// little to do.
std::vector<uint64_t> order_by_fingerprint(std::span<const Hash128> hashes) {
  const auto bits = static_cast<unsigned>(std::bit_width(hashes.size()) + 4) / 2;
  const auto high = [&](uint64_t lead) { return lead >> (64 - bits); };
  const auto low = [&](uint64_t lead) { return high(lead << bits); };
  std::vector<uint32_t> high_starts(size_t{1} << bits);
  std::vector<uint32_t> low_starts(size_t{1} << bits);
  for (const Hash128 hash : hashes) {
    ++high_starts[high(lead_of(hash))];
    ++low_starts[low(lead_of(hash))];
  }
  std::exclusive_scan(high_starts.begin(), high_starts.end(), high_starts.begin(), 0U);
  std::exclusive_scan(low_starts.begin(), low_starts.end(), low_starts.begin(), 0U);
  std::vector<uint64_t> by_low(hashes.size());
  for (uint64_t index = 0; index < hashes.size(); ++index)
    by_low[low_starts[low(lead_of(hashes[index]))]++] = lead_of(hashes[index]) + index;
  std::vector<uint64_t> order(hashes.size());
  for (const uint64_t lead : by_low) order[high_starts[high(lead)]++] = lead;
  for (size_t at = 1; at < order.size(); ++at) {
    for (size_t to = at; to > 0 && order[to - 1] > order[to]; --to) std::swap(order[to - 1], order[to]);
  }
  return order;
}

void AskWriter::add(Ask ask) {
  numbers_.push_back((2 * ask.place) + (ask.key ? 1 : 0));
  if (numbers_.size() == kPlacesPerPacket) flush();
}

void AskWriter::flush() {
  std::string packet;
  append_rice(numbers_, packet);
  packets_.add_text(packet);
  numbers_.clear();
}

bool AskWriter::finish() {
  if (!numbers_.empty()) flush();
  packets_.seal();
  return !packets_.empty();
}

std::optional<Ask> AskReader::next() {
  for (; next_ == numbers_.size(); next_ = 0) {
    if (!packets_.more()) return std::nullopt;
    ByteReader packet(packets_.fields().sized());
    read_rice(packet, numbers_);
  }
  const uint64_t number = numbers_[next_++];
  return Ask{number / 2, number % 2 != 0};
}

}  // namespace prefixsort
