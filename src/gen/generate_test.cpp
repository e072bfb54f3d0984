#include "gen/generate.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "strings/entry.h"

namespace prefixsort {
namespace {

std::string generate(const KeyRecipe& recipe, uint64_t shard = 0, unsigned threads = 2) {
  std::string text;
  generate_shard(recipe, shard, threads, [&](std::string_view lines) { text += lines; });
  return text;
}

std::vector<std::string_view> keys_of(std::string_view text) {
  std::vector<std::string_view> keys;
  for (; !text.empty(); text.remove_prefix(keys.back().size() + 1))
    keys.push_back(text.substr(0, text.find('\n')));
  return keys;
}

TEST(Generate, EachKindStopsAtTheFirstLineEndAndIgnoresThreads) {
  for (const KeyKind& kind : key_kinds()) {
    SCOPED_TRACE(kind.name);
    const KeyRecipe recipe{&kind, 7, 14'000'000, 2};
    const std::string text = generate(recipe, 1, 1);
    const std::vector<std::string_view> keys = keys_of(text);
    EXPECT_TRUE(text.ends_with('\n'));
    EXPECT_GE(text.size(), 7'000'000);
    EXPECT_LT(text.size() - keys.back().size() - 1, 7'000'000);
    EXPECT_LE(std::ranges::max(keys, {}, &std::string_view::size).size(), kMaxKeyBytes);
    EXPECT_TRUE(text == generate(recipe, 1, 5));
  }
}

TEST(Generate, SeedsAndShardsDiffer) {
  for (const KeyKind& kind : key_kinds()) {
    const std::string text = generate({&kind, 1, 20'000, 2}, 0);
    EXPECT_TRUE(text != generate({&kind, 1, 20'000, 2}, 1)) << kind.name;
    EXPECT_TRUE(text != generate({&kind, 2, 20'000, 2}, 0)) << kind.name;
  }
}

TEST(Generate, NoBytesMeansNoKeys) { EXPECT_EQ(generate({&find_key_kind("urls"), 1, 0}), ""); }

TEST(Generate, HalfOfTheDuplicatesAreOneKey) {
  const std::string text = generate({&find_key_kind("duplicates"), 3, 1'000'000});
  const std::vector<std::string_view> keys = keys_of(text);
  const std::multiset<std::string_view> all(keys.begin(), keys.end());
  size_t most = 0;
  for (size_t i = 0; i < 30; ++i) most = std::max(most, all.count(keys[i]));
  EXPECT_NEAR(static_cast<double>(most) / keys.size(), 0.53, 0.03);
}

TEST(Generate, TwinsLieInNeighbouringShards) {
  const KeyRecipe recipe{&find_key_kind("twins"), 3, 200'000, 2};
  const std::string left = generate(recipe, 0);
  const std::string right = generate(recipe, 1);
  const std::vector<std::string_view> left_keys = keys_of(left);
  const std::vector<std::string_view> right_keys = keys_of(right);
  ASSERT_EQ(left_keys.size(), right_keys.size());
  for (size_t i = 0; i < left_keys.size(); ++i) {
    EXPECT_EQ(left_keys[i].substr(0, 4), right_keys[i].substr(0, 4));
    EXPECT_NE(left_keys[i], right_keys[i]);
  }
}

}  // namespace
}  // namespace prefixsort
