#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace prefixsort {

// Reads "500ms", "90s", "10m", "1.5h" or "2d". A bare number is seconds. Anything else throws kUsage.
uint64_t parse_duration_ms(std::string_view text);

// For people: "0.25 s", "12.5 s", "3 min 20 s", "2 h 5 min".
std::string format_duration(int64_t ms);

}  // namespace prefixsort
