#include "exchange/origin/fingerprinted_slice.h"

#include <deque>

#include "exchange/rice.h"
#include "format/fixed_record.h"

namespace prefixsort {
namespace {

using RunKey = FingerprintedSlice::RunKey;

// Enough for blocks of 512 KiB. That leaves 32 bits of a place for the blocks.
constexpr uint64_t kNumbersPerBlock = 1 << 18;

// Calls `visit(entry, number)` on the run's keys within the bounds, until it returns false. Numbers count
// from the run's start.
template <typename Visit>
bool visit_keys(BlockReader& run, const Bounds& bounds, BlockDecoder& keys, std::string& stored,
                Visit visit) {
  std::optional<KeyBound> from(bounds.from);
  std::optional<KeyBound> to(bounds.to);
  for (uint64_t block = run.span().begin; block < run.span().end; ++block) {
    keys.load(run.view(block, stored));
    if (block == run.span().begin) keys.make_first();
    uint64_t number = block * kNumbersPerBlock;
    for (bool more = true; more; more = keys.next(), ++number) {
      if (to && to->is_reached_by(keys.entry())) return true;
      if (from && !from->is_reached_by(keys.entry())) continue;
      from.reset();
      if (!visit(keys.entry(), number)) return false;
    }
    invariant(number <= (block + 1) * kNumbersPerBlock, "a run has small blocks");
  }
  return true;
}

// A cursor over chosen keys of one run. It reads only the blocks that have one, and those only that far.
class ChosenKeys {
 public:
  ChosenKeys(std::string& stored, Scratch& scratch) : stored_(stored), chosen_(scratch) {}

  // In ascending order.
  void choose(uint64_t number, uint64_t count) {
    if (chosen_.empty()) span_.begin = number / kNumbersPerBlock;
    span_.end = (number / kNumbersPerBlock) + 1;
    chosen_.add_numbers(number, count);
  }
  BlockSpan span() const { return span_; }
  // Ends the choosing. The reader of the span must outlive the cursor.
  void read_from(BlockReader& blocks) {
    chosen_.seal();
    blocks_ = &blocks;
  }

  bool next() {
    if (!reader_.more()) return false;
    const uint64_t wanted = reader_.fields().varint();
    uint64_t number = number_.value_or(UINT64_MAX);
    uint32_t lcp = UINT32_MAX;
    if (number / kNumbersPerBlock != wanted / kNumbersPerBlock) {
      keys_.load(blocks_->view(wanted / kNumbersPerBlock, stored_));
      number = wanted - (wanted % kNumbersPerBlock);
      lcp = keys_.entry().lcp;
    }
    for (; number < wanted && keys_.next(); ++number) lcp = std::min(lcp, keys_.entry().lcp);
    if (number != wanted) fail(Fault::kCorrupt, "a run has changed since it was first read");
    number_ = number;
    entry_ = {keys_.entry().key, lcp, reader_.fields().varint()};
    return true;
  }
  const Entry& entry() const { return entry_; }

