// Sorts a group of keys by their next eight bytes, cached beside each, and then each group that is still
// tied by the eight after. Ties are marked in place and taken from left to right, so there is no stack
// however long the keys are, and the LCPs fall out of comparing neighbouring words.

#include "strings/sort_keys.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "strings/lcp.h"
#include "strings/sort_words.h"

namespace prefixsort {
namespace {

// In a `word`: the key agrees with the one before it up to the depth in the low bits, order unknown.
constexpr uint64_t kTied = uint64_t{1} << 63;
constexpr size_t kWordBytes = 8;
constexpr size_t kAheadKeys = 32;
constexpr size_t kCachedKeys = 8192;
constexpr int kIntoSecondCache = 2;  // which can wait for more lines at once than the first

// For each number of bytes, a mask of that many at the top of a word.
constexpr auto kKeptBits = [] {
  std::array<uint64_t, kWordBytes + 1> masks{};
  for (size_t bytes = 1; bytes <= kWordBytes; ++bytes) masks[bytes] = UINT64_MAX << (64 - (8 * bytes));
  return masks;
}();

class KeySorter {
 public:
  explicit KeySorter(const char* text) : text_(text), sort_words_(word_sorters().front()) {}

  void start(std::span<KeyRef> keys) const {
    keys[0].word = 0;
    refine(keys, 0);
  }

  void advance(std::span<KeyRef> keys, SortProgress& progress, size_t goal) const {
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

  // The next few words are likely to be needed too.
  void fetch(size_t offset) const {
    __builtin_prefetch(text_ + offset);
    __builtin_prefetch(text_ + offset + (4 * kWordBytes));
  }

  void sort_pair(KeyRef& left, KeyRef& right, size_t depth) const {
    const size_t lcp = common_prefix(view(left), view(right), depth);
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

  // Loads each key's bytes at `depth`, big-endian and padded with zeros.
  Words load_words(std::span<KeyRef> keys, size_t depth) const {
    uint64_t any_bits = 0;
    uint64_t all_bits = UINT64_MAX;
    bool any_ends_in_nul = false;
    // In a large group, later words would have left the cache by the time they are needed.
    const size_t reach_bytes = keys.size() > kCachedKeys ? kWordBytes - 1 : 4 * kWordBytes;
    for (size_t i = 0; i < keys.size(); ++i) {
      const char* const ahead = text_ + keys[std::min(i + (2 * kAheadKeys), keys.size() - 1)].offset + depth;
      __builtin_prefetch(ahead, 0, kIntoSecondCache);
      __builtin_prefetch(ahead + reach_bytes, 0, kIntoSecondCache);
      uint64_t word = 0;
      std::memcpy(&word, text_ + keys[i].offset + depth, sizeof word);
      const uint64_t kept = kKeptBits[std::min<size_t>(keys[i].length - depth, kWordBytes)];
      word = __builtin_bswap64(word) & kept;
      any_ends_in_nul |= (word & (kept << 8)) == word && kept != 0;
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
  void refine(std::span<KeyRef> keys, size_t depth) const {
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
  static void mark_ties(std::span<KeyRef> keys, size_t depth) {
    for (size_t i = keys.size() - 1; i > 0; --i) {
      const size_t equal_bytes = static_cast<size_t>(std::countl_zero(keys[i].word ^ keys[i - 1].word)) / 8;
      const size_t lcp = std::min<size_t>(std::min(keys[i].length, keys[i - 1].length), depth + equal_bytes);
      keys[i].word = lcp | (lcp == depth + kWordBytes ? kTied : 0);
    }
  }

  const char* text_;
  SortWords sort_words_;
};

}  // namespace

void sort_more(const char* text, std::span<KeyRef> keys, SortProgress& progress, size_t goal) {
  if (keys.empty()) return;
  const KeySorter sorter(text);
  if (progress.placed == 0) sorter.start(keys);
  sorter.advance(keys, progress, goal);
}

void sort_keys(const char* text, std::span<KeyRef> keys) {
  SortProgress progress;
  sort_more(text, keys, progress, keys.size());
}

}  // namespace prefixsort
