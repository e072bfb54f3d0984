#pragma once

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
// sends its slice's fingerprints, and the owner names keys by their *place* in that list.
//
//   FINGERPRINTS  packets of  digest:16 | locator:4 | fingerprints | places of keys that repeat | counts
//                 Fingerprints ascend within a packet. The digest is the sum of its keys' hashes.
//   MORE          asks: packets of places, each doubled, plus one if the key itself is wanted
//                 reply: a record with the *word* for each of the others, which is 14 more bits of its hash;
//                 then the wanted keys, in key order, as for HEADS
//
// Lists are Rice-coded (rice.h). A wrong match shows as a wrong digest, and costs only another round. No
// reply depends on earlier asks.
constexpr unsigned kSpareFingerprintBits = 5;
constexpr unsigned kHashWordBits = 14;  // two bytes as a varint
constexpr size_t kPlacesPerPacket = 1 << 14;

// The most hashes that are ordered or matched at once. Each then fits in a word with its index.
constexpr unsigned kIndexBits = 24;
constexpr uint64_t kMostHashes = uint64_t{1} << kIndexBits;

// The bits of a hash that its fingerprint rests on.
inline uint64_t lead_of(Hash128 hash) { return static_cast<uint64_t>(hash) & ~(kMostHashes - 1); }
inline uint64_t word_of(Hash128 hash) { return static_cast<uint64_t>(hash) % (1 << kHashWordBits); }
inline uint64_t fingerprint_of(Hash128 hash, uint64_t modulus) {
  return static_cast<uint64_t>((static_cast<Hash128>(lead_of(hash)) * modulus) >> 64);
}

// Sums over some keys. If one key is taken for another, the two digests differ by some number, and the two
// *locators* by that times the keys' fingerprint. So the owner can tell which match is wrong.
struct Digest {
  // A negative count takes keys away.
  void add(Hash128 hash, uint64_t fingerprint, int64_t count) {
    sum += hash * count;
    locator += static_cast<uint32_t>(static_cast<uint64_t>(hash) * fingerprint * count);
  }
  bool points_to(uint64_t fingerprint) const { return static_cast<uint32_t>(sum * fingerprint) == locator; }

  Hash128 sum = 0;
  uint32_t locator = 0;
};

// What an owner wants to know about the key at a place.
struct Ask {
  uint64_t place = 0;
  bool key = false;  // or else its word
};

// The indexes of some hashes by ascending fingerprint, whatever the modulus. Each is added to its lead.
std::vector<uint64_t> order_by_fingerprint(std::span<const Hash128> hashes);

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
