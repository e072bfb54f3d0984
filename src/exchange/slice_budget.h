#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string_view>

#include "exchange/packets.h"
#include "text/window.h"

namespace prefixsort {

// How the promise of 2 D + 256 KiB a node is shared out. See journal/byte-bound-proof.md.

// The least that a tied head grows by.
constexpr uint64_t least_growth_bytes(uint64_t head_bytes) { return 2 + (head_bytes / 4); }

// Heads that must be sent are not held to what their slice has earned, so their calls must fit the little
// that the shortest of them leave over.
constexpr size_t kLeastHeadsPieceBytes = 12 << 10;

constexpr uint64_t kHandshakeBytes = 500;
constexpr uint64_t kFileNameBytes = 26;  // in a list
// What the handshakes may cost that a node makes ahead of the plan, if its sort has proven these prefixes. A
// split may be sorted three times, so the planner sets aside four times as much.
constexpr uint64_t early_handshakes_bytes(uint64_t prefix_credit) { return prefix_credit / 256; }
constexpr uint64_t kSliceBudgetStartBytes = 300;  // so that a slice of a few keys can send ahead too

// The framing of a slice's rounds in which the tied heads are still too short to pay for it. The shortest
// grows at least every second round. These calls have few fields, and leave enough over to close the slice.
constexpr uint64_t kRoundsCostBytes = [] {
  uint64_t bytes = 0;
  for (uint64_t head = 3; head / 8 < call_cost_bytes(0) + 3; head += least_growth_bytes(head))
    bytes += 2 * (call_cost_bytes(0) + 3 - (head / 8));
  return bytes - call_cost_bytes(0);
}();

// The part of that for a slice's round, counted from 0.
constexpr uint64_t round_cost_bytes(uint64_t round) {
  constexpr uint64_t kMostBytes = call_cost_bytes(0) + 3;
  return std::min(kMostBytes, kRoundsCostBytes - std::min(kRoundsCostBytes, round * kMostBytes));
}

// The most that one slice costs beyond what its own keys earn: its opening, its rounds and its closing.
constexpr uint64_t kSliceCostBytes =
    (2 * call_cost_bytes(0)) + 50 + kSliceBudgetStartBytes + kRoundsCostBytes;

// Where a head should end, between `wanted` and `most` bytes: after punctuation if there is some nearby,
// because whole words pack better than their halves.
inline size_t end_of_word(std::string_view text, size_t wanted, size_t most) {
  constexpr size_t kReachBytes = 10;
  using Ahead = text::Window<uint16_t>;
  if (wanted == 0 || wanted >= text.size()) return wanted;
  // From the last byte that is wanted. What is beyond the text counts as letters.
  std::array<char, sizeof(Ahead)> padded;
  const char* start = text.data() + wanted - 1;
  if (text.size() - wanted < padded.size()) [[unlikely]] {
    padded.fill('a');
    start = padded.data();
    text.substr(wanted - 1, padded.size()).copy(padded.data(), padded.size());
  }
  const Ahead ahead(start);
  const auto inside =
      static_cast<uint16_t>(ahead.within('0', '9') | ahead.within('a', 'z') | ahead.within('A', 'Z'));
  const size_t end = std::min(wanted + std::countr_one(inside), text.size());
  return __builtin_unpredictable(end <= std::min(most, wanted + kReachBytes)) ? end : wanted;
}

// How far beyond its proven prefix a head should go. Where neighbours share much more or less from key to
// key, so will other origins' keys, and a short head is often tied. Where keys go on at random, more is
// wasted.
class HeadWish {
 public:
  // `unknown_bytes` is what the key's proven prefix adds to its LCP with the key before.
  size_t next(size_t unknown_bytes) {
    constexpr size_t kLeastBytes = 6;
    constexpr size_t kMostBytes = 14;
    sum_ += std::min(unknown_bytes, 2 * kMostBytes) - (sum_ / kKeys);
    return std::clamp(3 * sum_ / kKeys, kLeastBytes, kMostBytes);
  }

