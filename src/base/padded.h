#pragma once

#include <cstring>
#include <string_view>

namespace prefixsort {

constexpr size_t kPaddingBytes = 128;

// Text that is followed by `kPaddingBytes` that may be read.
struct Padded : std::string_view {
  Padded() = default;
  explicit Padded(std::string_view text) : std::string_view(text) {}

  Padded from(size_t start) const { return Padded({data() + start, size() - start}); }
};

// `out` needs room for the text and the padding. Keys differ in length, so memcpy would mispredict a branch
// for most of them, which costs more than to copy too much.
[[gnu::always_inline]] inline void copy_text(Padded text, char* out) {
  std::memcpy(out, text.data(), kPaddingBytes);
  if (text.size() > kPaddingBytes)
    std::memcpy(out + kPaddingBytes, text.data() + kPaddingBytes, text.size() - kPaddingBytes);
}
[[gnu::always_inline]] inline void copy_text(std::string_view text, char* out) {
  if (!text.empty()) std::memcpy(out, text.data(), text.size());
}

// For records that are read in order, but have left the cache: the processor follows only a few streams by
// itself, and only within a page. `last_bytes` is the size of the record before `next`.
[[gnu::always_inline]] inline void fetch_ahead(const char* next, size_t last_bytes) {
  __builtin_prefetch(next + 256);
  __builtin_prefetch(next + 320);
  if (last_bytes < 192) return;
#pragma unroll
  for (size_t ahead = 384; ahead < 832; ahead += 64) __builtin_prefetch(next + ahead);
}

}  // namespace prefixsort
