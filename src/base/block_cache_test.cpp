#include "base/block_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <cstring>
#include <random>
#include <string_view>
#include <thread>
#include <vector>

namespace prefixsort {
namespace {

TEST(BlockCache, BlocksAreLargeEnoughAndAreUsedAgain) {
  BlockCache cache;
  cache.keep_up_to(BlockCache::kClasses << 20);
  for (size_t bytes = 1; bytes < 1 << 20; bytes += 1 + (bytes / 300)) {
    void* const block = cache.allocate(bytes);
    ASSERT_GE(::malloc_usable_size(block), bytes);
    ASSERT_LE(::malloc_usable_size(block), bytes + (bytes / 4) + 64);
    cache.release(block);
  }
  void* const block = cache.allocate(70'000);
  cache.release(block);
  EXPECT_EQ(cache.allocate(69'000), block);
  cache.release(block);
  cache.release(nullptr);
  cache.clear();
}

TEST(BlockCache, NoTwoThreadsGetTheSameBlock) {
  BlockCache cache;
  cache.keep_up_to(BlockCache::kClasses << 13);
  std::vector<std::jthread> threads;
  for (const char mark : std::string_view("abcd")) {
    threads.emplace_back([&cache, mark] {
      std::mt19937 random(mark);
      for (int round = 0; round < 20'000; ++round) {
        const size_t bytes = 1000 + (random() % 1000);
        auto* const block = static_cast<char*>(cache.allocate(bytes));
        std::memset(block, mark, bytes);
        ASSERT_EQ(std::string_view(block, bytes).find_first_not_of(mark), std::string_view::npos);
        cache.release(block);
      }
    });
  }
  threads.clear();
  cache.clear();
}

}  // namespace
}  // namespace prefixsort
