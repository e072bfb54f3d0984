// Sorts a group of keys by a word that is cached beside each, and then each group that is still tied by a
// word from further on. Ties are marked in place and taken from left to right, so there is no stack
// however long the keys are, and the LCPs fall out of comparing neighbouring words.
//
// Most keys of a group go on alike for a while, as with a scheme or a host, so a word skips what its key
// shares with one typical key, the *guide*. This is an offset-value code (Conner) that also has a side:
//
//   code:8 | the key's next seven bytes, padded with zeros:56
//
// The code is the number of bytes skipped if the key is below the guide, and otherwise 64 less that number.

#include "strings/sort_keys.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/cpu.h"
#include "strings/lcp.h"
#include "strings/sort_words.h"

namespace prefixsort {
namespace {

// In a `word`: the key agrees with the one before it up to the depth in the low bits, order unknown.
constexpr uint64_t kTied = uint64_t{1} << 63;
constexpr size_t kWordBytes = 7;
constexpr size_t kMostSkippedBytes = 32;
static_assert(kMostSkippedBytes + sizeof(uint64_t) <= kTextPaddingBytes);
constexpr size_t kAheadKeys = 32;

// For each number of bytes, a mask of that many at the top of a word.
constexpr auto kKeptBits = [] {
  std::array<uint64_t, kWordBytes + 1> masks{};
  for (size_t bytes = 1; bytes <= kWordBytes; ++bytes) masks[bytes] = UINT64_MAX << (64 - (8 * bytes));
  return masks;
}();

using Window __attribute__((ext_vector_type(kMostSkippedBytes))) = char;
using WindowBits __attribute__((ext_vector_type(kMostSkippedBytes))) = bool;

// How many bytes two texts share, up to the size of a window.
[[gnu::always_inline]] inline size_t shared_bytes(const char* left, const char* right) {
  Window a;
  Window b;
  std::memcpy(&a, left, sizeof a);
  std::memcpy(&b, right, sizeof b);
  const auto equal = __builtin_bit_cast(uint32_t, __builtin_convertvector(a == b, WindowBits));
  return static_cast<size_t>(std::countr_zero(~uint64_t{equal}));
}

size_t skipped_bytes(uint64_t word) { return std::min(word >> 56, (2 * kMostSkippedBytes) - (word >> 56)); }

class KeySorter {
 public:
  explicit KeySorter(const char* text) : text_(text), sort_words_(word_sorters().front()) {}

  [[gnu::always_inline]] void start(std::span<KeyRef> keys) const {
    keys[0].word = 0;
    refine(keys, 0);
  }

  [[gnu::always_inline]] void advance(std::span<KeyRef> keys, SortProgress& progress, size_t goal) const {
    size_t first = progress.placed;
    size_t fetched = progress.fetched;
    while (first < goal && first + 1 < keys.size()) {
      if (keys[first + 1].word < kTied) {
        ++first;
        continue;
      }
      size_t end = first + 2;
      while (end < keys.size() && keys[end].word >= kTied) ++end;
      // Small groups are too short to prefetch within, so the ones that follow are fetched now.
      const size_t horizon = std::min(end + kAheadKeys, keys.size() - 1);
      for (fetched = std::max(fetched, end); fetched < horizon; ++fetched) {
        const uint64_t word = std::max(keys[fetched].word, keys[fetched + 1].word);
        fetch(word >= kTied ? keys[fetched].offset + (word - kTied) : 0);
      }
      const size_t depth = keys[first + 1].word - kTied;
      if (end == first + 2) {
        sort_pair(keys[first], keys[first + 1], depth);
        first = end - 1;
      } else {
        refine(keys.subspan(first, end - first), depth);
        if (end - first > kAheadKeys) fetched = first;  // its own small groups come next
      }
    }
    progress = {first + 1 < keys.size() ? first : keys.size(), fetched};
  }

 private:
  std::string_view view(const KeyRef& key) const { return {text_ + key.offset, key.length}; }

  // All that a word can need.
  void fetch(size_t offset) const {
    __builtin_prefetch(text_ + offset);
    __builtin_prefetch(text_ + offset + kMostSkippedBytes + kWordBytes);
  }

  [[gnu::always_inline]] void sort_pair(KeyRef& left, KeyRef& right, size_t depth) const {
    const size_t limit = std::min(left.length, right.length);
    size_t lcp = depth;
    for (size_t step = kMostSkippedBytes; step == kMostSkippedBytes && lcp < limit; lcp += step)
      step = shared_bytes(text_ + left.offset + lcp, text_ + right.offset + lcp);
    lcp = std::min(lcp, limit);
    const bool swaps = byte_or_end(view(right), lcp) < byte_or_end(view(left), lcp);
    const KeyRef low = swaps ? right : left;
    const KeyRef high = swaps ? left : right;
    left = {low.offset, low.length, left.word};
    right = {high.offset, high.length, lcp};
  }

  struct Words {
    bool differ;
    bool any_ends_in_nul;
  };

  // Of a few keys, the one that shares most with the others.
  [[gnu::always_inline]] KeyRef choose_guide(std::span<const KeyRef> keys, size_t depth) const {
    if (keys.size() < 16) return keys[0];
    const size_t count = keys.size() < 512 ? 3 : 9;
    const size_t stride = keys.size() / count;
    size_t best = 0;
    for (size_t i = 0, most_bytes = 0; i < count; ++i) {
      size_t bytes = 0;
      for (size_t j = 0; j < count; ++j)
        bytes +=
            shared_bytes(text_ + keys[i * stride].offset + depth, text_ + keys[j * stride].offset + depth);
      best = bytes > most_bytes ? i : best;
      most_bytes = std::max(most_bytes, bytes);
    }
    return keys[best * stride];
  }

