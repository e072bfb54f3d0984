#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace prefixsort {

// At this level zstd takes such long strides that it finds next to no repeats, and only codes the bytes.
constexpr int kZstdLevelWithoutRepeats = -(1 << 16);

// One zstd frame without magic number, size or checksum. Returns its length, or 0 if it does not fit.
size_t zstd_pack(std::string_view raw, int level, std::span<char> out);

// Bytes that stand for themselves, and then a copy of earlier ones. The last of a text has no copy.
struct Repeat {
  uint32_t distance;
  uint32_t literal_bytes;
  uint32_t copied_bytes;
  uint32_t unused;
};

// Likewise, for up to 128 KiB whose repeats the caller has found.
size_t zstd_pack(std::string_view raw, std::span<const Repeat> repeats, std::span<char> out);

// Whether `packed` was frames of exactly `raw.size()` bytes.
bool zstd_unpack(std::string_view packed, std::span<char> raw);

}  // namespace prefixsort
