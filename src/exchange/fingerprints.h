#pragma once

#include <numeric>
#include <optional>
#include <span>
#include <vector>

#include "base/keyed_hash.h"
#include "base/spill_buffer.h"
#include "exchange/key_hasher.h"

namespace prefixsort {

// How an owner learns which of an origin's keys it has already, for about a byte and a half a key.
// journal/recognising-keys.md has the rivals.
//
// A key's *fingerprint* is its hash, scaled to the *modulus*: the owner's number of keys times 32. The origin
// sends its slice's fingerprints in ascending order, and the owner names keys by their *place* in that list.
//
//   FINGERPRINTS  packets of  fingerprints | places in the packet of keys that repeat | their counts
//                 The first starts with the slice's digest:16, which is the sum of its keys' hashes.
//   MORE          asks: packets of places, each doubled, plus one if the key itself is wanted
//                 reply: a record with the next *word* of hash for each of the others; then the wanted keys,
//                 in key order, as for HEADS
//
// Lists are Rice-coded (rice.h). A wrong match shows as a wrong digest, and costs only another round.
constexpr unsigned kSpareFingerprintBits = 5;
constexpr unsigned kHashWordBits = 14;  // two bytes as a varint
constexpr unsigned kHashWords = 4;
constexpr size_t kPlacesPerPacket = 1 << 14;

inline uint64_t fingerprint_of(Hash128 hash, uint64_t modulus) {
  return static_cast<uint64_t>((static_cast<Hash128>(static_cast<uint64_t>(hash)) * modulus) >> 64);
}

// The first bits of the half of the hash that the fingerprint does not use.
inline uint64_t more_of(Hash128 hash, unsigned bits) {
  return static_cast<uint64_t>(hash >> 64) & ((uint64_t{1} << bits) - 1);
}

// What an owner wants to know about the key at a place.
struct Ask {
  uint64_t place = 0;
  bool key = false;  // or else the next word of its hash
};

// The digest of keys with these hashes and counts.
inline Hash128 sum_of(std::span<const Hash128> hashes, std::span<const uint64_t> counts) {
  return std::inner_product(hashes.begin(), hashes.end(), counts.begin(), Hash128{0});
}

// The indexes of some hashes by ascending fingerprint, whatever the modulus. It is a bucket sort.
std::vector<uint32_t> order_by_fingerprint(std::span<const Hash128> hashes);

// Writes one round's asks.
class AskWriter {
 public:
  explicit AskWriter(SpillBuffer& packets) : packets_(packets) {}

  // Places ascend.
  void add(Ask ask);
  // Returns whether there were any.
  bool finish();

 private:
  void flush();

  SpillBuffer& packets_;
  std::vector<uint64_t> numbers_;
};

class AskReader {
 public:
  explicit AskReader(const SpillBuffer& packets) : packets_(packets) {}
  std::optional<Ask> next();

 private:
  SpillBuffer::Reader packets_;
  std::vector<uint64_t> numbers_;
  size_t next_ = 0;
};

}  // namespace prefixsort
