#include "exchange/fingerprints.h"

#include <numeric>

#include "exchange/rice.h"

namespace prefixsort {

HashOrder::HashOrder(std::span<const Hash128> hashes) : indexes(hashes.size()), starts(hashes.size() + 1) {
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
}

void AskWriter::add(uint64_t place) {
  places_.push_back(place);
  if (places_.size() == kPlacesPerPacket) flush();
}

void AskWriter::flush() {
  std::string packet;
  append_varint(packet, hash_bytes_);
  append_rice(places_, packet);
  packets_.add_text(packet);
  places_.clear();
}

bool AskWriter::finish() {
  if (!places_.empty()) flush();
  packets_.seal();
  return !packets_.empty();
}

}  // namespace prefixsort
