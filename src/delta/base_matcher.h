#pragma once

#include <deque>

#include "delta/segment.h"
#include "exchange/fingerprints.h"
#include "exchange/owner_slice.h"
#include "exchange/slice_channel.h"

namespace prefixsort {

// The owner's end of exchange/fingerprints.h, for some of the base's keys: finds how many copies of each the
// origins have tonight, and fetches the keys that the base lacks.
class BaseMatcher {
 public:
  // What it holds for each key of the base, at most.
  static constexpr uint64_t kBytesPerKey = 33;
  static constexpr uint64_t kMostKeys = 1 << 24;

  // Takes up to `most_keys` entries from the cursor, which stands on the first of them. It is left standing
  // on the next, if `has_more`. The entries are appended to `copy`, which is quicker to read than the base.
  BaseMatcher(SegmentCursor& base, bool has_any, uint64_t most_keys, SpillBuffer& copy, KeyHasher& hasher,
              Scratch& scratch);

  bool has_more() const { return has_more_; }
  // Fills in the terms of the request that opens a slice.
  void set_terms(pb::SliceRequest& opening) const;

  // Adds to `fetched` the keys of the slices that did not match, in any number of sorted buffers. `from` is
  // the lower bound of the slices.
  void match(SliceChannel& channel, std::vector<size_t> positions, const Packing& packing,
             std::string_view from, std::deque<OwnerSlice>& fetched);
  // Appends the number of matched copies of each of the base's keys, in key order.
  void write_counts(SpillBuffer& counts) const;

 private:
  struct [[gnu::packed]] BaseKey {
    Hash128 hash = 0;
    uint64_t claims : 56 = 0;
    uint64_t count : 8 = 0;  // at most 255
  };
  // A cell of a hash table with linear probing. Its home is its key's fingerprint, scaled to the table.
  struct Cell {
    uint32_t number : 25 = 0;  // one more than a position in `keys_`; 0 if it is free
    uint32_t tag : 7 = 0;      // the fingerprint's low bits
  };
  // What is known of one of an origin's keys.
  struct Claim {
    uint64_t count = 0;
    uint64_t more = 0;  // of its hash
    uint32_t fingerprint = 0;
    uint32_t match : 28 = 0;  // a position in `keys_`, or one of the three below
    uint32_t words : 4 = 0;   // in `more`

    [[gnu::always_inline]] void write(SpillBuffer& claims) const;
    // It lacks its fingerprint if that is its match's.
    [[gnu::always_inline]] static Claim read(SpillBuffer::Reader& claims);
  };
  static constexpr uint32_t kNone = (1 << 28) - 1;
  static constexpr uint32_t kSeveral = kNone - 1;
  static constexpr uint32_t kFetched = kNone - 2;
  struct Slice {
    explicit Slice(Scratch& scratch) : claims(scratch), asks(scratch) {}

    SpillBuffer claims;
    SpillBuffer asks;
    Hash128 unexplained = 0;  // its digest, less all keys that are matched or fetched
    uint64_t unmatched = 0;   // claims that fit no key, or several
  };

  void fill_table();
  void rematch(Claim& claim, Slice& slice, uint32_t match);
  uint32_t find(const Claim& claim) const;
  void take_fingerprints(Slice& slice, const SpillBuffer& reply);
  bool write_asks(Slice& slice, bool first_round);
  void take_words(Slice& slice, PacketReader& reply);
  void take_fetched(Slice& slice, const SpillBuffer& keys);

  KeyHasher& hasher_;
  Scratch& scratch_;
  std::vector<BaseKey> keys_;  // in key order
  std::vector<Cell> table_;
  std::vector<bool> overclaimed_;  // by position: the key has had more claims than copies
  uint64_t modulus_ = 0;
  bool has_more_;
  std::deque<Slice> slices_;
};

}  // namespace prefixsort
