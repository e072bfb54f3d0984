#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace prefixsort {

// At this level zstd takes such long strides that it finds next to no repeats, and only codes the bytes.
constexpr int kZstdLevelWithoutRepeats = -(1 << 16);

// One zstd frame without magic number, size or checksum. Returns its length, or 0 if it does not fit.
size_t zstd_pack(std::string_view raw, int level, std::span<char> out);

// Whether `packed` was frames of exactly `raw.size()` bytes.
bool zstd_unpack(std::string_view packed, std::span<char> raw);

}  // namespace prefixsort
