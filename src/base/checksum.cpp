#include "base/checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/cpu.h"

namespace prefixsort {

uint64_t checksum_with_avx2(const char* bytes, size_t size, uint64_t seed);

namespace {

// The library's steps for 33 to 128 bytes. It branches on the size, which nothing foretells from key to key.
uint64_t checksum_of_key(const xxh_u8* bytes, size_t size) {
  uint64_t sum = size * XXH_PRIME64_1;
#pragma unroll
  for (size_t step = 0; step < 4; ++step) {
    const uint64_t counts = step < 2 ? UINT64_MAX : computed(0 - static_cast<uint64_t>(size > 32 * step));
    const size_t inset = (16 * step) & counts;
    const xxh_u8* const secret = XXH3_kSecret + (32 * step);
    sum += counts &
           (XXH3_mix16B(bytes + inset, secret, 0) + XXH3_mix16B(bytes + size - 16 - inset, secret + 16, 0));
  }
  return XXH3_avalanche(sum);
}

}  // namespace

uint64_t checksum(std::string_view bytes, uint64_t seed) {
  if (seed == 0 && bytes.size() > 32 && bytes.size() <= 128)
    return checksum_of_key(reinterpret_cast<const xxh_u8*>(bytes.data()), bytes.size());
#ifdef __x86_64__
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2"))
    return checksum_with_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace prefixsort
