#include "exchange/spill_merge.h"

#include <bit>

#include "strings/lcp.h"

namespace prefixsort {
namespace {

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

uint64_t player_of(size_t input, size_t lcp, uint32_t column) {
  return ((lcp / kColumnBytes) + 1) << kColumnShift | uint64_t{~column} << kInputBits | (kMostInputs - 1 - input);
}
size_t input_of(uint64_t player) { return ~player % kMostInputs; }
size_t column_start_of(uint64_t player) { return ((player >> kColumnShift) - 1) * kColumnBytes; }
uint32_t column_of(uint64_t player) { return ~player >> kInputBits; }

}  // namespace

SpillMerge::SpillMerge(const std::vector<const SpillBuffer*>& buffers, Scratch& scratch) {
  std::vector<Input> inputs;
  for (size_t position = 0; position < buffers.size(); ++position) {
    if (!buffers[position]->empty()) inputs.push_back({buffers[position], nullptr, position});
  }
  for (; fan_in(inputs, scratch.budget().merge_bytes) < inputs.size(); ++earlier_passes_)
    inputs = merge_groups(inputs, scratch);
  open(inputs);
}

// The input's last record is the last output.
[[gnu::always_inline]] inline SpillMerge::Player SpillMerge::advance(size_t input) {
  Front& front = fronts_[input];
  ByteReader fields({front.from(front.size).data(), front.chunk_end});
  if (fields.done()) [[unlikely]] {
    if (!chunks_[input].more()) return kExhausted;
    fields = std::exchange(chunks_[input].fields(), {});
    front.chunk_end = std::to_address(fields.rest().end());
  }
  const KeyRecord record = KeyRecord::read(fields);
  record.check_after(front.size);
  for (size_t ahead = 64; ahead <= 192; ahead += 64) __builtin_prefetch(fields.rest().data() + ahead);
  front.suffix = record.suffix.data();
  front.count = record.count;
  front.lcp = static_cast<uint32_t>(record.lcp);
  front.size = static_cast<uint32_t>(record.lcp + record.suffix.size());
  const size_t shared = record.lcp % kColumnBytes;
  return player_of(input, record.lcp,
                   column_at(key_.view().data() + (record.lcp - shared), shared) |
                       column_at(front.suffix, record.suffix.size()) >> (8 * shared));
}

// Returns the winner and leaves the loser in `stored`.
[[gnu::always_inline]] inline SpillMerge::Player SpillMerge::play(Player player, Player& stored) const {
  const Player rival = stored;
  if ((player ^ rival) < kMostInputs) [[unlikely]]
    return break_tie(player, stored);
  // No key is read, and the loser looks the same from the winner.
  stored = std::min(player, rival);
  return std::max(player, rival);
}

[[gnu::always_inline]] inline SpillMerge::Player SpillMerge::break_tie(Player player, Player& stored) const {
  if (player == kExhausted) return player;
  const Player first = std::max(player, stored);
  const Player second = std::min(player, stored);
  const Front& one = fronts_[input_of(first)];
  const Front& other = fronts_[input_of(second)];
  const size_t start = column_start_of(player) + kColumnBytes;
  if (std::min(one.size, other.size) < start) {  // the shorter is a prefix of the longer
    stored = one.size <= other.size ? second : first;
    return first ^ second ^ stored;
  }
  const size_t lcp = start + common_prefix(one.from(start), other.from(start));
  const auto recoded = [lcp](Player old, const Front& front) {
    const Padded rest = front.from(lcp / kColumnBytes * kColumnBytes);
    return player_of(input_of(old), lcp, column_at(rest.data(), rest.size()));
  };
  const Player one_code = recoded(first, one);
  const Player other_code = recoded(second, other);
  const bool first_wins = (one_code ^ other_code) < kMostInputs ? one.size <= other.size : one_code > other_code;
  stored = __builtin_unpredictable(first_wins) ? other_code : one_code;
  return __builtin_unpredictable(first_wins) ? first : second;
}

SpillMerge::Player SpillMerge::build(size_t node) {
  if (node >= losers_.size())
    return node - losers_.size() < fronts_.size() ? advance(node - losers_.size()) : kExhausted;
  const Player left = build(2 * node);
  losers_[node] = build((2 * node) + 1);
  return play(left, losers_[node]);
}

bool SpillMerge::next() {
  Player winner = winner_;
  if (taken_input_ != SIZE_MAX) [[likely]] {
    winner = advance(taken_input_);
    Player* const losers = losers_.data();
    for (size_t node = (losers_.size() + taken_input_) / 2; node > 0; node /= 2) winner = play(winner, losers[node]);
  }
  if (winner == kExhausted) return false;
  const size_t input = taken_input_ = input_of(winner);
  const Front& front = fronts_[input];
  const size_t start = column_start_of(winner);
  const size_t last_size = key_.view().size();
  if (start > last_size) fail(Fault::kCorrupt, "a slice's keys are out of order");
  const uint32_t change = column_of(winner) ^ column_at(key_.view().data() + start, kColumnBytes);
  const size_t lcp = std::max<size_t>(
      front.lcp, std::min({start + (std::countl_zero(change) / 8), last_size, size_t{front.size}}));
  entry_ = {front.from(lcp), static_cast<uint32_t>(lcp), front.count};
  key_.advance(lcp, front.from(lcp));
  position_ = positions_[input];
  if (!merged_positions_.empty() && merged_positions_[input].more()) [[unlikely]]
    position_ = merged_positions_[input].fields().varint();
  return true;
}

// As many of the first inputs as fit, but two at least.
size_t SpillMerge::fan_in(std::span<const Input> inputs, uint64_t budget_bytes) {
  uint64_t bytes = 0;
  for (size_t count = 0; count < inputs.size(); ++count) {
    bytes += inputs[count].keys->oversized_bytes();
    if ((bytes > budget_bytes && count >= 2) || count == kMostInputs) return count;
  }
  return inputs.size();
}

void SpillMerge::open(std::span<const Input> inputs) {
  chunks_.clear();
  merged_positions_.clear();
  positions_.clear();
  for (const Input& input : inputs) {
    chunks_.emplace_back(*input.keys);
    positions_.push_back(static_cast<uint32_t>(input.position));
    if (input.positions != nullptr) merged_positions_.emplace_back(*input.positions);
  }
  fronts_.assign(inputs.size(), {});
  losers_.assign(std::bit_ceil(inputs.size()), kExhausted);
  key_.advance(0, std::string_view());
  taken_input_ = SIZE_MAX;
  winner_ = build(1);
}

std::vector<SpillMerge::Input> SpillMerge::merge_groups(std::span<const Input> inputs, Scratch& scratch) {
  std::deque<SpillBuffer> merged;
  std::vector<Input> outputs;
  while (!inputs.empty()) {
    const size_t count = fan_in(inputs, scratch.budget().merge_bytes);
    SpillBuffer& keys = merged.emplace_back(scratch);
    SpillBuffer& positions = merged.emplace_back(scratch);
    for (open(inputs.first(count)); next();) {
      KeyRecord{entry_.lcp, entry_.count, entry_.key}.write(keys);
      positions.add_number(position_);
    }
    keys.seal();
    positions.seal();
    outputs.push_back({&keys, &positions});
    inputs = inputs.subspan(count);
  }
  merged_ = std::move(merged);
  return outputs;
}

}  // namespace prefixsort
