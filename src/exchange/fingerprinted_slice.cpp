#include "exchange/fingerprinted_slice.h"

#include "exchange/key_record.h"
#include "exchange/rice.h"
#include "format/fixed_record.h"
#include "strings/pair_merge.h"

namespace prefixsort {
namespace {

struct Hashed {
  Hash128 hash;
  uint64_t count;
  uint64_t index;
};

struct Place {
  uint64_t index;
  uint64_t more;
};

}  // namespace

bool FingerprintedSlice::open(SliceCursor keys, const Terms& terms, SpillBuffer& reply) {
  KeyHasher hasher(terms.secret);
  SpillBuffer hashed(scratch_);
  std::vector<uint64_t> counts;
  Hash128 digest = 0;
  uint64_t key_count = 0;
  for (bool more = keys.next(); more;) {
    for (counts.clear(); more && counts.size() < KeyHasher::kBatchKeys; more = keys.next()) {
      const Entry& entry = keys.entry();
      KeyRecord{entry.lcp, entry.count, entry.key.substr(entry.lcp)}.write(keys_);
      hasher.add(entry.key);
      counts.push_back(entry.count);
    }
    const std::vector<Hash128> hashes = hasher.take();
    digest += sum_of(hashes, counts);
    for (size_t at = 0; at < hashes.size(); ++at)
      hashed.add_bytes(bytes_of(Hashed{hashes[at], counts[at], key_count++}));
    if (key_count > terms.most_keys) return false;
  }
  keys_.seal();
  hashed.seal();
  sent_words_.resize(key_count);

  // The digest shares the first packet with fingerprints, which saves a call.
  std::string packet = to_bytes(digest);
  std::vector<uint64_t> fingerprints;
  fingerprints.reserve(std::min<uint64_t>(key_count, kPlacesPerPacket));
  std::vector<uint64_t> repeated;
  std::string repeats;
  const auto flush = [&] {
    append_rice(fingerprints, packet);
    fingerprints.clear();
    append_rice(std::exchange(repeated, {}), packet);
    reply.add_text(std::exchange(packet, {}) + std::exchange(repeats, {}));
  };
  // A slice too large to order in memory is taken in bands of its hashes.
  constexpr uint64_t kBytesPerKey = 64;
  const uint64_t bands =
      1 + (key_count * kBytesPerKey / std::max(kBytesPerKey, scratch_.budget().merge_bytes));
  std::vector<Hashed> taken;
  std::vector<Hash128> within_band;
  const uint64_t band_keys = (key_count / bands) + (bands > 1 ? key_count / bands / 8 : 0);
  taken.reserve(band_keys);
  within_band.reserve(band_keys);
  for (uint64_t band = 0; band < bands; ++band, taken.clear(), within_band.clear()) {
    for (SpillBuffer::Reader records(hashed); records.more();) {
      const auto key = take_record<Hashed>(records.fields());
      if (fingerprint_of(key.hash, bands) != band) continue;
      taken.push_back(key);
      within_band.push_back(key.hash * bands);
    }
    for (const uint32_t at : order_by_fingerprint(within_band)) {
      const Hashed& key = taken[at];
      if (fingerprints.size() == kPlacesPerPacket) flush();
      if (key.count > 1) {
        repeated.push_back(fingerprints.size());
        append_varint(repeats, key.count);
      }
      fingerprints.push_back(fingerprint_of(key.hash, terms.modulus));
      places_.add_bytes(bytes_of(Place{key.index, more_of(key.hash, kHashWords * kHashWordBits)}));
    }
  }
  flush();
  places_.seal();
  return true;
}

void FingerprintedSlice::answer(const SpillBuffer& asks, const std::function<void(uint64_t)>& take_word,
                                const std::function<void(const Entry&)>& take_key) {
  std::vector<bool> wanted;
  SpillBuffer::Reader places(places_);
  uint64_t next_place = 0;
  for (AskReader reader(asks); const std::optional<Ask> ask = reader.next();) {
    if (ask->place < next_place || ask->place >= sent_words_.size() ||
        (!ask->key && sent_words_[ask->place] == kHashWords))
      fail(Fault::kCorrupt, "an owner asked for a key or a hash that the slice does not have");
    Place place{};
    for (; next_place <= ask->place && places.more(); ++next_place)
      place = take_record<Place>(places.fields());
    if (ask->key) {
      wanted.resize(sent_words_.size());
      wanted[place.index] = true;
    } else {
      take_word((place.more >> (kHashWordBits * sent_words_[ask->place]++)) % (1 << kHashWordBits));
    }
  }
  KeyRecordCursor keys(keys_);
  SkippingLcp lcp;
  for (size_t index = 0; index < wanted.size() && keys.next(); ++index) {
    lcp.pass(keys.entry().lcp);
    if (wanted[index]) take_key({keys.entry().key, lcp.take(), keys.entry().count});
  }
}

}  // namespace prefixsort
