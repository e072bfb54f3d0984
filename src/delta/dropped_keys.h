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
// dropped.
class DroppedKeysCursor {
 public:
  static constexpr uint64_t kBytesPerHash = sizeof(CountedHash) + 16;

  // Hashes that match no key are of other ranges.
  DroppedKeysCursor(SegmentCursor& base, std::span<CountedHash> dropped, KeyHasher& hasher)
      : base_(base), hasher_(hasher), dropped_(dropped) {}

  [[gnu::always_inline]] bool next() { return base_.next(); }
  const Entry& entry() const { return base_.entry(); }
  // Each call hashes the key.
  [[gnu::always_inline]] uint64_t dropped() const {
    uint64_t count = 0;
    for (const CountedHash& key : dropped_.find(hasher_(entry().key))) count += key.count;
    return count;
  }

 private:
  SegmentCursor& base_;
  KeyHasher& hasher_;
  HashList dropped_;
};

}  // namespace prefixsort
