#include "delta/base_matcher.h"

#include "exchange/key_record.h"
#include "exchange/rice.h"
#include "format/fixed_record.h"

namespace prefixsort {

namespace {

// The table has two cells a key.
constexpr size_t home_of(uint64_t fingerprint) { return fingerprint >> (kSpareFingerprintBits - 1); }
constexpr uint32_t tag_of(uint64_t fingerprint) { return fingerprint % 128; }

// How many keys ahead memory is prefetched, since nearly every access misses the cache.
constexpr size_t kAhead = 16;

}  // namespace

// Nearly every claim is of one copy that matches one key, and is stored as that match alone.
inline void BaseMatcher::Claim::write(SpillBuffer& claims) const {
  const uint32_t plain = count == 1 && words == 0 ? match : kSeveral;
  claims.add_bytes(bytes_of(plain));
  if (plain == kSeveral) claims.add_bytes(bytes_of(*this));
}

inline BaseMatcher::Claim BaseMatcher::Claim::read(SpillBuffer::Reader& claims) {
  const auto plain = take_record<uint32_t>(claims.fields());
  if (plain != kSeveral) return {.count = 1, .match = plain};
  invariant(claims.more(), "a claim follows its mark");
  return take_record<Claim>(claims.fields());
}

BaseMatcher::BaseMatcher(SegmentCursor& base, bool has_any, uint64_t most_keys, SpillBuffer& copy,
                         KeyHasher& hasher, Scratch& scratch)
    : hasher_(hasher), scratch_(scratch), has_more_(has_any) {
  keys_.reserve(most_keys);
  while (has_more_ && keys_.size() < most_keys) {
    const size_t first = keys_.size();
    const size_t end = std::min<size_t>(first + KeyHasher::kBatchKeys, most_keys);
    for (; has_more_ && keys_.size() < end; has_more_ = base.next()) {
      const Entry& entry = base.entry();
      KeyRecord{entry.lcp, entry.count, entry.key.substr(entry.lcp)}.write(copy);
      hasher.add(entry.key);
      keys_.push_back({.count = std::min<uint64_t>(entry.count, UINT8_MAX)});
    }
    for (size_t at = first; const Hash128 hash : hasher.take()) keys_[at++].hash = hash;
  }
  overclaimed_.resize(keys_.size());
  modulus_ = keys_.size() << kSpareFingerprintBits;
  fill_table();
}

void BaseMatcher::fill_table() {
  table_.resize(home_of(modulus_) + 1);
  for (size_t at = 0; at < keys_.size(); ++at) {
    if (at + kAhead < keys_.size())
      __builtin_prefetch(&table_[home_of(fingerprint_of(keys_[at + kAhead].hash, modulus_))]);
    const uint64_t fingerprint = fingerprint_of(keys_[at].hash, modulus_);
    size_t cell = home_of(fingerprint);
    while (table_[cell].number != 0) cell = cell + 1 < table_.size() ? cell + 1 : 0;
    table_[cell] = {static_cast<uint32_t>(at + 1), tag_of(fingerprint)};
  }
}

// A slice with more keys than that has mostly new ones.
void BaseMatcher::set_terms(pb::SliceRequest& opening) const {
  opening.set_modulus(modulus_);
  opening.set_most_keys(2 * keys_.size());
}

// A key far from its home may have the tag of another fingerprint. That is one more, and rare, wrong match.
[[gnu::always_inline]] inline uint32_t BaseMatcher::find(const Claim& claim) const {
  uint32_t found = kNone;
  for (size_t cell = home_of(claim.fingerprint); table_[cell].number != 0;
       cell = cell + 1 < table_.size() ? cell + 1 : 0) {
    const uint32_t at = table_[cell].number - 1;
    if (table_[cell].tag == tag_of(claim.fingerprint) &&
        (claim.words == 0 || more_of(keys_[at].hash, kHashWordBits * claim.words) == claim.more))
      found = found == kNone ? at : kSeveral;
  }
  return found;
}

[[gnu::always_inline]] inline void BaseMatcher::rematch(Claim& claim, Slice& slice, uint32_t match) {
  if (claim.match < kFetched) {
    keys_[claim.match].claims -= claim.count;
    slice.unexplained += keys_[claim.match].hash * claim.count;
  }
  slice.unmatched += (match > kFetched ? 1 : 0);
  slice.unmatched -= (claim.match > kFetched ? 1 : 0);
  claim.match = match;
  if (match < kFetched) {
    keys_[match].claims += claim.count;
    if (keys_[match].claims > keys_[match].count) overclaimed_[match] = true;
    slice.unexplained -= keys_[match].hash * claim.count;
  }
}

void BaseMatcher::take_fingerprints(Slice& slice, const SpillBuffer& reply) {
  std::vector<uint64_t> fingerprints;
  std::vector<uint64_t> repeated;
  std::vector<uint32_t> matches;
  bool first = true;
  for (SpillBuffer::Reader packets(reply); packets.more(); first = false) {
    ByteReader packet(packets.fields().sized());
    if (first) slice.unexplained = to_hash(packet.bytes(sizeof(Hash128)));
    read_rice(packet, fingerprints);
    read_rice(packet, repeated);
    if (std::ranges::any_of(fingerprints, [&](uint64_t one) { return one >= modulus_; }))
      fail(Fault::kCorrupt, "an origin sent a fingerprint that is too large");
    matches.resize(fingerprints.size());
    for (size_t at = 0; at < fingerprints.size(); ++at) {
      if (at + kAhead < fingerprints.size()) __builtin_prefetch(&table_[home_of(fingerprints[at + kAhead])]);
      matches[at] = find({.fingerprint = static_cast<uint32_t>(fingerprints[at])});
    }
    auto next_repeated = repeated.begin();
    for (size_t at = 0; at < fingerprints.size(); ++at) {
      if (at + kAhead < matches.size() && matches[at + kAhead] < kFetched) {
        const BaseKey* const key = &keys_[matches[at + kAhead]];
        __builtin_prefetch(key);
        __builtin_prefetch(reinterpret_cast<const char*>(key + 1) - 1);
      }
      Claim claim{.count = 1, .fingerprint = static_cast<uint32_t>(fingerprints[at]), .match = kFetched};
      if (next_repeated != repeated.end() && *next_repeated == at) {
        claim.count = packet.varint();
        ++next_repeated;
      }
      rematch(claim, slice, matches[at]);
      claim.write(slice.claims);
    }
  }
  if (first) fail(Fault::kCorrupt, "an origin sent no digest");
  slice.claims.seal();
}

// Most wrong matches show at once: a new key takes an old one's fingerprint, so that one is claimed too
// often. The rest show in the digest, and then all of that slice's matches are in doubt.
bool BaseMatcher::write_asks(Slice& slice, bool first_round) {
  // To fetch both claimants costs fewer bytes than the round in which the false one would follow.
  constexpr uint64_t kFewClaims = 2;
  const bool doubts_all = !first_round && slice.unmatched == 0;
  slice.asks.clear();
  AskWriter asks(slice.asks);
  uint64_t place = 0;
  for (SpillBuffer::Reader claims(slice.claims); claims.more(); ++place) {
    const Claim claim = Claim::read(claims);
    if (claim.match == kNone) {
      asks.add({place, true});
    } else if (claim.match == kSeveral || (claim.match != kFetched && doubts_all)) {
      asks.add({place, claim.words == kHashWords});
    } else if (claim.match != kFetched && first_round && overclaimed_[claim.match]) {
      asks.add({place, keys_[claim.match].count < kFewClaims});
    }
  }
  return asks.finish();
}

void BaseMatcher::take_words(Slice& slice, PacketReader& reply) {
  SpillBuffer changed(scratch_);
  AskReader asks(slice.asks);
  std::optional<Ask> ask = asks.next();
  uint64_t place = 0;
  for (SpillBuffer::Reader claims(slice.claims); claims.more(); ++place) {
    Claim claim = Claim::read(claims);
    if (ask && ask->place == place) {
      if (!ask->key) {
        if (claim.match < kFetched)
          claim.fingerprint = static_cast<uint32_t>(fingerprint_of(keys_[claim.match].hash, modulus_));
        reply.expect_next();
        claim.more |= reply.number() << (kHashWordBits * claim.words++);
      }
      rematch(claim, slice, ask->key ? kFetched : find(claim));
      ask = asks.next();
    }
    claim.write(changed);
  }
  changed.seal();
  slice.claims = std::move(changed);
}

void BaseMatcher::take_fetched(Slice& slice, const SpillBuffer& keys) {
  std::vector<uint64_t> counts;
  for (KeyRecordCursor key(keys); key.next(); counts.push_back(key.entry().count))
    hasher_.add(key.entry().key);
  slice.unexplained -= sum_of(hasher_.take(), counts);
}

void BaseMatcher::match(SliceChannel& channel, std::vector<size_t> positions, const Packing& packing,
                        std::string_view from, std::deque<OwnerSlice>& fetched) {
  const auto take_keys = [&](PacketReader&& keys) -> const SpillBuffer& {
    fetched.emplace_back(scratch_).take_whole(std::move(keys), from, packing.fold_cdx);
    return fetched.back().keys();
  };
  while (slices_.size() < positions.size()) slices_.emplace_back(scratch_);
  run_step(
      channel, scratch_,
      {.step = pb::SliceRequest::FINGERPRINTS,
       .positions = positions,
       .take = [&](size_t at, const SpillBuffer& reply) { take_fingerprints(slices_[at], reply); },
       .take_whole = [&](size_t, const SpillBuffer& reply) { take_keys({reply, packing.model.get()}); }});

  const auto is_explained = [&](size_t at) { return slices_[at].unexplained == 0; };
  for (bool first = true; std::erase_if(positions, is_explained), !positions.empty(); first = false) {
    SliceStep more{.step = pb::SliceRequest::MORE};
    for (const size_t at : positions) {
      if (write_asks(slices_[at], first)) {
        more.positions.push_back(at);
      } else if (!first) {
        fail(Fault::kCorrupt, "an origin's keys do not add up to its digest");
      }
    }
    more.asks = [&](size_t at) -> const SpillBuffer& { return slices_[at].asks; };
    more.take = [&](size_t at, const SpillBuffer& packets) {
      PacketReader reply(packets, packing.model.get());
      take_words(slices_[at], reply);
      take_fetched(slices_[at], take_keys(std::move(reply)));
      if (is_explained(at)) slices_[at].claims.clear();
    };
    run_step(channel, scratch_, more);
  }
  slices_.clear();
}

void BaseMatcher::write_counts(SpillBuffer& counts) const {
  for (const BaseKey& key : keys_) counts.add_number(key.claims);
}

}  // namespace prefixsort
