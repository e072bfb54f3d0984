// Huffman codes of limited length, for plain bits that are read lowest first.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace prefixsort::text {

// A byte for each count: the length of its code. There must be 2^most_bits counts at most.
std::string code_lengths(std::span<const uint32_t> counts, unsigned most_bits);

// The canonical codes of those lengths. Throws kCorrupt if there are none within `most_bits`.
std::vector<uint16_t> codes_of(std::string_view lengths, unsigned most_bits);

}  // namespace prefixsort::text
