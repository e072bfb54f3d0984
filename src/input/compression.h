#pragma once

#include <cstdint>
#include <string_view>

namespace prefixsort {

constexpr size_t kHeadBytes = 10;  // enough to tell by: a whole gzip header

enum class Compression : uint8_t { kNone, kGzip, kZstd };

// Tells a file's format from its first ten bytes. The name only settles doubt: a nearly right header
// is damage in "x.gz", and binary keys in "x". A format that we cannot decode throws kBadInput.
Compression detect_compression(std::string_view head, std::string_view name);

}  // namespace prefixsort
