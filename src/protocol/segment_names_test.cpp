#include "protocol/segment_names.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/ids.h"

namespace prefixsort {
namespace {

TEST(SegmentNames, NamesOfAnyJobsAndLeadersComeBackInOrder) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<pb::FileName> names;
    while (names.size() < seed) {
      const uint64_t id = seed % 2 == 0 ? random() : attempt_id(random() % 3, random() % 1000);
      names.push_back(file_name(random() % 4, pb::KIND_SEGMENT, id));
    }
    EXPECT_TRUE(std::ranges::equal(unpack_names(pack_names(names)), names, {}, to_key, to_key)) << seed;
  }
}

}  // namespace
}  // namespace prefixsort
