// Lines have any length, so a loop over one line mispredicts its end. These loops avoid such branches.

#include "sorter/line_scan.h"

#include <array>
#include <bit>
#include <cstring>

#include "base/cpu.h"

namespace prefixsort {
namespace {

using Bytes __attribute__((ext_vector_type(kScanStepBytes))) = char;
using Bits __attribute__((ext_vector_type(kScanStepBytes))) = bool;

[[gnu::always_inline]] inline size_t scan(const char* text, size_t size, uint16_t* ends) {
  constexpr size_t kShortLineBytes = 48;
  size_t count = 0;
  for (size_t at = 0; at < size; at += kScanStepBytes) {
    Bytes bytes;
    std::memcpy(&bytes, text + at, sizeof bytes);
    auto found = __builtin_bit_cast(uint64_t, __builtin_convertvector(bytes == '\n', Bits));
    uint16_t* out = ends + count;
    count += static_cast<size_t>(std::popcount(found));
    // As many as are likely, whether they are there or not.
    const auto list = [&](int places) __attribute__((always_inline)) {
      for (int i = 0; i < places; ++i, found &= found - 1)
        *out++ = static_cast<uint16_t>(at + static_cast<size_t>(std::countr_zero(found)));
    };
    list(2);
    if (count * kShortLineBytes > at) list(2);
    while (found != 0) list(4);
  }
  return count;
}

}  // namespace

size_t find_line_ends(std::string_view text, uint16_t* ends) {
  size_t count = run_fastest<scan>(text.data(), text.size(), ends);
  while (count > 0 && ends[count - 1] >= text.size()) --count;
  return count;
}

// The hash branches on a key's length. A sum has no order, so keys of like length are hashed together.
Totals add_up(const char* text, std::span<const KeyRef> keys) {
  constexpr size_t kBatchKeys = 256;
  constexpr size_t kClasses = 32;
  constexpr size_t kClassBytes = 16;
  Totals totals;
  for (size_t first = 0; first < keys.size(); first += kBatchKeys) {
    const auto batch = keys.subspan(first, std::min(kBatchKeys, keys.size() - first));
    std::array<std::array<uint8_t, kBatchKeys>, kClasses> members;
    std::array<uint16_t, kClasses> sizes{};
    for (size_t i = 0; i < batch.size(); ++i) {
      const size_t length_class = std::min((batch[i].length + kClassBytes - 1) / kClassBytes, kClasses - 1);
      members[length_class][sizes[length_class]++] = static_cast<uint8_t>(i);
    }
    for (size_t length_class = 0; length_class < kClasses; ++length_class) {
      for (const uint8_t i : std::span(members[length_class]).first(sizes[length_class]))
        totals.add({text + batch[i].offset, batch[i].length}, 1);
    }
  }
  return totals;
}

}  // namespace prefixsort
