// A loser tree with offset-value codes (Conner, 1977), like strings/loser_tree.h, but made for hundreds of
// inputs:
//
// - A code holds a *column* of four bytes, so a key is read about once on its way up, not at every third
// level.
// - One tree of 800 inputs comes back to each after its bytes have left the cache. So groups of 32 have a
// tree
//   each, which merges a batch of keys at a time for the tree above.

#include "exchange/owner/spill_merge.h"

#include <bit>
#include <span>

#include "base/byte_buffer.h"
#include "base/cpu.h"
#include "exchange/owner/segment_writer.h"
#include "exchange/packets.h"
#include "text/field_list.h"

namespace prefixsort {
namespace {

constexpr size_t kGroupInputs = 32;
constexpr size_t kMostUngroupedInputs = 100;
constexpr size_t kBatchBytes = 64 << 10;

constexpr size_t kColumnBytes = 4;
constexpr unsigned kInputBits = 13;
constexpr size_t kMostInputs = size_t{1} << kInputBits;
constexpr unsigned kColumnShift = kInputBits + 32;
static_assert((kMaxKeyBytes / kColumnBytes) + 1 < uint64_t{1} << (64 - kColumnShift));
constexpr uint64_t kExhausted = 0;

// Up to a column of bytes, the first highest, and then zeros.
uint32_t column_at(const char* padded, size_t bytes) {
  uint32_t column = 0;
  std::memcpy(&column, padded, kColumnBytes);
  return __builtin_bswap32(column) & ~(uint64_t{UINT32_MAX} >> (8 * std::min(bytes, kColumnBytes)));
}

// A *player* is a key as seen from a smaller one, which is the key that beat it or the last output:
//   1 + the column in which they part:19 | that column of the key, inverted:32 | inverted input:13
// Of two players seen from the same key, the larger number wins.
uint64_t player_of(size_t input, size_t lcp, uint32_t column) {
  return ((lcp / kColumnBytes) + 1) << kColumnShift | uint64_t{~column} << kInputBits |
         (kMostInputs - 1 - input);
}
size_t input_of(uint64_t player) { return ~player % kMostInputs; }
size_t column_start_of(uint64_t player) { return ((player >> kColumnShift) - 1) * kColumnBytes; }
uint32_t column_of(uint64_t player) { return ~player >> kInputBits; }

// The records that a merge has written have their key's position after the suffix.
constexpr uint32_t kPositionFollows = UINT32_MAX;

struct Input {
  const SpillBuffer* keys = nullptr;
  uint32_t position = kPositionFollows;
  SpillMerge::Blocks* blocks = nullptr;

  size_t oversized_bytes() const { return blocks != nullptr ? 0 : keys->oversized_bytes(); }
};

// As many of the first inputs as fit, but two at least.
size_t fan_in(std::span<const Input> inputs, uint64_t budget_bytes) {
  uint64_t bytes = 0;
  for (size_t count = 0; count < inputs.size(); ++count) {
    bytes += inputs[count].oversized_bytes();
    if ((bytes > budget_bytes && count >= 2) || count == kMostInputs) return count;
  }
  return inputs.size();
}

}  // namespace

class SpillMerge::Tree {
 public:
  explicit Tree(std::span<const Input> inputs, bool hands_on_fields = false) {
    // Each group would hold two more copies of a long key.
    const bool in_groups =
        inputs.size() > kMostUngroupedInputs &&
        std::ranges::none_of(inputs, [](Input input) { return input.oversized_bytes() > 0; });
    for (size_t at = 0; at < inputs.size(); at += in_groups ? kGroupInputs : 1) {
      if (in_groups) {
        groups_.push_back(
            std::make_unique<Group>(Tree(inputs.subspan(at, std::min(kGroupInputs, inputs.size() - at)))));
      } else if (inputs[at].blocks != nullptr) {
        packed_.emplace_back(new Packed{{*inputs[at].keys, nullptr}, *inputs[at].blocks});
      } else {
        readers_.emplace_back(*inputs[at].keys);
      }
      positions_.push_back(inputs[at].position);
    }
    trailer_bytes_ =
        in_groups || (!inputs.empty() && inputs[0].position == kPositionFollows) ? sizeof(uint32_t) : 0;
    hands_on_fields_ = hands_on_fields && !in_groups;
    fronts_.resize(positions_.size());
    losers_.resize(std::bit_ceil(positions_.size()));
    winner_ = build(1);
  }

