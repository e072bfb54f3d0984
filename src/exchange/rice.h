#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/varint.h"

namespace prefixsort {

// Ascending numbers, which may repeat, in a Golomb-Rice code of their gaps. Numbers that are spread at random
// take log2(their mean gap) + 1.5 bits each.
//
//   count | first number | k | sized bits      for each gap: gap >> k zeros, a one, and its low k bits
void append_rice(std::span<const uint64_t> numbers, std::string& out);
// Replaces `numbers`. Throws kCorrupt.
void read_rice(ByteReader& fields, std::vector<uint64_t>& numbers);

}  // namespace prefixsort
