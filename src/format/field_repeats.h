#pragma once

#include <span>
#include <string_view>

#include "format/codec_zstd.h"

namespace prefixsort {

constexpr size_t kMostFieldTextBytes = 128 << 10;

// Finds the repeats in lines of many fields, such as CDX lines. They start where a word or number ends, so
// it looks only there, in half the time that zstd's search takes. The result is valid until the thread's next
// call.
std::span<const Repeat> find_field_repeats(std::string_view text);

}  // namespace prefixsort
