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
  static constexpr uint64_t kBytesPerKey = 64;
  static constexpr uint64_t kMostKeys = 1 << 24;

  // Takes up to `most_keys` entries from the cursor, which stands on the first of them. It is left standing
  // on the next, if `has_more`.
  BaseMatcher(SegmentCursor& base, bool has_any, uint64_t most_keys, KeyHasher& hasher, Scratch& scratch);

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
  struct BaseKey {
    Hash128 hash = 0;
    uint64_t claims = 0;
    uint32_t index = 0;
    uint32_t count = 0;  // at most 2^32 - 1
  };
  // What is known of one of an origin's keys.
  struct Claim {
    uint64_t count = 0;
    uint64_t more = 0;  // of its hash
    uint32_t fingerprint = 0;
    uint32_t match : 28 = 0;  // a position in `keys_`, or one of the three below
    uint32_t more_bytes : 4 = 0;
  };
  static constexpr uint32_t kNone = (1 << 28) - 1;
  static constexpr uint32_t kSeveral = kNone - 1;
  static constexpr uint32_t kFetched = kNone - 2;
  struct Slice {
    explicit Slice(Scratch& scratch) : claims(scratch), asks(scratch) {}

    SpillBuffer claims;
    SpillBuffer asks;
    Hash128 unexplained = 0;  // its digest, less all keys that are matched or fetched
  };

  void rematch(Claim& claim, Slice& slice, uint32_t match);
  uint32_t find(const Claim& claim) const;
  template <typename Visit>
  static void for_each_claim(const Slice& slice, Visit visit);
  template <typename Change>
  void change_claims(Slice& slice, Change change);
  void take_fingerprints(Slice& slice, const SpillBuffer& reply);
  template <typename Wanted>
  SliceStep ask(const std::vector<size_t>& positions, unsigned hash_bytes, Wanted wanted);
  void take_hash_bytes(Slice& slice, unsigned hash_bytes, const SpillBuffer& reply);

  KeyHasher& hasher_;
  Scratch& scratch_;
  std::vector<BaseKey> keys_;  // by fingerprint
  std::vector<uint32_t> starts_;
  std::vector<bool> overclaimed_;  // by position: the key has had more claims than copies
  uint64_t modulus_ = 0;
  bool has_more_;
  std::deque<Slice> slices_;
};

}  // namespace prefixsort
