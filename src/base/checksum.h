#pragma once

#include <cstdint>
#include <string_view>

namespace prefixsort {

// XXH3, 64 bits. Stored in files, so it must never change.
uint64_t checksum(std::string_view bytes, uint64_t seed = 0);

}  // namespace prefixsort
