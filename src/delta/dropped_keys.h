#pragma once

#include "delta/kept_hashes.h"
#include "delta/segment.h"
#include "exchange/packets.h"

namespace prefixsort {

// A sifted source's reply to ALL_KEYS starts with a flagged record for each dropped key, and one that is not
// flagged. Its numbers are the hash in three parts, of which the last has the count less one above two bits.
void send_dropped(const KeyFile& dropped, const Bounds& bounds, PacketWriter& out);
// Appends them to `hashes`, as `CountedHash`es.
void receive_dropped(PacketReader& reply, SpillBuffer& hashes);

// The holder's end of sieve.h: a cursor over a base that says how many copies of each key the origins have
// dropped. It reads a batch ahead, since keys are hashed in batches.
class DroppedKeysCursor {
 public:
  static constexpr uint64_t kBytesPerHash = sizeof(CountedHash) + 16;

  // Hashes that match no key are of other ranges.
  DroppedKeysCursor(SegmentCursor& base, std::span<CountedHash> dropped, KeyHasher& hasher);

  [[gnu::always_inline]] bool next() { return ++at_ < size_ || read_batch(); }
  const Entry& entry() const { return entries_[at_]; }
  uint64_t dropped() const { return counts_[at_]; }

 private:
  bool read_batch();
  uint64_t count_of(Hash128 hash) const;

  SegmentCursor& base_;
  KeyHasher& hasher_;
  HashList dropped_;
  bool has_next_;  // the base stands on a key that is in no batch yet
  std::vector<char> text_;
  std::array<Entry, KeyHasher::kBatchKeys> entries_;
  std::array<uint64_t, KeyHasher::kBatchKeys> counts_{};
  size_t size_ = 0;
  size_t at_ = 0;
};

}  // namespace prefixsort
