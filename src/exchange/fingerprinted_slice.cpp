#include "exchange/fingerprinted_slice.h"

#include "exchange/key_record.h"
#include "exchange/rice.h"
#include "format/fixed_record.h"
#include "strings/pair_merge.h"

namespace prefixsort {
namespace {

struct Place {
  uint64_t index;
  uint64_t more;
};

}  // namespace

bool FingerprintedSlice::open(SliceCursor keys, const Terms& terms, SpillBuffer& reply) {
  KeyHasher hasher(terms.secret);
  std::vector<uint64_t> counts;
  while (keys.next()) {
    if (counts.size() == terms.most_keys) return false;
    const Entry& entry = keys.entry();
    KeyRecord{entry.lcp, entry.count, entry.key.substr(entry.lcp)}.write(keys_);
    hasher.add(entry.key);
    counts.push_back(entry.count);
  }
  const std::vector<Hash128> hashes = hasher.take();
  const Hash128 digest = sum_of(hashes, counts);
  keys_.seal();
  sent_bytes_.resize(hashes.size());

  // The digest shares the first packet with fingerprints, which saves a call.
  std::string packet = to_bytes(digest);
  std::vector<uint64_t> fingerprints;
  fingerprints.reserve(std::min(hashes.size(), kPlacesPerPacket));
  std::vector<uint64_t> repeated;
  std::string repeats;
  const auto flush = [&] {
    append_rice(fingerprints, packet);
    fingerprints.clear();
    append_rice(std::exchange(repeated, {}), packet);
    reply.add_text(std::exchange(packet, {}) + std::exchange(repeats, {}));
  };
  const HashOrder order(hashes);
  for (const uint32_t index : order.indexes) {
    if (fingerprints.size() == kPlacesPerPacket) flush();
    if (counts[index] > 1) {
      repeated.push_back(fingerprints.size());
      append_varint(repeats, counts[index]);
    }
    fingerprints.push_back(fingerprint_of(hashes[index], terms.modulus));
    places_.add_bytes(bytes_of(Place{index, more_of(hashes[index], 0, kMoreHashBytes)}));
  }
  flush();
  places_.seal();
  return true;
}

void FingerprintedSlice::answer(const SpillBuffer& asks, SpillBuffer& reply,
                                const std::function<void(const Entry&)>& take_key) {
  std::vector<uint64_t> asked;
  std::vector<bool> wanted;
  SpillBuffer::Reader places(places_);
  uint64_t next_place = 0;
  for (SpillBuffer::Reader packets(asks); packets.more();) {
    ByteReader packet(packets.fields().sized());
    const uint64_t hash_bytes = packet.varint();
    read_rice(packet, asked);
    if (hash_bytes == 0) wanted.resize(sent_bytes_.size());
    std::string bytes;
    for (const uint64_t number : asked) {
      if (number < next_place || number >= sent_bytes_.size() ||
          sent_bytes_[number] + hash_bytes > kMoreHashBytes)
        fail(Fault::kCorrupt, "an owner asked for a key or a hash that the slice does not have");
      Place place{};
      for (; next_place <= number && places.more(); ++next_place) place = take_record<Place>(places.fields());
      if (hash_bytes == 0) wanted[place.index] = true;
      bytes += bytes_of(place.more).substr(sent_bytes_[number], hash_bytes);
      sent_bytes_[number] += hash_bytes;
    }
    if (!bytes.empty()) reply.add_text(bytes);
  }
  KeyRecordCursor keys(keys_);
  SkippingLcp lcp;
  for (size_t index = 0; index < wanted.size() && keys.next(); ++index) {
    lcp.pass(keys.entry().lcp);
    if (wanted[index]) take_key({keys.entry().key, lcp.take(), keys.entry().count});
  }
}

}  // namespace prefixsort