  [[gnu::always_inline]] Words load_words(std::span<KeyRef> keys, size_t depth) const {
    const char* const text = text_ + depth;
    if (keys.size() > kAheadKeys) {
      for (const KeyRef& key : keys.first(kAheadKeys)) fetch(depth + key.offset);
    }
    const KeyRef guide = choose_guide(keys, depth);
    const char* const guide_text = text + guide.offset;
    const size_t guide_bytes = guide.length - depth;
    uint64_t any_bits = 0;
    uint64_t all_bits = UINT64_MAX;
    bool any_ends_in_nul = false;
    for (size_t i = 0; i < keys.size(); ++i) {
      fetch(depth + keys[std::min(i + kAheadKeys, keys.size() - 1)].offset);
      const char* const key = text + keys[i].offset;
      const size_t key_bytes = keys[i].length - depth;
      const size_t skipped = std::min(shared_bytes(key, guide_text), std::min(key_bytes, guide_bytes));
      uint64_t next = 0;
      std::memcpy(&next, key + skipped, sizeof next);
      const uint64_t kept = kKeptBits[std::min(key_bytes - skipped, kWordBytes)];
      next = __builtin_bswap64(next) & kept;
      any_ends_in_nul |= static_cast<int>((next & (kept << 8)) == next) & static_cast<int>(kept != 0);
      // No branches here: they would be mispredicted.
      const int above = static_cast<int>(skipped == guide_bytes) |
                        static_cast<int>(next >> 56 > static_cast<uint8_t>(guide_text[skipped]));
      const uint64_t code = __builtin_unpredictable(above != 0) ? (2 * kMostSkippedBytes) - skipped : skipped;
      const uint64_t word = (code << 56) | (next >> 8);
      keys[i].word = word;
      any_bits |= word;
      all_bits &= word;
    }
    return {any_bits != all_bits, any_ends_in_nul};
  }

  // How far all keys agree. The window grows in steps, so that one late outlier wastes little reading.
  size_t shared_depth(std::span<KeyRef> keys, size_t depth) const {
    for (size_t window_bytes = 512;; window_bytes *= 16) {
      const size_t limit = depth + window_bytes;
      std::string_view shared = view(keys[0]).substr(0, limit);
      for (size_t i = 1; i < keys.size() && shared.size() > depth; ++i) {
        const char* const ahead = text_ + keys[std::min(i + 8, keys.size() - 1)].offset;
        for (size_t at = depth; at < std::min(shared.size(), depth + 256); at += 64)
          __builtin_prefetch(ahead + at);
        if (!view(keys[i]).substr(depth).starts_with(shared.substr(depth)))
          shared = shared.substr(0, common_prefix(shared, view(keys[i]), depth));
      }
      if (shared.size() < limit) return shared.size();
      depth = limit;
    }
  }

  // Orders keys that agree on `depth` bytes by their first word that differs.
  [[gnu::always_inline]] void refine(std::span<KeyRef> keys, size_t depth) const {
    const uint64_t first_lcp = keys[0].word;
    Words words = load_words(keys, depth);
    if (!words.differ) {
      depth = shared_depth(keys, depth);
      words = load_words(keys, depth);
    }
    if (words.differ) sort_words_(keys);
    if (words.any_ends_in_nul) order_padded(keys);
    mark_ties(keys, depth);
    keys[0].word = first_lcp;
  }

  // Padding looks like NUL, so among equal words that end in zero the shorter key must come first.
  static void order_padded(std::span<KeyRef> keys) {
    for (auto first = keys.begin(); first != keys.end();) {
      const auto end =
          std::find_if(first, keys.end(), [&](const KeyRef& key) { return key.word != first->word; });
      if (first->word % 256 == 0) std::ranges::sort(first, end, {}, &KeyRef::length);
      first = end;
    }
  }

  // Replaces sorted words by LCPs and ties.
  [[gnu::always_inline]] static void mark_ties(std::span<KeyRef> keys, size_t depth) {
#pragma clang loop vectorize(disable)  // it would gather, which is slower
    for (size_t i = keys.size() - 1; i > 0; --i) {
      const uint64_t word = keys[i].word;
      const uint64_t before = keys[i - 1].word;
      const size_t equal_bytes = static_cast<size_t>(std::countl_zero(word ^ before)) / 8;
      const size_t agreed =
          depth + std::min(skipped_bytes(word), skipped_bytes(before)) + std::max<size_t>(equal_bytes, 1) - 1;
      const size_t lcp = std::min<size_t>(std::min(keys[i].length, keys[i - 1].length), agreed);
      keys[i].word = lcp | (((word ^ before) | (lcp ^ agreed)) == 0 ? kTied : 0);
    }
  }

  const char* text_;
  SortWords sort_words_;
};

[[gnu::always_inline]] inline void sort_up_to(const char* text, std::span<KeyRef> keys,
                                              SortProgress& progress, size_t goal) {
  const KeySorter sorter(text);
  if (progress.placed == 0) sorter.start(keys);
  sorter.advance(keys, progress, goal);
}

}  // namespace

void sort_more(const char* text, std::span<KeyRef> keys, SortProgress& progress, size_t goal) {
  if (!keys.empty()) run_fastest<sort_up_to>(text, keys, progress, goal);
}

void sort_keys(const char* text, std::span<KeyRef> keys) {
  SortProgress progress;
  sort_more(text, keys, progress, keys.size());
}

}  // namespace prefixsort
