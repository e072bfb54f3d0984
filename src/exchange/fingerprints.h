#pragma once

#include <numeric>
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
//   MORE          asks: packets of  how many more bytes of hash, or 0 for the key | places
//                 reply: those bytes, end to end; or whole keys in key order, as for HEADS
//
// Lists are Rice-coded (rice.h). A wrong match shows as a wrong digest, and costs only another round.
constexpr unsigned kSpareFingerprintBits = 5;
constexpr unsigned kMoreHashBytes = 8;
constexpr size_t kPlacesPerPacket = 1 << 14;

inline uint64_t fingerprint_of(Hash128 hash, uint64_t modulus) {
  return static_cast<uint64_t>((static_cast<Hash128>(static_cast<uint64_t>(hash)) * modulus) >> 64);
}

// `count` bytes from byte `first` of the half of the hash that the fingerprint does not use.
inline uint64_t more_of(Hash128 hash, unsigned first, unsigned count) {
  return static_cast<uint64_t>((hash >> (64 + (8 * first))) & ((Hash128{1} << (8 * count)) - 1));
}

// The digest of keys with these hashes and counts.
inline Hash128 sum_of(std::span<const Hash128> hashes, std::span<const uint64_t> counts) {
  return std::inner_product(hashes.begin(), hashes.end(), counts.begin(), Hash128{0});
}

// The indexes of some hashes by ascending fingerprint, whatever the modulus. It is a bucket sort.
struct HashOrder {
  explicit HashOrder(std::span<const Hash128> hashes);

  std::vector<uint32_t> indexes;
  // Where each fingerprint starts in them, for a modulus of their number; and then their end.
  std::vector<uint32_t> starts;
};

// Writes one round's asks.
class AskWriter {
 public:
  AskWriter(SpillBuffer& packets, unsigned hash_bytes) : packets_(packets), hash_bytes_(hash_bytes) {}

  void add(uint64_t place);
  // Returns whether there were any.
  bool finish();

 private:
  void flush();

  SpillBuffer& packets_;
  unsigned hash_bytes_;
  std::vector<uint64_t> places_;
};

}  // namespace prefixsort
