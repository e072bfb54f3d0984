#include "strings/sort_words.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace prefixsort {
namespace {

// Few distinct words take paths of their own in vqsort, and each must keep a key with its word.
void expect_sorts(SortWords sort_words, size_t size, size_t distinct, std::mt19937_64& random) {
  std::vector<uint64_t> pool = {random(), random() % 2 == 0 ? 0 : random(), UINT64_MAX};
  while (pool.size() < distinct) pool.push_back(random() % 2 == 0 ? random() : pool.back() + 1);
  const bool is_skewed = random() % 2 == 0;
  std::vector<KeyRef> before;
  for (uint32_t i = 0; i < size; ++i)
    before.push_back({i, ~i, pool[is_skewed && random() % 50 != 0 ? distinct - 1 : random() % distinct]});
  std::vector<KeyRef> keys = before;
  sort_words(keys);
  ASSERT_TRUE(std::ranges::is_sorted(keys, {}, &KeyRef::word));
  std::ranges::sort(keys, {}, &KeyRef::offset);
  for (size_t i = 0; i < size; ++i) {
    ASSERT_EQ(std::tie(keys[i].offset, keys[i].length, keys[i].word),
              std::tie(before[i].offset, before[i].length, before[i].word));
  }
}

TEST(SortWords, EveryKindOfInstructionsSortsAndLosesNothing) {
  std::mt19937_64 random(1);
  for (const SortWords sort_words : word_sorters()) {
    for (size_t size = 1; size < 20'000; size += 1 + (size / 40)) {
      for (const size_t distinct : {1, 2, 3, 4, 10, 1000}) {
        SCOPED_TRACE(testing::Message() << size << " keys of " << distinct);
        ASSERT_NO_FATAL_FAILURE(expect_sorts(sort_words, size, distinct, random));
      }
    }
  }
}

}  // namespace
}  // namespace prefixsort