 private:
  BlockSpan span_{0, 0};
  BlockReader* blocks_ = nullptr;
  std::string& stored_;
  SpillBuffer chosen_;
  SpillBuffer::Reader reader_{chosen_};
  std::optional<uint64_t> number_;
  BlockDecoder keys_;
  Entry entry_;
};

}  // namespace

// A slice too large to order in memory goes in several ascending lists. Each doubling of their number costs a
// bit a key.
bool FingerprintedSlice::open(const Keys& keys, const Terms& terms, SpillBuffer& reply) {
  constexpr uint64_t kBytesPerKey = sizeof(Hash128) + sizeof(RunKey) + (2 * sizeof(uint64_t));
  const uint64_t list_keys =
      std::clamp<uint64_t>(scratch_.budget().merge_bytes / kBytesPerKey, 64, kMostHashes);
  if (std::ranges::any_of(keys.runs, &KeyFile::is_indexed)) return false;  // a first night's
  runs_ = keys.runs;
  KeyHasher hasher(terms.secret);
  std::vector<RunKey> listed;
  std::vector<Hash128> hashes;
  uint64_t first_number = 0;
  const auto add = [&](const Entry& entry, uint64_t number) {
    hashes.push_back(hasher(entry.key));
    RunKey& key = listed.emplace_back();
    key.number = first_number + number;
    key.count = entry.count;
    if (listed.size() < list_keys) return true;
    add_packets(hashes, listed, terms.modulus, reply);
    listed.clear();
    hashes.clear();
    return place_count_ <= terms.most_keys;
  };
  BlockDecoder decoder;
  for (std::string stored; BlockReader & run : blocks_within(keys.runs, keys.bounds)) {
    if (!visit_keys(run, keys.bounds, decoder, stored, add)) return false;
    first_number += run.file().blocks() * kNumbersPerBlock;
  }
  add_packets(hashes, listed, terms.modulus, reply);
  places_.seal();
  repeats_.seal();
  return place_count_ <= terms.most_keys;
}

// A key that several runs have takes one place, and is read from the first.
void FingerprintedSlice::add_packets(std::span<const Hash128> hashes, std::span<const RunKey> keys,
                                     uint64_t modulus, SpillBuffer& reply) {
  const std::vector<uint64_t> order = order_by_fingerprint(hashes);
  std::vector<uint64_t> fingerprints(std::min(order.size(), kPlacesPerPacket));
  std::vector<uint64_t> places(fingerprints.size());
  for (size_t at = 0; at < order.size();) {
    Digest digest;
    std::vector<uint64_t> repeated;
    std::string counts;
    size_t size = 0;
    for (; at < order.size() && size < kPlacesPerPacket; ++size) {
      const size_t ahead = order[std::min(at + 16, order.size() - 1)] % kMostHashes;
      __builtin_prefetch(&hashes[ahead]);
      __builtin_prefetch(&keys[ahead]);
      const Hash128 hash = hashes[order[at] % kMostHashes];
      auto [number, count] = keys[order[at] % kMostHashes];
      for (++at; at < order.size() && hashes[order[at] % kMostHashes] == hash; ++at)
        count += keys[order[at] % kMostHashes].count;
      fingerprints[size] = fingerprint_of(hash, modulus);
      digest.add(hash, fingerprints[size], static_cast<int64_t>(count));
      places[size] = (number << kHashWordBits) + word_of(hash);
      if (count == 1) continue;
      repeated.push_back(size);
      append_varint(counts, count);
      repeats_.add_numbers(place_count_ + size, count);
    }
    std::string packet = to_bytes(digest.sum);
    packet.append(reinterpret_cast<const char*>(&digest.locator), sizeof digest.locator);
    append_rice(std::span(fingerprints).first(size), packet);
    append_rice(repeated, packet);
    reply.add_text(packet + counts);
    places_.add_text({reinterpret_cast<const char*>(places.data()), size * sizeof(uint64_t)});
    place_count_ += size;
  }
  list_ends_.push_back(place_count_);
}

void FingerprintedSlice::answer(const SpillBuffer& asks, const std::function<void(uint64_t)>& take_word,
                                const std::function<void(const Entry&)>& take_key) const {
  std::string stored;
  std::deque<ChosenKeys> runs;
  while (runs.size() < runs_.size()) runs.emplace_back(stored, scratch_);
  // Each list's keys have higher numbers than the last one's.
  std::vector<RunKey> chosen;
  const auto end_list = [&] {
    std::ranges::sort(chosen, {}, &RunKey::number);
    size_t run = 0;
    uint64_t first_number = 0;
    for (const RunKey& key : chosen) {
      for (; key.number >= first_number + (runs_[run]->blocks() * kNumbersPerBlock); ++run)
        first_number += runs_[run]->blocks() * kNumbersPerBlock;
      runs[run].choose(key.number - first_number, key.count);
    }
    chosen.clear();
  };
  auto list_end = list_ends_.begin();
  SpillBuffer::Reader arrays(places_);
  SpillBuffer::Reader repeats(repeats_);
  ByteReader places;
  uint64_t next_place = 0;
  uint64_t repeat_end = 0;  // one more than the place of the last repeat that was read
  uint64_t repeat_count = 0;
  for (AskReader reader(asks); const std::optional<Ask> ask = reader.next(); ++next_place) {
    if (ask->place < next_place || ask->place >= place_count_)
      fail(Fault::kCorrupt, "an owner asked for a key or a hash that the slice does not have");
    while (ask->place >= next_place + (places.rest().size() / sizeof(uint64_t)) && arrays.more()) {
      next_place += places.rest().size() / sizeof(uint64_t);
      places = ByteReader(arrays.fields().sized());
    }
    places.bytes((ask->place - std::exchange(next_place, ask->place)) * sizeof(uint64_t));
    const auto place = take_record<uint64_t>(places);
    if (!ask->key) {
      take_word(word_of(place));
      continue;
    }
    while (repeat_end <= ask->place && repeats.more()) {
      repeat_end = repeats.fields().varint() + 1;
      repeat_count = repeats.fields().varint();
    }
    for (; ask->place >= *list_end; ++list_end) end_list();
    chosen.push_back({place >> kHashWordBits, repeat_end == ask->place + 1 ? repeat_count : 1});
  }
  end_list();
  std::vector<BlockReader> readers;
  readers.reserve(runs.size());
  for (size_t run = 0; run < runs.size(); ++run)
    runs[run].read_from(readers.emplace_back(*runs_[run], runs[run].span()));
  BlockReader::start_all(readers);
  for (MergedCursor<ChosenKeys> keys(pointers_to(runs)); keys.next();) take_key(keys.entry());
}

}  // namespace prefixsort
