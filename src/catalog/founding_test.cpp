#include "catalog/founding.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr Founding kOurs = 10;
constexpr Founding kTheirs = 20;
constexpr Founding kUpgraded = 31;

Founding choose(const std::vector<Founding>& folders, Founding served, Founding in_etcd = kNoFounding) {
  KeeperAnswers answers;
  for (NodeId node = 0; node < folders.size(); ++node) {
    answers[node].set_founding(folders[node]);
    if (folders[node] == kNoFounding) answers[node].set_served(served);
  }
  return choose_founding(answers, folders.size(), in_etcd);
}

TEST(Founding, MostKeepersDecideAndOneOnlyIfNothingContradictsIt) {
  EXPECT_EQ(choose({kTheirs, kOurs, kOurs, kOurs}, kNoFounding, kTheirs), kOurs);
  EXPECT_EQ(choose({kOurs, kOurs, kOurs, 0}, kTheirs), kOurs);
  EXPECT_EQ(choose({0, 0, 0, kOurs}, kOurs, kTheirs), kOurs);
  EXPECT_EQ(choose({0, 0, 0, kOurs}, kNoFounding), kOurs);
  EXPECT_EQ(choose({kTheirs, 0, 0, kOurs}, kOurs), kOurs);
  EXPECT_EQ(choose({0, 0, 0, 0}, kNoFounding, kOurs), kOurs);
  EXPECT_EQ(choose({0, 0, 0, kTheirs}, kOurs), kNoFounding);
  EXPECT_EQ(choose({0, 0, 0, kTheirs}, kNoFounding, kOurs), kNoFounding);
}

TEST(Founding, FoldersOfEarlierReleasesJoinOnlyACatalogueThatWasUpgraded) {
  constexpr Founding kOld = kUnnamedFounding;
  const Founding named = choose({kOld, kOld, kOld, kUpgraded}, kNoFounding, kOld);
  EXPECT_TRUE(named != kOld && named != kUpgraded && may_join(kOld, named));
  EXPECT_TRUE(may_join(kOld, choose({kOld, kOld, kOld, 0}, kOurs)));
  EXPECT_EQ(choose({kOld, kOld, kOld, kUpgraded}, kNoFounding, kUpgraded), kUpgraded);
  EXPECT_FALSE(may_join(kOld, choose({0, 0, 0}, kNoFounding)));
}

keeper::Config with_gaps(const std::vector<std::pair<Stamp, uint64_t>>& gaps) {
  keeper::Config config;
  config.set_founding(kOurs);
  for (const auto& [after, epoch] : gaps) {
    set_stamp(config.add_gaps()->mutable_after(), after);
    config.mutable_gaps()->rbegin()->set_epoch(epoch);
  }
  return config;
}

TEST(Founding, OnlyRecordsThatTheCatalogueDescendsFromMayBeOverwritten) {
  const keeper::Config config = with_gaps({{{2, 7}, 1500}});
  const std::string before = with_gaps({}).SerializeAsString();
  EXPECT_FALSE(is_given_up(config, {2, 7}, before));
  EXPECT_FALSE(is_given_up(config, {1501, 9}, config.SerializeAsString()));
  EXPECT_TRUE(is_given_up(config, {2, 8}, before));
  EXPECT_TRUE(is_given_up(config, {2, 8}, ""));
  EXPECT_TRUE(is_given_up(config, {3000, 8}, before));
  // The same backup was restored twice.
  EXPECT_TRUE(is_given_up(config, {1700, 9}, with_gaps({{{2, 7}, 1700}}).SerializeAsString()));
}

}  // namespace
}  // namespace prefixsort