 private:
  static constexpr size_t kKeys = 64;
  size_t sum_ = 0;  // fading, over about that many keys
};

constexpr uint64_t kMostCountedRepeats = 1 << 20;  // keeps sums far from overflow

// What a slice's keys earn if they are sent whole, and if all of their heads (tails/tail_code.h) are.
struct SliceEarnings {
  // `proven` is the key's distinguishing prefix within the slice.
  [[gnu::always_inline]] void add(uint64_t count, size_t proven, std::optional<size_t> head_bytes) {
    const uint64_t earned = proven * std::min(count, kMostCountedRepeats) * 15 / 8;
    for_keys += earned;
    // A tie at h bytes earns 15/8 (h + 1), of which its step and that step's framing take 5 + 3/8 h.
    for_heads += head_bytes
                     ? std::min(earned, ((*head_bytes * 3 / 2) - 4) * std::min(count, kMostCountedRepeats))
                     : earned;
  }
  void operator+=(const SliceEarnings& other) {
    for_keys += other.for_keys;
    for_heads += other.for_heads;
  }

  uint64_t for_keys = 0;
  uint64_t for_heads = 0;
};

// Decides how much of each key one slice sends as head. What must be sent pays for itself out of the
// distinguishing prefix that it proves, unless that is very short. Anything more is paid from what is left.
// Both functions return how many bytes of `unsent` to send. `spent` is the cost of all sent so far.
class SliceBudget {
 public:
  static constexpr size_t kFirstStepBytes = 2;  // beyond the proven prefix, always

  // A key's first head. The owner can work out the `known` bytes before `unsent`, and `proven` is the
  // key's distinguishing prefix within the slice.
  size_t first_head(std::string_view unsent, size_t known, uint64_t count, size_t proven, size_t wish,
                    uint64_t spent) {
    earn_first_head(count, proven);
    const size_t least = std::max(known + 1, proven + kFirstStepBytes) - known;
    return extend(unsent, least, wish, surplus(least, spent));
  }

  // Half a byte for each proven one is held back: for the planner, the first tie and its framing.
  void earn_first_head(uint64_t count, size_t proven) {
    earned_ += proven * std::min(count, kMostCountedRepeats) * 3 / 2;
  }

  // More of a head that is tied at `sent` bytes, which proves one byte more than that. Each cut costs
  // a round and packs worse, so it takes all of its key if its share among the `asks_left` nearly allows.
  // A head that has yet to reach its proven prefix does so now.
  size_t next_head(std::string_view unsent, size_t sent, size_t proven, uint64_t asks_left, uint64_t spent) {
    if (unsent.empty()) return 0;
    earned_ += (std::max(sent + 1, proven) - std::min(sent + 1, proven)) * 15 / 8;
    const size_t least = std::max(least_growth_bytes(sent), proven - std::min(proven, sent));
    const uint64_t all = surplus(least, spent);
    const uint64_t share = std::min<uint64_t>(all / asks_left, 128 + (sent * sent / 4));
    return extend(unsent, least, unsent.size() <= least + (2 * share) ? unsent.size() : share / 2, all);
  }

  // A key that goes whole is never tied, so only the planner's share of its prefix is held back.
  void whole_key(uint64_t count, size_t proven) {
    earned_ += proven * std::min(count, kMostCountedRepeats) * 15 / 8;
  }
  void earn(uint64_t bytes) { earned_ += bytes; }
  bool covers(uint64_t spent) const { return spent <= earned_; }

 private:
  static constexpr uint64_t kRecordBytes = 3;

  uint64_t surplus(size_t least, uint64_t spent) const {
    return earned_ - std::min(earned_, spent + least + kRecordBytes);
  }

  static size_t extend(std::string_view unsent, size_t least, size_t wish, uint64_t surplus) {
    const size_t most = std::min<uint64_t>(unsent.size(), least + surplus);
    return end_of_word(unsent, std::min(least + wish, most), most);
  }

  uint64_t earned_ = kSliceBudgetStartBytes;
};

}  // namespace prefixsort
