// The same hash as in checksum.cpp, compiled for AVX2. The library picks its vectors only when it is
// compiled.

#include <cstddef>
#include <cstdint>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace prefixsort {

uint64_t checksum_with_avx2(const char* bytes, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}

}  // namespace prefixsort