  // The entry lasts until the next call.
  [[gnu::always_inline]] static bool take(Tree& self, Entry& entry, uint32_t& position) {
    if (self.winner_ == kExhausted) return false;
    const size_t lcp = self.next_lcp();
    const uint64_t count = self.pop(lcp, position);
    entry = {self.key_.view().from(lcp), static_cast<uint32_t>(lcp), count};
    return true;
  }

  [[gnu::always_inline]] static void write_segment(Tree& self, SegmentWriter& out) {
    size_t key_lcp = 0;
    uint64_t count = 0;
    bool is_first = true;
    text::FieldList& known_fields = out.known_fields();
    self.hands_on_fields_ &=
        !self.packed_.empty() && self.packed_[0]->blocks.keys.model().id() == out.model().id();
    for (size_t lcp = 0; self.winner_ != kExhausted;) {
      uint32_t position = 0;
      text::FieldList::Line line;
      if (const size_t input = input_of(self.winner_); self.hands_on_fields_) {
        const Front& front = self.fronts_[input];
        line = self.packed_[input]->fields.take_line(front.size - front.lcp + 1, front.size - key_lcp + 1);
      }
      count += self.pop(lcp, position);
      out.add_source(position, is_first);
      const Padded key = self.key_.view();
      if (self.winner_ != kExhausted) [[likely]] {
        lcp = self.next_lcp();
        const Padded next = self.fronts_[input_of(self.winner_)].from(lcp);
        is_first = lcp < key.size() || !next.empty();
        if (!is_first) continue;
        if (byte_or_end(next, 0) <= byte_or_end(key, lcp)) fail_on_order();
      }
      out.add_key(key, std::exchange(key_lcp, lcp), std::exchange(count, 0));
      known_fields.add(line);
    }
  }

  // Writes records with their positions, until they have `bytes` or there are no more.
  template <typename Buffer>
  [[gnu::always_inline]] static void write(Tree& self, Buffer& out, uint64_t bytes) {
    Entry entry;
    uint32_t position = 0;
    for (uint64_t written = 0; written < bytes && take(self, entry, position);
         written += entry.key.size() + 8) {
      char* const suffix =
          KeyRecord::write_blank(entry.lcp, entry.count, entry.key.size() + sizeof position, out);
      copy_text(Padded(entry.key), suffix);
      std::memcpy(suffix + entry.key.size(), &position, sizeof position);
    }
  }

 private:
  struct Group;
  struct Packed {
    PacketReader packets;
    Blocks& blocks;
    ByteBuffer records{0};  // of one block
    text::FieldList fields;
  };
  // An input's current record, in half a cache line.
  struct alignas(32) Front {
    const char* suffix = nullptr;
    const char* chunk_end = nullptr;
    uint64_t count = 0;
    uint32_t lcp = 0;
    uint32_t size = 0;  // of the whole key

    Padded from(size_t start) const { return Padded({suffix + (start - lcp), size - start}); }
  };

  std::string_view next_chunk(size_t input);

  // A block's first key may be stored with less than its LCP.
  [[gnu::always_inline]] static std::string_view unpack_block(Packed& input, Padded last_key,
                                                              text::FieldList* spare) {
    const std::optional<std::string_view> block = input.packets.next_block();
    if (!block) return {};
    BlockIterator& keys = input.blocks.keys;
    if (spare != nullptr) std::swap(input.fields, *spare);  // the last key's are still needed
    input.fields.clear();
    keys.load(*block, input.records.empty() ? input.blocks.lower_bound : last_key,
              spare != nullptr ? &input.fields : nullptr);
    input.records.clear();
    const auto add = [&](const Entry& entry) __attribute__((always_inline)) {
      copy_text(Padded(entry.key),
                KeyRecord::write_blank(entry.lcp, entry.count, entry.key.size(), input.records));
    };
    const uint32_t lcp = common_prefix(last_key, Padded(keys.entry().key));
    input.fields.skip_bytes(int64_t{lcp} - keys.stored_entry(0).lcp);
    add({keys.entry().key.substr(lcp), lcp, keys.entry().count});
    for (size_t number = 1; number < keys.entries(); ++number) add(keys.stored_entry(number));
    return input.records.view();
  }

