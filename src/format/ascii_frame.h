#pragma once

#include <span>
#include <string_view>

namespace prefixsort {

// How much of the text's start one such frame can take.
size_t ascii_frame_reach(std::string_view text);

// Writes 1 KiB or more of ASCII text as a zstd frame without repeats, in half of zstd's own time. Returns the
// frame's length, or 0 if it does not fit.
size_t write_ascii_frame(std::string_view text, std::span<char> out);

}  // namespace prefixsort
