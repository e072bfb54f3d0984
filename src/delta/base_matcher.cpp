#include "delta/base_matcher.h"

#include "exchange/key_record.h"
#include "exchange/rice.h"
#include "format/fixed_record.h"

namespace prefixsort {

BaseMatcher::BaseMatcher(SegmentCursor& base, bool has_any, uint64_t most_keys, KeyHasher& hasher,
                         Scratch& scratch)
    : hasher_(hasher), scratch_(scratch), has_more_(has_any) {
  std::vector<uint32_t> counts;
  hasher.reserve(most_keys);
  counts.reserve(most_keys);
  for (; has_more_ && counts.size() < most_keys; has_more_ = base.next()) {
    hasher.add(base.entry().key);
    counts.push_back(static_cast<uint32_t>(std::min<uint64_t>(base.entry().count, UINT32_MAX)));
  }
  const std::vector<Hash128> hashes = hasher.take();
  HashOrder order(hashes);
  keys_.reserve(hashes.size());
  for (const uint32_t index : order.indexes) keys_.push_back({hashes[index], 0, index, counts[index]});
  starts_ = std::move(order.starts);
  overclaimed_.resize(keys_.size());
  modulus_ = keys_.size() << kSpareFingerprintBits;
}

// A slice with more keys than that has mostly new ones.
void BaseMatcher::set_terms(pb::SliceRequest& opening) const {
  opening.set_modulus(modulus_);
  opening.set_most_keys(2 * keys_.size());
}

[[gnu::always_inline]] inline uint32_t BaseMatcher::find(const Claim& claim) const {
  const uint64_t bucket = claim.fingerprint >> kSpareFingerprintBits;
  uint32_t found = kNone;
  for (uint32_t at = starts_[bucket]; at < starts_[bucket + 1]; ++at) {
    const Hash128 hash = keys_[at].hash;
    if (fingerprint_of(hash, modulus_) == claim.fingerprint &&
        more_of(hash, 0, claim.more_bytes) == claim.more)
      found = found == kNone ? at : kSeveral;
  }
  return found;
}

[[gnu::always_inline]] inline void BaseMatcher::rematch(Claim& claim, Slice& slice, uint32_t match) {
  if (claim.match < kFetched) {
    keys_[claim.match].claims -= claim.count;
    slice.unexplained += keys_[claim.match].hash * claim.count;
  }
  claim.match = match;
  if (match < kFetched) {
    keys_[match].claims += claim.count;
    if (keys_[match].claims > keys_[match].count) overclaimed_[match] = true;
    slice.unexplained -= keys_[match].hash * claim.count;
  }
}

template <typename Visit>
void BaseMatcher::for_each_claim(const Slice& slice, Visit visit) {
  uint64_t place = 0;
  for (SpillBuffer::Reader claims(slice.claims); claims.more(); ++place)
    visit(place, take_record<Claim>(claims.fields()));
}

// Calls `change` for the claims that the slice's asks name.
template <typename Change>
void BaseMatcher::change_claims(Slice& slice, Change change) {
  SpillBuffer changed(scratch_);
  SpillBuffer::Reader packets(slice.asks);
  std::vector<uint64_t> asked;
  size_t next = 0;
  for_each_claim(slice, [&](uint64_t place, Claim claim) {
    if (next == asked.size() && packets.more()) {
      ByteReader packet(packets.fields().sized());
      packet.varint();
      read_rice(packet, asked);
      next = 0;
    }
    if (next < asked.size() && asked[next] == place) {
      change(claim);
      ++next;
    }
    changed.add_bytes(bytes_of(claim));
  });
  changed.seal();
  slice.claims = std::move(changed);
}

void BaseMatcher::take_fingerprints(Slice& slice, const SpillBuffer& reply) {
  std::vector<uint64_t> fingerprints;
  std::vector<uint64_t> repeated;
  bool first = true;
  for (SpillBuffer::Reader packets(reply); packets.more(); first = false) {
    ByteReader packet(packets.fields().sized());
    if (first) slice.unexplained = to_hash(packet.bytes(sizeof(Hash128)));
    read_rice(packet, fingerprints);
    read_rice(packet, repeated);
    if (std::ranges::any_of(fingerprints, [&](uint64_t one) { return one >= modulus_; }))
      fail(Fault::kCorrupt, "an origin sent a fingerprint that is too large");
    auto next_repeated = repeated.begin();
    for (size_t at = 0; at < fingerprints.size(); ++at) {
      // A slice's keys lie far apart among those of all slices.
      constexpr size_t kAhead = 12;
      if (at + (2 * kAhead) < fingerprints.size()) {
        __builtin_prefetch(&starts_[fingerprints[at + (2 * kAhead)] >> kSpareFingerprintBits]);
        const BaseKey* const bucket =
            keys_.data() + starts_[fingerprints[at + kAhead] >> kSpareFingerprintBits];
        __builtin_prefetch(bucket);
        __builtin_prefetch(reinterpret_cast<const char*>(bucket) + 64);
      }
      Claim claim{.count = 1, .fingerprint = static_cast<uint32_t>(fingerprints[at]), .match = kNone};
      if (next_repeated != repeated.end() && *next_repeated == at) {
        claim.count = packet.varint();
        ++next_repeated;
      }
      rematch(claim, slice, find(claim));
      slice.claims.add_bytes(bytes_of(claim));
    }
  }
  if (first) fail(Fault::kCorrupt, "an origin sent no digest");
  slice.claims.seal();
}

template <typename Wanted>
SliceStep BaseMatcher::ask(const std::vector<size_t>& positions, unsigned hash_bytes, Wanted wanted) {
  SliceStep step{.step = pb::SliceRequest::MORE};
  for (const size_t at : positions) {
    Slice& slice = slices_[at];
    slice.asks.clear();
    AskWriter asks(slice.asks, hash_bytes);
    for_each_claim(slice, [&](uint64_t place, const Claim& claim) {
      if (claim.match != kFetched && wanted(claim)) asks.add(place);
    });
    if (asks.finish()) step.positions.push_back(at);
  }
  step.asks = [this](size_t at) -> const SpillBuffer& { return slices_[at].asks; };
  return step;
}

void BaseMatcher::take_hash_bytes(Slice& slice, unsigned hash_bytes, const SpillBuffer& reply) {
  SpillBuffer::Reader packets(reply);
  ByteReader packet;
  change_claims(slice, [&](Claim& claim) {
    if (packet.done() && packets.more()) packet = ByteReader(packets.fields().sized());
    for (const char byte : packet.bytes(hash_bytes))
      claim.more |= uint64_t{static_cast<uint8_t>(byte)} << (8 * claim.more_bytes++);
    rematch(claim, slice, find(claim));
  });
}

// Most wrong matches show at once: a new key takes an old one's fingerprint, so that one is claimed too
// often. The rest show in the digest, and then all of that slice's matches are in doubt.
void BaseMatcher::match(SliceChannel& channel, std::vector<size_t> positions, const Packing& packing,
                        std::string_view from, std::deque<OwnerSlice>& fetched) {
  const auto take_keys = [&](const SpillBuffer& reply) -> const SpillBuffer& {
    fetched.emplace_back(scratch_).take_whole({reply, packing.model.get()}, from, packing.fold_cdx);
    return fetched.back().keys();
  };
  while (slices_.size() < positions.size()) slices_.emplace_back(scratch_);
  run_step(channel, scratch_,
           {.step = pb::SliceRequest::FINGERPRINTS,
            .positions = positions,
            .take = [&](size_t at, const SpillBuffer& reply) { take_fingerprints(slices_[at], reply); },
            .take_whole = [&](size_t, const SpillBuffer& reply) { take_keys(reply); }});

  // The last of these asks for the keys themselves.
  constexpr std::array<unsigned, 5> kHashBytes = {2, 1, 2, 3, 0};
  for (size_t round = 0; !positions.empty(); ++round) {
    if (round == kHashBytes.size()) fail(Fault::kCorrupt, "an origin's keys do not add up to its digest");
    if (const unsigned hash_bytes = kHashBytes.at(round); hash_bytes > 0) {
      SliceStep more = ask(positions, hash_bytes, [&](const Claim& claim) {
        if (claim.match == kNone || claim.match == kSeveral) return claim.match == kSeveral;
        return round > 0 || overclaimed_[claim.match];
      });
      more.take = [&](size_t at, const SpillBuffer& reply) {
        take_hash_bytes(slices_[at], hash_bytes, reply);
      };
      run_step(channel, scratch_, more);
    }
    SliceStep keys = ask(positions, 0, [&](const Claim& claim) {
      return claim.match > kFetched || kHashBytes.at(round) == 0;
    });
    keys.take = [&](size_t at, const SpillBuffer& reply) {
      Slice& slice = slices_[at];
      change_claims(slice, [&](Claim& claim) { rematch(claim, slice, kFetched); });
      std::vector<uint64_t> counts;
      for (KeyRecordCursor key(take_keys(reply)); key.next(); counts.push_back(key.entry().count))
        hasher_.add(key.entry().key);
      slice.unexplained -= sum_of(hasher_.take(), counts);
    };
    run_step(channel, scratch_, keys);
    std::erase_if(positions, [&](size_t at) { return slices_[at].unexplained == 0; });
  }
  slices_.clear();
}

void BaseMatcher::write_counts(SpillBuffer& counts) const {
  std::vector<uint64_t> claims(keys_.size());
  for (const BaseKey& key : keys_) claims[key.index] = key.claims;
  for (const uint64_t count : claims) counts.add_number(count);
}

}  // namespace prefixsort
