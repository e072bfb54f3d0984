#include "exchange/fingerprints.h"

#include <numeric>

#include "exchange/rice.h"

namespace prefixsort {

std::vector<uint32_t> order_by_fingerprint(std::span<const Hash128> hashes) {
  std::vector<uint32_t> indexes(hashes.size());
  std::vector<uint32_t> starts(hashes.size());
  for (const Hash128 hash : hashes) ++starts[fingerprint_of(hash, hashes.size())];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  const auto word = [&](uint32_t index) { return static_cast<uint64_t>(hashes[index]); };
  for (uint32_t index = 0; index < hashes.size(); ++index)
    indexes[--starts[fingerprint_of(hashes[index], hashes.size())]] = index;
  // Buckets hold one hash on average, so an insertion sort has little left to do.
  for (size_t at = 1; at < indexes.size(); ++at) {
    for (size_t to = at; to > 0 && word(indexes[to - 1]) > word(indexes[to]); --to)
      std::swap(indexes[to - 1], indexes[to]);
  }
  return indexes;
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
