#pragma once

#include <cstdint>
#include <string_view>

namespace prefixsort {

constexpr size_t kHeadBytes = 4096;               // a file's format is told from this much of its start
constexpr uint64_t kMostWindowBytes = 128 << 20;  // of zstd input: that of `zstd --long`

enum class Compression : uint8_t { kNone, kGzip, kZstd };

// The name only settles doubt: a nearly right header is damage in "x.gz", and binary keys in "x".
Compression detect_compression(std::string_view head, std::string_view name = {});

// Whether a head unpacks, to its checksum or a long way. `window_bits` tells zlib which wrapper to expect.
bool inflates(std::string_view head, int window_bits);

}  // namespace prefixsort
