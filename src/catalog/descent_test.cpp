#include "catalog/descent.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

CatalogState founded() {
  CatalogState state{{1, 5}, majority_config(std::vector<NodeId>{0, 1, 2, 3})};
  state.config.set_founding(42);
  add_term(state.config, {1, 1});
  return state;
}

CatalogState elect(CatalogState state, uint64_t epoch, uint64_t writes = 3) {
  if (epoch >= state.stamp.epoch + 1000) add_gap(state.config, state.stamp, epoch);
  add_term(state.config, {epoch, state.stamp.sequence + 1});
  state.stamp = {epoch, state.stamp.sequence + 1 + writes};
  return state;
}

KeeperAnswers sound_keepers(const std::vector<CatalogState>& states) {
  KeeperAnswers answers;
  for (const CatalogState& state : states) {
    keeper::Answer& answer = answers[static_cast<NodeId>(answers.size())];
    answer.set_standing(keeper::SOUND);
    set_stamp(answer.mutable_stamp(), state.stamp);
    answer.set_config(state.config.SerializeAsString());
  }
  return answers;
}

// The epoch of the records that a leader would take, or 0 if it would wait.
uint64_t taken(KeeperAnswers answers, const CatalogState& in_etcd = {}) {
  return discount_other_histories(answers, in_etcd).undecided ? 0 : newest_of(answers).second.stamp().epoch();
}

TEST(Descent, TheNewestOfOneHistoryWinsAloneHoweverFarAhead) {
  const CatalogState old = founded();
  CatalogState newest = old;
  for (uint64_t epoch = 2; epoch < 100; ++epoch) {
    newest = elect(newest, epoch);
    EXPECT_EQ(taken(sound_keepers({old, old, old, newest}), old), epoch);
  }
}

TEST(Descent, KeepersThatNeverStoppedOutweighAHistoryThatIsTooFarAheadToCompare) {
  const CatalogState start = founded();
  const CatalogState live = elect(start, 2);
  CatalogState other = start;
  for (uint64_t epoch = 2; epoch < 100; ++epoch) other = elect(other, epoch);
  KeeperAnswers answers = sound_keepers({other, live, live, live});
  for (const NodeId node : {1, 2}) answers[node].set_verified(true);
  EXPECT_EQ(taken(answers, live), 99);
  answers[3].set_verified(true);
  EXPECT_EQ(taken(answers, live), 2);
}

TEST(Descent, ACopyThatIsTooFarAheadToCompareDoesNotOutweighEtcdAndSoundKeepers) {
  const CatalogState live = elect(founded(), 2);
  CatalogState other = founded();
  for (uint64_t epoch = 2; epoch < 100; ++epoch) other = elect(other, epoch);
  KeeperAnswers answers = sound_keepers({other, live, live, live});
  answers[0].set_standing(keeper::DOUBTFUL);
  EXPECT_EQ(taken(answers, live), 2);
  EXPECT_EQ(taken(answers, other), 99);
  answers.erase(3);
  EXPECT_EQ(taken(answers, live), 0);
}

TEST(Descent, ATermThatWasNeverConfirmedIsNoHistory) {
  const CatalogState start = founded();
  const CatalogState failed = elect(start, 2, 0);
  EXPECT_EQ(taken(sound_keepers({failed, failed, elect(start, 3)}), failed), 3);
}

TEST(Descent, AnAbandonedHistoryLosesWithOrWithoutGaps) {
  const CatalogState start = founded();
  for (const auto& [used, abandoned] : {std::pair(2, 7), {1200, 1900}}) {
    const CatalogState live = elect(start, used);
    const CatalogState other = elect(start, abandoned);
    EXPECT_EQ(taken(sound_keepers({other, live, live, live})), used);
    EXPECT_EQ(taken(sound_keepers({other, other, other, live}), live), used);
    EXPECT_EQ(taken(sound_keepers({other, other, live, live})), 0);
  }
}

TEST(Descent, OneBackupOfAnotherHistoryLosesAmongBackups) {
  const CatalogState start = founded();
  const CatalogState live = elect(start, 1200);
  KeeperAnswers answers = sound_keepers({elect(start, 1900), live, live, live});
  for (auto& [node, answer] : answers) answer.set_standing(keeper::DOUBTFUL);
  EXPECT_EQ(taken(answers), 1200);
}

TEST(Descent, EqualStampsOfTwoHistoriesAreToldApart) {
  const CatalogState start = founded();
  const CatalogState live = elect(start, 2);
  KeeperAnswers answers = sound_keepers({elect(start, 2), live, live, live});
  EXPECT_TRUE(discount_other_histories(answers, live).has_discounted);
  EXPECT_EQ(newest_of(answers).first, 1);
}

TEST(Descent, AGapPassesOverWritesOnlyIfItWasMadeOnTheseHosts) {
  const CatalogState start = founded();
  const CatalogState passed_over = elect(start, 2);
  KeeperAnswers answers = sound_keepers({elect(start, 1500), passed_over, passed_over, passed_over});
  EXPECT_EQ(taken(answers), 1500);
  EXPECT_EQ(taken(answers, passed_over), 0);
  answers[0].set_has_foreign_gap(true);
  EXPECT_EQ(taken(answers), 2);
}

}  // namespace
}  // namespace prefixsort
