#include "delta/base_matcher.h"

#include <functional>

#include "exchange/key_record.h"
#include "exchange/rice.h"
#include "format/fixed_record.h"

namespace prefixsort {

namespace {

// How many keys ahead memory is prefetched, since nearly every access misses the cache.
constexpr size_t kAhead = 32;

template <typename Item>
void add_array(const std::vector<Item>& items, SpillBuffer& buffer) {
  buffer.add_text({reinterpret_cast<const char*>(items.data()), items.size() * sizeof(Item)});
}

template <typename Item>
void read_array(SpillBuffer::Reader& reader, std::vector<Item>& items) {
  invariant(reader.more(), "a packet's claims are whole");
  const std::string_view bytes = reader.fields().sized();
  items.resize(bytes.size() / sizeof(Item));
  std::ranges::copy(bytes, reinterpret_cast<char*>(items.data()));
}

}  // namespace

void BaseMatcher::Claims::write(SpillBuffer& buffer) const {
  add_array(all, buffer);
  add_array(repeated, buffer);
  add_array(counts, buffer);
}

bool BaseMatcher::Claims::read(SpillBuffer::Reader& reader) {
  if (!reader.more()) return false;
  read_array(reader, all);
  read_array(reader, repeated);
  read_array(reader, counts);
  return true;
}

uint64_t BaseMatcher::Claims::count_at(uint64_t at) const {
  const auto found = std::ranges::lower_bound(repeated, at);
  return found != repeated.end() && *found == at ? counts[found - repeated.begin()] : 1;
}

BaseMatcher::BaseMatcher(SegmentCursor& base, bool has_any, uint64_t most_keys, SpillBuffer* copy,
                         KeyHasher& hasher, Scratch& scratch)
    : hasher_(hasher), scratch_(scratch), has_more_(has_any) {
  keys_.reserve(most_keys);
  prefer_huge_pages(keys_.data(), most_keys * sizeof(BaseKey));
  for (; has_more_ && keys_.size() < most_keys; has_more_ = base.next()) {
    const Entry& entry = base.entry();
    if (copy != nullptr) KeyRecord{entry.lcp, entry.count, entry.key.substr(entry.lcp)}.write(*copy);
    keys_.push_back({.hash = hasher(entry.key), .count = std::min<uint64_t>(entry.count, UINT8_MAX)});
  }
  overclaimed_.resize((keys_.size() / 64) + 1);
  modulus_ = keys_.size() << kSpareFingerprintBits;
  FingerprintTable& table = table_.emplace(modulus_);
  for (uint32_t at = 0; at < keys_.size(); ++at) {
    if (at + kAhead < keys_.size()) table.prefetch(fingerprint_at(at + kAhead));
    table.add(fingerprint_at(at), at);
  }
}

// A slice with more keys than that has mostly new ones.
void BaseMatcher::set_terms(pb::SliceRequest& opening) const {
  opening.set_modulus(modulus_);
  opening.set_most_keys(2 * keys_.size());
}

// Counts the claim's copies as the base's key. A negated count takes them back.
[[gnu::always_inline]] inline void BaseMatcher::stake(Claim claim, uint64_t count, Slice& slice) {
  BaseKey& key = keys_[claim.index];
  key.claims += count;
  if (key.claims > key.count) overclaimed_[claim.index / 64] |= uint64_t{1} << (claim.index % 64);
  slice.unexplained.add(key.hash, fingerprint_of(key.hash, modulus_), -static_cast<int64_t>(count));
}

[[gnu::always_inline]] inline void BaseMatcher::prefetch_key(uint32_t index) const {
  const BaseKey* const key = keys_.data() + index;
  __builtin_prefetch(key);
  __builtin_prefetch(reinterpret_cast<const char*>(key + 1) - 1);
}

// Unlike the table, it looks at the keys' hashes.
BaseMatcher::Claim BaseMatcher::find(uint64_t fingerprint, std::optional<uint64_t> word) const {
  const Claim::State alone = word ? Claim::kConfirmed : Claim::kMatched;
  const Claim::State among_others = word ? Claim::kUnmatched : Claim::kSeveral;
  Claim found{.state = Claim::kUnmatched};
  unsigned fitting = 0;
  table_->for_each(fingerprint, [&](uint32_t index) {
    const Hash128 hash = keys_[index].hash;
    if (fingerprint_of(hash, modulus_) == fingerprint && (!word || word_of(hash) == *word))
      found = {index, ++fitting == 1 ? alone : among_others};
  });
  return found;
}

void BaseMatcher::take_fingerprints(Slice& slice, const SpillBuffer& reply) {
  std::vector<uint64_t> fingerprints;
  auto& [all, repeated, counts] = claims_;
  for (SpillBuffer::Reader packets(reply); packets.more(); claims_.write(slice.claims)) {
    ByteReader packet(packets.fields().sized());
    slice.unexplained.sum += to_hash(packet.bytes(sizeof(Hash128)));
    slice.unexplained.locator += take_record<uint32_t>(packet);
    read_rice(packet, fingerprints);
    read_rice(packet, repeated);
    if (std::ranges::any_of(fingerprints, [&](uint64_t one) { return one >= modulus_; }) ||
        std::ranges::any_of(repeated, [&](uint64_t at) { return at >= fingerprints.size(); }))
      fail(Fault::kCorrupt, "an origin sent a fingerprint or a place that is too large");
    all.resize(fingerprints.size());
    for (size_t at = 0; at < all.size(); ++at) {
      if (at + kAhead < all.size()) table_->prefetch(fingerprints[at + kAhead]);
      const auto [keys, index] = table_->find(fingerprints[at]);
      all[at] = {index, keys == 0 ? Claim::kUnmatched : (keys == 1 ? Claim::kMatched : Claim::kSeveral)};
    }
    for (size_t at = 0; at < all.size(); ++at) {
      if (at + kAhead < all.size()) prefetch_key(all[at + kAhead].index);
      if (fingerprint_at(all[at].index) != fingerprints[at]) [[unlikely]]
        all[at] = find(fingerprints[at], std::nullopt);
      stake(all[at], all[at].holds() ? 1 : 0, slice);
    }
    counts.clear();
    for (const uint64_t at : repeated) {
      counts.push_back(packet.varint());
      if (all[at].holds()) stake(all[at], counts.back() - 1, slice);
    }
  }
  slice.claims.seal();
}

// Asks about each claim that is not matched, or whose match is in doubt: first for its word, then for its
// key.
bool BaseMatcher::write_asks(Slice& slice, Doubt doubt) {
  slice.asks.clear();
  AskWriter asks(slice.asks);
  uint64_t first_place = 0;
  for (SpillBuffer::Reader reader(slice.claims); claims_.read(reader); first_place += claims_.all.size()) {
    for (size_t at = 0; at < claims_.all.size(); ++at) {
      const Claim claim = claims_.all[at];
      if (claim.state > Claim::kFetched) {
        asks.add({first_place + at, claim.state == Claim::kUnmatched});
      } else if (doubt == Doubt::kOverclaimed) {
        // To fetch both claimants of a single key costs fewer bytes than a round for the false one.
        if (((overclaimed_[claim.index / 64] >> (claim.index % 64)) & 1) != 0)
          asks.add({first_place + at, keys_[claim.index].count == 1});
      } else if (doubt == Doubt::kLocated) {
        if (at + kAhead < claims_.all.size()) prefetch_key(claims_.all[at + kAhead].index);
        if (claim.holds() && slice.unexplained.points_to(fingerprint_at(claim.index)))
          asks.add({first_place + at, true});
      } else if (doubt == Doubt::kAll ? claim.holds()
                                      : doubt == Doubt::kMatched && claim.state == Claim::kMatched) {
        asks.add({first_place + at, doubt == Doubt::kAll});
      }
    }
  }
  return asks.finish();
}

void BaseMatcher::take_words(Slice& slice, PacketReader& reply) {
  SpillBuffer changed(scratch_);
  AskReader asks(slice.asks);
  std::optional<Ask> next = asks.next();
  std::vector<Ask> asked;
  std::vector<Ask> worded;
  uint64_t first_place = 0;
  for (SpillBuffer::Reader reader(slice.claims); claims_.read(reader); claims_.write(changed)) {
    std::vector<Claim>& all = claims_.all;
    for (asked.clear(); next && next->place < first_place + all.size(); next = asks.next()) {
      asked.push_back({next->place - first_place, next->key});
      prefetch_key(all[asked.back().place].index);
    }
    std::erase_if(worded = asked, std::mem_fn(&Ask::key));
    for (const Ask& ask : worded) table_->prefetch(fingerprint_at(all[ask.place].index));
    for (const Ask& ask : worded)
      table_->for_each(fingerprint_at(all[ask.place].index), [&](uint32_t index) { prefetch_key(index); });
    for (const auto [at, key] : asked) {
      const uint64_t count = claims_.count_at(at);
      if (all[at].holds()) stake(all[at], -count, slice);
      if (!key) reply.expect_next();
      all[at] = key ? Claim{.state = Claim::kFetched} : find(fingerprint_at(all[at].index), reply.number());
      if (all[at].holds()) stake(all[at], count, slice);
    }
    first_place += all.size();
  }
  changed.seal();
  slice.claims = std::move(changed);
}

void BaseMatcher::take_fetched(Slice& slice, const SpillBuffer& keys) {
  for (KeyRecordCursor key(keys); key.next();) {
    const Hash128 hash = hasher_(key.entry().key);
    slice.unexplained.add(hash, fingerprint_of(hash, modulus_), -static_cast<int64_t>(key.entry().count));
  }
}

void BaseMatcher::match(SliceChannel& channel, std::vector<size_t> positions, const Packing& packing,
                        std::string_view from, std::deque<OwnerSlice>& fetched) {
  const auto take_keys = [&](PacketReader&& keys) -> const SpillBuffer& {
    fetched.emplace_back(scratch_).take_whole(std::move(keys), from);
    return fetched.back().keys();
  };
  while (slices_.size() < positions.size()) slices_.emplace_back(scratch_);
  run_step(
      channel, scratch_,
      {.step = pb::SliceRequest::FINGERPRINTS,
       .positions = positions,
       .take = [&](size_t at, const SpillBuffer& reply) { take_fingerprints(slices_[at], reply); },
       .take_whole = [&](size_t, const SpillBuffer& reply) { take_keys({reply, packing.model.get()}); }});

  const auto is_explained = [&](size_t at) { return slices_[at].unexplained.sum == 0; };
  for (bool first = true; std::erase_if(positions, is_explained), !positions.empty(); first = false) {
    SliceStep more{.step = pb::SliceRequest::MORE};
    // Most wrong matches show at once: a new key takes an old one's fingerprint, so that one is claimed too
    // often. The rest show in the digest. If it cannot locate them, all of that slice's matches are in doubt.
    for (const size_t at : positions) {
      const auto asks = [&](Doubt doubt) { return write_asks(slices_[at], doubt); };
      if (first ? asks(Doubt::kOverclaimed)
                : asks(Doubt::kNone) || asks(Doubt::kLocated) || asks(Doubt::kMatched) || asks(Doubt::kAll)) {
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

void BaseMatcher::write_changes(uint64_t first_index, SpillBuffer& changes) const {
  for (size_t at = 0; at < keys_.size(); ++at) {
    const BaseKey& key = keys_[at];
    if (key.claims != key.count || key.count == UINT8_MAX) changes.add_numbers(first_index + at, key.claims);
  }
}

}  // namespace prefixsort
