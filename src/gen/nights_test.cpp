#include "gen/nights.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/error.h"

namespace prefixsort {
namespace {

using Keys = std::multiset<std::string>;
constexpr uint64_t kShards = 4;

Keys shard_of(const NightsRecipe& recipe, uint64_t shard, std::string_view kind = "urls") {
  std::stringstream text;
  generate_night({&find_key_kind(kind), 5, 2'000'000, kShards}, recipe, shard, 1 + shard,
                 [&](std::string_view lines) { text << lines; });
  Keys keys;
  for (std::string key; std::getline(text, key);) keys.insert(key);
  return keys;
}

Keys night(const std::string& list, NightLines lines = NightLines::kAll) {
  Keys keys;
  for (uint64_t shard = 0; shard < kShards; ++shard)
    keys.merge(shard_of({.nights = parse_nights(list), .lines = lines}, shard));
  return keys;
}

double share_in(const Keys& keys, const Keys& others) {
  const auto found =
      std::ranges::count_if(keys, [&](const std::string& key) { return others.contains(key); });
  return static_cast<double>(found) / keys.size();
}

TEST(Nights, EachIsTheOneBeforeLessTheRemovedPlusTheAdded) {
  struct Step {
    std::string name;
    double added, removed;
  };
  std::string list = "first";
  Keys keys = night(list);
  for (const Step& step : std::vector<Step>{{"appended", 0.02, 0},
                                            {"moved", 0.02, 0.01},
                                            {"unchanged", 0, 0},
                                            {"rewritten", 0.02, 0.01},
                                            {"new", 0.95, 1},
                                            {"moved", 0.02, 0.01}}) {
    list += "," + step.name;
    SCOPED_TRACE(list);
    const Keys added = night(list, NightLines::kAdded);
    const Keys removed = night(list, NightLines::kRemoved);
    EXPECT_NEAR(added.size(), step.added * keys.size(), step.added * keys.size() / 10);
    EXPECT_NEAR(removed.size(), step.removed * keys.size(), step.removed * keys.size() / 2);
    for (const std::string& key : removed) keys.erase(key);
    keys.insert(added.begin(), added.end());
    EXPECT_TRUE(keys == night(list));
  }
}

TEST(Nights, OnlyAMoveTakesLinesToOtherShards) {
  const Keys first = shard_of({parse_nights("first")}, 1);
  EXPECT_GT(share_in(shard_of({parse_nights("first,rewritten")}, 1), first), 0.97);
  EXPECT_NEAR(share_in(shard_of({parse_nights("first,moved")}, 1), first), 1.0 / kShards, 0.05);
}

TEST(Nights, AddedKeysCanAllBeUnderOneHost) {
  const NightsRecipe recipe{
      .nights = parse_nights("first,appended:3"), .one_host = true, .lines = NightLines::kAdded};
  const Keys added = shard_of(recipe, 0, "captures");
  ASSERT_GT(added.size(), 10);
  EXPECT_TRUE(added.rbegin()->starts_with(added.begin()->substr(0, added.begin()->find('/'))));
}

TEST(Nights, AWrongListIsRefused) {
  EXPECT_EQ(parse_nights("first,moved:29").size(), 30);
  for (const char* list :
       {"", "moved", "first,", "first,moved:", "first,moved:0", "first,moved:2x", "first,x"})
    EXPECT_THROW(parse_nights(list), Error) << list;
}

}  // namespace
}  // namespace prefixsort
