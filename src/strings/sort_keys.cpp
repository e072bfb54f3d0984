#include "strings/sort_keys.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "strings/lcp.h"

namespace prefixsort {
namespace {

// In a `word`: the key agrees with the one before it up to the depth in the low bits, order unknown.
constexpr uint64_t kTied = uint64_t{1} << 63;

uint64_t word_at(const char* text, const KeyRef& key, size_t depth) {
  uint64_t word = 0;
  std::memcpy(&word, text + key.offset + depth, sizeof word);
  const size_t rest = key.length - depth;
  return __builtin_bswap64(rest >= 8 ? word : word & ((uint64_t{1} << (8 * rest)) - 1));
}

size_t shared_depth(const char* text, std::span<KeyRef> keys, size_t depth) {
  std::string_view shared(text + keys[0].offset, keys[0].length);
  for (size_t i = 1; i < keys.size() && shared.size() > depth; ++i)
    shared = shared.substr(0, common_prefix(shared, {text + keys[i].offset, keys[i].length}, depth));
  return shared.size();
}

void refine(const char* text, std::span<KeyRef> keys, size_t depth) {
  const uint64_t first_lcp = keys[0].word;
  depth = shared_depth(text, keys, depth);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (i + 16 < keys.size()) __builtin_prefetch(text + keys[i + 16].offset + depth);
    keys[i].word = word_at(text, keys[i], depth);
  }
  std::ranges::sort(keys, [](const KeyRef& a, const KeyRef& b) {
    return a.word != b.word ? a.word < b.word : a.length < b.length;
  });
  for (size_t i = keys.size() - 1; i > 0; --i) {
    const uint64_t difference = keys[i].word ^ keys[i - 1].word;
    const size_t shorter = std::min(keys[i].length, keys[i - 1].length);
    const size_t lcp = std::min(shorter, depth + (static_cast<size_t>(std::countl_zero(difference)) / 8));
    keys[i].word = difference == 0 && shorter > lcp ? kTied | lcp : lcp;
  }
  keys[0].word = first_lcp;
}

}  // namespace

void sort_keys(const char* text, std::span<KeyRef> keys) {
  if (keys.empty()) return;
  keys[0].word = 0;
  refine(text, keys, 0);
  for (size_t first = 0; first + 1 < keys.size();) {
    size_t end = first + 1;
    while (end < keys.size() && keys[end].word >= kTied) ++end;
    if (end == first + 1) {
      ++first;
    } else {
      refine(text, keys.subspan(first, end - first), keys[first + 1].word - kTied);
    }
  }
}

}  // namespace prefixsort
