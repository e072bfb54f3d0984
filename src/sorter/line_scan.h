#pragma once

#include <cstdint>
#include <span>

#include "strings/sort_keys.h"

namespace prefixsort {

// `find_line_ends` may read this far past its text, and write as many elements past its result.
constexpr size_t kScanStepBytes = 64;

// Writes the offset of each LF in a text of under 64 KiB, and returns their number.
size_t find_line_ends(std::string_view text, uint16_t* ends);

// What some keys of a text add up to.
Totals add_up(const char* text, std::span<const KeyRef> keys);

}  // namespace prefixsort
