#include <immintrin.h>
#include <cstdint>
#include <cstring>
#include <cstdlib>
#pragma clang attribute push(__attribute__((target("arch=x86-64-v4"))), apply_to = function)
#define XXH_VECTOR 3
#define XXH_INLINE_ALL
#include <xxhash.h>
namespace prefixsort { uint64_t c512(const char* b, size_t s, uint64_t seed) { return XXH3_64bits_withSeed(b, s, seed); } }
#pragma clang attribute pop
