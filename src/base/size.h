#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace prefixsort {

// Reads "4096", "64M", "1.5g" or "2GiB". K, M, G and T are powers of 1024. Anything else throws kUsage.
uint64_t parse_size(std::string_view text);

// For people, to three digits: "512 B", "1.50 KiB", "64.0 MiB".
std::string format_size(uint64_t bytes);

}  // namespace prefixsort