  // Of the winner, with the last output.
  [[gnu::always_inline]] size_t next_lcp() const {
    const Front& front = fronts_[input_of(winner_)];
    const Padded last = key_.view();
    const size_t start = column_start_of(winner_);
    if (std::max<size_t>(start, front.lcp) > last.size())
      fail(Fault::kCorrupt, "a slice's keys are out of order");
    const uint32_t change = column_of(winner_) ^ column_at(last.data() + start, kColumnBytes);
    return std::max<size_t>(
        front.lcp, std::min({start + (std::countl_zero(change) / 8), last.size(), size_t{front.size}}));
  }

  // Makes the winner the last output, and returns its count.
  [[gnu::always_inline]] uint64_t pop(size_t lcp, uint32_t& position) {
    const size_t input = input_of(winner_);
    key_.advance(lcp, fronts_[input].from(lcp));
    const uint64_t count = fronts_[input].count;
    position = positions_[input];
    uint64_t player = advance(input);
    uint64_t* const losers = losers_.data();
    for (size_t node = (losers_.size() + input) / 2; node > 0; node /= 2) player = play(player, losers[node]);
    winner_ = player;
    return count;
  }

  // The input's last record is the last output.
  [[gnu::always_inline]] uint64_t advance(size_t input) {
    Front& front = fronts_[input];
    const size_t taken_bytes = front.size - front.lcp + trailer_bytes_;
    ByteReader fields;
    if (static_cast<size_t>(front.chunk_end - front.suffix) > taken_bytes) [[likely]] {
      fields = ByteReader({front.suffix + taken_bytes, front.chunk_end});
    } else {
      fields = ByteReader(next_chunk(input));
      if (fields.done()) return kExhausted;
      front.chunk_end = fields.rest().data() + fields.rest().size();
    }
    KeyRecord record = KeyRecord::read(fields);
    record.suffix.remove_suffix(trailer_bytes_);
    record.check_after(front.size);
    fetch_ahead(fields.rest().data(), record.suffix.size());
    front = {record.suffix.data(), front.chunk_end, record.count, static_cast<uint32_t>(record.lcp),
             static_cast<uint32_t>(record.lcp + record.suffix.size())};
    if (trailer_bytes_ > 0) std::memcpy(&positions_[input], front.from(front.size).data(), sizeof(uint32_t));
    const size_t shared = record.lcp % kColumnBytes;
    return player_of(input, record.lcp,
                     column_at(key_.view().data() + (record.lcp - shared), shared) |
                         column_at(front.suffix, record.suffix.size()) >> (8 * shared));
  }

  // Returns the winner and leaves the loser in `stored`.
  [[gnu::always_inline]] uint64_t play(uint64_t player, uint64_t& stored) const {
    const uint64_t first = std::max(player, stored);
    const uint64_t second = std::min(player, stored);
    // No key is read, and the loser looks the same from the winner.
    stored = second;
    if ((first ^ second) >= kMostInputs || first == kExhausted) [[likely]]
      return first;
    const Front& one = fronts_[input_of(first)];
    const Front& other = fronts_[input_of(second)];
    const size_t start = column_start_of(first) + kColumnBytes;
    if (std::min(one.size, other.size) < start) [[unlikely]] {  // the shorter is a prefix of the longer
      stored = one.size <= other.size ? second : first;
      return first ^ second ^ stored;
    }
    const size_t lcp = start + common_prefix(one.from(start), other.from(start));
    const auto recoded = [lcp](uint64_t old, const Front& front) __attribute__((always_inline)) {
      const Padded rest = front.from(lcp / kColumnBytes * kColumnBytes);
      return player_of(input_of(old), lcp, column_at(rest.data(), rest.size()));
    };
    const uint64_t one_code = recoded(first, one);
    const uint64_t other_code = recoded(second, other);
    const bool first_wins =
        (one_code ^ other_code) < kMostInputs ? one.size <= other.size : one_code > other_code;
    stored = __builtin_unpredictable(first_wins) ? other_code : one_code;
    return __builtin_unpredictable(first_wins) ? first : second;
  }

