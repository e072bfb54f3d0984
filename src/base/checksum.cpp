#include "base/checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace prefixsort {

uint64_t checksum_with_avx2(const char* bytes, size_t size, uint64_t seed);

uint64_t checksum(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2"))
    return checksum_with_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace prefixsort
