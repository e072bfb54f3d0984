#include "strings/sort_keys.h"

#include "base/cpu.h"
#include "strings/test_keys.h"

namespace prefixsort {
namespace {

void expect_sorts(std::vector<std::string> keys) {
  std::vector<KeyRef> refs;
  uint32_t offset = 0;
  for (const std::string& key : keys) {
    refs.push_back({offset, static_cast<uint32_t>(key.size()), 0});
    offset += refs.back().length + 1;
  }
  const std::string text = as_lines(keys) + std::string(kTextPaddingBytes, '\xff');
  std::vector<KeyRef> unsorted = refs;
  sort_keys(text.data(), refs);

  std::ranges::sort(keys);
  for (size_t i = 0; i < keys.size(); ++i) {
    ASSERT_EQ(text.substr(refs[i].offset, refs[i].length), keys[i]);
    ASSERT_EQ(refs[i].word, i == 0 ? 0 : naive_lcp(keys[i - 1], keys[i]));
  }
  expect_entries(SortedKeyCursor(text.data(), unsorted), count_keys(keys));
}

TEST(SortKeys, MatchesTheModelAtEverySmallSize) {
  for (size_t seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(seed);
    expect_sorts(awkward_keys(seed, seed % 300));
  }
}

TEST(SortKeys, MatchesTheModelOnManyKeys) {
  for (size_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    expect_sorts(awkward_keys(seed, 1000 + (seed * seed * 1000)));
  }
}

TEST(SortKeys, MatchesTheModelOnEveryKindOfProcessor) {
  for (const CpuLevel level : {CpuLevel::kBase, CpuLevel::kAvx2, CpuLevel::kAvx512}) {
    cpu_level = std::min(level, best_cpu_level());
    for (size_t seed = 0; seed < 100; ++seed) expect_sorts(awkward_keys(seed, 10 * seed));
  }
}

TEST(SortKeys, SortsKeysThatEndOrPartAtEveryPlaceOfAStem) {
  for (const char stem : {'\0', 'm', '\xff'}) {
    std::vector<std::string> keys;
    for (size_t length = 0; length < 90; ++length) {
      keys.emplace_back(length, stem);
      for (const char next : {'\0', 'a', 'z', '\xff'}) {
        for (const size_t more : {1, 7, 8})
          keys.push_back(std::string(length, stem) + std::string(more, next));
      }
    }
    for (size_t seed = 0; seed < 20; ++seed) {
      std::ranges::shuffle(keys, std::mt19937_64(seed));
      expect_sorts(keys);
    }
  }
}

TEST(SortKeys, SortsAChainOfPrefixes) {
  for (const char byte : {'\0', 'a', '\xff'}) {
    std::vector<std::string> keys;
    for (size_t i = 0; i < 2000; ++i) keys.emplace_back(i * 7919 % 1999, byte);
    expect_sorts(keys);
  }
}

TEST(SortKeys, SortsKeysThatLeaveALongStemOneAtATime) {
  std::vector<std::string> keys(1000, std::string(3000, 'm'));
  for (size_t i = 0; i < keys.size(); ++i) keys[i][i * 7919 % 3000] = static_cast<char>('a' + (i % 26));
  expect_sorts(keys);
}

}  // namespace
}  // namespace prefixsort
