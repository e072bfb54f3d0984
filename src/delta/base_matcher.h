#pragma once

#include <deque>

#include "delta/fingerprint_table.h"
#include "delta/segment.h"
#include "exchange/fingerprints.h"
#include "exchange/owner/owner_slice.h"
#include "exchange/owner/slice_channel.h"

namespace prefixsort {

// The owner's end of exchange/fingerprints.h, for some of the base's keys: finds how many copies of each the
// origins have tonight, and fetches the keys that the base lacks.
class BaseMatcher {
 public:
  // What it holds for each key of the base, at most.
  static constexpr uint64_t kBytesPerKey = 33;
  static constexpr uint64_t kMostKeys = kMostHashes;

  // Takes up to `most_keys` entries from the cursor, which stands on the first of them. It is left standing
  // on the next, if `has_more`. The entries are appended to `copy`, if there is one.
  BaseMatcher(SegmentCursor& base, bool has_any, uint64_t most_keys, SpillBuffer* copy, KeyHasher& hasher,
              Scratch& scratch);

  bool has_more() const { return has_more_; }
  // Fills in the terms of the request that opens a slice.
  void set_terms(pb::SliceRequest& opening) const;

  // Adds to `fetched` the keys of the slices that did not match, in any number of sorted buffers. `from` is
  // the lower bound of the slices.
  void match(SliceChannel& channel, std::vector<size_t> positions, const Packing& packing,
             std::string_view from, std::deque<OwnerSlice>& fetched);
  // Appends tonight's count of each of the base's keys that has another count than before, in key order: its
  // index, counted from `first_index`, and the count. A key that the base has 255 times or more may be listed
  // in any case.
  void write_changes(uint64_t first_index, SpillBuffer& changes) const;
  uint64_t keys() const { return keys_.size(); }

 private:
  struct [[gnu::packed]] BaseKey {
    Hash128 hash = 0;
    uint64_t claims : 56 = 0;
    uint64_t count : 8 = 0;  // at most 255
  };
  // What is known of one of an origin's keys.
  struct Claim {
    enum State : uint8_t {
      kMatched,    // by its fingerprint
      kConfirmed,  // and by its word
      kFetched,
      kSeveral,  // keys have its fingerprint, such as the one at `index`
      kUnmatched,
    };
    bool holds() const { return state <= kConfirmed; }

    uint32_t index : kIndexBits = 0;  // in `keys_`
    State state : 32 - kIndexBits = kMatched;
  };
  // One packet's claims.
  struct Claims {
    void write(SpillBuffer& buffer) const;
    bool read(SpillBuffer::Reader& reader);
    uint64_t count_at(uint64_t at) const;

    std::vector<Claim> all;
    std::vector<uint64_t> repeated;  // positions
    std::vector<uint64_t> counts;    // of those
  };
  struct Slice {
    explicit Slice(Scratch& scratch) : claims(scratch), asks(scratch) {}

    SpillBuffer claims;
    SpillBuffer asks;
    Digest unexplained;  // its digest, less all keys that are matched or fetched
  };
  enum class Doubt : uint8_t { kOverclaimed, kNone, kLocated, kMatched, kAll };

  void stake(Claim claim, uint64_t count, Slice& slice);
  uint64_t fingerprint_at(size_t index) const { return fingerprint_of(keys_[index].hash, modulus_); }
  void prefetch_key(uint32_t index) const;
  Claim find(uint64_t fingerprint, std::optional<uint64_t> word) const;
  void take_fingerprints(Slice& slice, const SpillBuffer& reply);
  bool write_asks(Slice& slice, Doubt doubt);
  void take_words(Slice& slice, PacketReader& reply);
  void take_fetched(Slice& slice, const SpillBuffer& keys);

  KeyHasher& hasher_;
  Scratch& scratch_;
  std::vector<BaseKey> keys_;  // in key order
  std::optional<FingerprintTable> table_;
  std::vector<uint64_t> overclaimed_;  // a bit for each key that has had more claims than copies
  Claims claims_;                      // the packet at hand
  uint64_t modulus_ = 0;
  bool has_more_;
  std::deque<Slice> slices_;
};

}  // namespace prefixsort
