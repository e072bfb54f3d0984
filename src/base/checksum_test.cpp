#include "base/checksum.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <string>

namespace prefixsort {
namespace {

TEST(Checksum, IsTheLibrarysAtEveryLength) {
  std::string bytes;
  for (uint64_t size = 0; size < 3000; ++size) {
    for (const uint64_t seed : {uint64_t{0}, size})
      ASSERT_EQ(checksum(bytes, seed), XXH3_64bits_withSeed(bytes.data(), size, seed)) << size;
    bytes += static_cast<char>(size * size / 7);
  }
}

}  // namespace
}  // namespace prefixsort