  uint64_t build(size_t node) {
    if (node >= losers_.size())
      return node - losers_.size() < fronts_.size() ? advance(node - losers_.size()) : kExhausted;
    const uint64_t left = build(2 * node);
    losers_[node] = build((2 * node) + 1);
    return play(left, losers_[node]);
  }

  std::vector<SpillBuffer::Reader> readers_;
  std::vector<std::unique_ptr<Packed>> packed_;  // in their place
  std::vector<std::unique_ptr<Group>> groups_;   // likewise
  bool hands_on_fields_ = false;
  text::FieldList spare_fields_;
  size_t trailer_bytes_ = 0;
  std::vector<Front> fronts_;
  std::vector<uint32_t> positions_;  // of those
  std::vector<uint64_t> losers_;     // node 1 is the root; input i is the leaf at size + i, a power of two
  uint64_t winner_ = kExhausted;
  KeyBuffer key_;  // the last output
};

struct SpillMerge::Tree::Group {
  Tree tree;
  ByteBuffer batch{kBatchBytes + 1024};
};

// Whole records, or nothing at the input's end.
std::string_view SpillMerge::Tree::next_chunk(size_t input) {
  if (!packed_.empty())
    return run_fastest<unpack_block>(*packed_[input], key_.view(),
                                     hands_on_fields_ ? &spare_fields_ : nullptr);
  if (groups_.empty())
    return readers_[input].more() ? std::exchange(readers_[input].fields(), {}).rest() : "";
  Group& group = *groups_[input];
  for (const Front& front : group.tree.fronts_) {
    for (size_t ahead = 0; ahead < 384 && front.suffix != nullptr; ahead += 64)
      __builtin_prefetch(front.suffix + ahead);
  }
  group.batch.clear();
  run_fastest<write<ByteBuffer>>(group.tree, group.batch, kBatchBytes);
  return group.batch.view();
}

SpillMerge::SpillMerge(const std::vector<const SpillBuffer*>& buffers, Scratch& scratch, Blocks* blocks) {
  std::vector<Input> inputs;
  for (uint32_t position = 0; position < buffers.size(); ++position) {
    if (!buffers[position]->empty()) inputs.push_back({buffers[position], position, blocks});
  }
  const uint64_t budget_bytes = scratch.budget().merge_bytes;
  for (; fan_in(inputs, budget_bytes) < inputs.size(); ++earlier_passes_) {
    std::deque<SpillBuffer> merged;
    for (std::span<const Input> rest = inputs; !rest.empty(); merged.back().seal()) {
      const size_t count = fan_in(rest, budget_bytes);
      Tree tree(rest.first(count));
      Tree::write(tree, merged.emplace_back(scratch), UINT64_MAX);
      rest = rest.subspan(count);
    }
    merged_ = std::move(merged);
    inputs.clear();
    for (const SpillBuffer& keys : merged_) inputs.push_back({&keys});
  }
  constexpr uint64_t kInputBytes = 384 << 10;  // a block's records and fields, at most
  tree_ = std::make_unique<Tree>(
      inputs, blocks != nullptr && earlier_passes_ == 0 && inputs.size() * kInputBytes <= budget_bytes);
}

SpillMerge::~SpillMerge() = default;

void SpillMerge::write_to(SegmentWriter& out) { run_fastest<Tree::write_segment>(*tree_, out); }

bool SpillMerge::next() { return run_fastest<Tree::take>(*tree_, entry_, position_); }

}  // namespace prefixsort
