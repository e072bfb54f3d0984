#include "base/checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace prefixsort {

uint64_t checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace prefixsort
