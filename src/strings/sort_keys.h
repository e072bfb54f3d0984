#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "strings/entry.h"

namespace prefixsort {

// A key's place in a text. The word comes last, where a vector sort expects it.
struct alignas(16) KeyRef {
  uint32_t offset;
  uint32_t length;
  uint64_t word;  // scratch while sorting; afterwards the LCP with the key before
};

// This many bytes after the last key of a text must be readable.
constexpr size_t kTextPaddingBytes = 128;

// Sorts keys bytewise, in place, and leaves each one's LCP in its `word`.
void sort_keys(const char* text, std::span<KeyRef> keys);

struct SortProgress {
  size_t placed = 0;   // keys before this one are final
  size_t fetched = 0;  // the text of tied keys before this one has been asked for
};

// Goes on with `sort_keys` until `goal` keys, at least one, or all are placed.
void sort_more(const char* text, std::span<KeyRef> keys, SortProgress& progress, size_t goal);

// Sorts keys just ahead of reading them, so that their text is still in the cache. It gives a repeated key
// once, with its count.
class SortedKeyCursor {
 public:
  SortedKeyCursor(const char* text, std::span<KeyRef> keys) : text_(text), keys_(keys) {}

  [[gnu::always_inline]] bool next() {
    if (at_ == keys_.size()) return false;
    const KeyRef* const first = &keys_[at_];
    do {
      look_ahead();
      ++at_;
    } while (at_ < keys_.size() && keys_[at_].word == keys_[at_].length);
    entry_ = {{text_ + first->offset, first->length},
              static_cast<uint32_t>(first->word),
              static_cast<uint64_t>(keys_.data() + at_ - first)};
    return true;
  }

  const Entry& entry() const { return entry_; }

  // The entry's distinguishing prefix among these keys.
  size_t distinguishing_bytes() const {
    if (entry_.count > 1) return entry_.key.size();
    const size_t next_lcp = at_ == keys_.size() ? 0 : keys_[at_].word;
    return std::min(entry_.key.size(), 1 + std::max<size_t>(entry_.lcp, next_lcp));
  }

 private:
  static constexpr size_t kAheadKeys = 16;
  static constexpr size_t kStepKeys = 16;

  [[gnu::always_inline]] void look_ahead() {
    const size_t ahead = std::min(at_ + kAheadKeys, keys_.size() - 1);
    if (ahead >= progress_.placed) sort_more(text_, keys_, progress_, ahead + kStepKeys);
    fetch_suffix(keys_[ahead]);
  }

  // Front coding reads nothing before the LCP.
  void fetch_suffix(const KeyRef& key) const {
    const char* const suffix = text_ + key.offset + key.word;
    const size_t length = key.length - key.word;
    for (size_t at = 0; at < 192; at += 64) __builtin_prefetch(suffix + std::min(at, length));
    if (length > 128) {
      for (size_t at = 192; at < 576; at += 64) __builtin_prefetch(suffix + std::min(at, length));
    }
  }

  const char* text_;
  std::span<KeyRef> keys_;
  SortProgress progress_;
  size_t at_ = 0;
  Entry entry_;
};

}  // namespace prefixsort
