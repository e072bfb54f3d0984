// A quicksort of as many keys as fit the cache, by their starts. It has a branch for each partition, and none
// for a comparison.

#pragma once

#include <span>

#include "base/cpu.h"
#include "strings/key_start.h"

namespace prefixsort {

class StartSorter {
 public:
  static constexpr size_t kMostKeys = 4096;

  // Returns the numbers of the first `count` of `starts`, in order. Equal ones come in any order.
  [[gnu::always_inline]] const uint16_t* sort(size_t count) {
    for (size_t i = 0; i < count; ++i) rough_[i] = &starts[i];
    std::array<char, sizeof(KeyStart)> last;
    last.fill('\xff');
    const KeyStart greatest(last.data(), last.size());
    std::fill_n(&rough_[count], kLeafKeys, &greatest);
    split(count);
    finish(count);
    return order_.data();
  }

  std::array<KeyStart, kMostKeys> starts;

 private:
  static constexpr size_t kLeafKeys = 8;
  using Place = const KeyStart*;

  // Lomuto's scheme, which swaps whatever the answer. Loads wait for the addresses of earlier stores, so all
  // answers are found first.
  [[gnu::always_inline]] Place* partition(Place* begin, Place* end, auto is_low) {
    const size_t count = end - begin;
#pragma nounroll
    for (size_t i = 0; i < count; i += 4) {
#pragma unroll
      for (size_t at = i; at != i + 4; ++at) answers_[at] = is_low(*begin[at]) ? 1 : 0;
    }
    size_t lows = 0;
#pragma nounroll
    for (size_t i = 0; i < count; ++i) {
      std::swap(begin[i], begin[lows]);
      lows += answers_[i];
    }
    return begin + lows;
  }

  // Leaves unsorted only stretches of `kLeafKeys` at most.
  [[gnu::always_inline]] void split(size_t count) {
    std::array<std::span<Place>, std::bit_width(kMostKeys) + 1> stack;
    stack[0] = {rough_.data(), count};
    for (size_t depth = count > kLeafKeys ? 1 : 0; depth > 0;) {
      const std::span<Place> keys = stack[--depth];
      luck_ = (luck_ * 6364136223846793005) + 1;
      const auto pick = [&](unsigned shift) { return &keys[uint16_t(luck_ >> shift) * keys.size() >> 16]; };
      Place* const a = pick(16);
      Place* const b = pick(32);
      Place* const c = pick(48);
      const bool ab = **a < **b;
      Place* const outer = __builtin_unpredictable(ab == (**a < **c)) ? c : a;
      std::swap(keys[0], *(__builtin_unpredictable(ab == (**b < **c)) ? b : outer));
      const KeyStart pivot = *keys[0];
      Place* const begin = keys.data();
      Place* const end = begin + keys.size();
      Place* low_end = begin;
      Place* high = nullptr;
      // As in pdqsort (Peters, 2021): a pivot that equals the one before is the least, and may be repeated.
      if (begin != rough_.data() && !(*begin[-1] < pivot)) [[unlikely]] {
        high = partition(begin + 1, end, [&] [[gnu::always_inline]] (auto& key) { return !(pivot < key); });
      } else {
        high = partition(begin + 1, end, [&] [[gnu::always_inline]] (auto& key) { return key < pivot; });
        low_end = high - 1;
        std::swap(*begin, *low_end);
      }
      // The smaller side goes on top.
      const size_t is_low_smaller = low_end - begin < end - high ? 1 : 0;
      stack[depth + is_low_smaller] = {begin, low_end};
      stack[depth + 1 - is_low_smaller] = {high, end};
      depth += size_t{begin + kLeafKeys < low_end} + size_t{high + kLeafKeys < end};
    }
  }

  // A key moves by the number of its near neighbours that are on the wrong side of it.
  [[gnu::always_inline]] void finish(size_t count) {
    uint64_t moves_down = 0;  // four bits for this key and each that follows
    for (size_t i = 0; i < count; ++i, moves_down >>= 4) {
      const KeyStart key = *rough_[i];
      uint64_t smaller = 0;
#pragma unroll
      for (size_t ahead = kLeafKeys - 1; ahead > 0; --ahead)
        smaller = computed(smaller + (*rough_[i + ahead] < key ? 1 : 0)) << 4;
      answers_[i] = static_cast<int8_t>(std::popcount(smaller) - (moves_down % 16));
      moves_down += smaller;
    }
#pragma nounroll
    for (size_t i = 0; i < count; ++i) order_[i + answers_[i]] = rough_[i] - starts.data();
  }

  std::array<Place, kMostKeys + kLeafKeys> rough_;
  std::array<uint16_t, kMostKeys> order_;
  std::array<int8_t, kMostKeys + kLeafKeys> answers_;
  uint64_t luck_ = 0;
};

}  // namespace prefixsort
