#include "base/block_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <cstring>
#include <random>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "base/usage.h"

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

TEST(BlockCache, HolesInTheHeapAreGivenBackNearTheLimit) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "a sanitizer has a heap of its own";
#endif
  constexpr size_t kBlockBytes = 100 << 10;
  BlockCache cache;
  std::vector<void*> blocks(400);
  for (void*& block : blocks) block = std::memset(cache.allocate(kBlockBytes), 1, kBlockBytes);
  for (size_t at = 0; at < blocks.size(); at += 2) cache.release(std::exchange(blocks[at], nullptr));
  const uint64_t before = resident_bytes();
  cache.trim_near(before);
  cache.release(cache.allocate(before / 32));
  EXPECT_LT(resident_bytes(), before - (kBlockBytes * blocks.size() / 4));
  for (void* const block : blocks) cache.release(block);
}

}  // namespace
}  // namespace prefixsort
