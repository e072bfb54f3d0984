#include "catalog/keepers/descent.h"

#include <gtest/gtest-spi.h>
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
  if (epoch >= state.stamp.epoch + 1000) add_gap(state.config, state.stamp, epoch, 0);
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
    EXPECT_EQ(taken(sound_keepers({other, other, live, live}), live), used);
    EXPECT_EQ(taken(sound_keepers({other, other, live, live})), 0);
  }
}

TEST(Descent, OneMachineWithItsEtcdMemberDoesNotOutweighTheRest) {
  const CatalogState start = founded();
  const CatalogState low = elect(start, 2);
  const CatalogState high = elect(start, 7);
  EXPECT_EQ(taken(sound_keepers({high, low, low, low}), high), 2);
  EXPECT_EQ(taken(sound_keepers({high, low}), high), 0);
  EXPECT_EQ(taken(sound_keepers({low, high, high, high}), low), 0);
  EXPECT_EQ(taken(sound_keepers({elect(start, 1500), low, low, low}), elect(start, 1500)), 0);
  for (const CatalogState& beside_etcd : {high, low}) {
    KeeperAnswers answers = sound_keepers({beside_etcd, low, low, low});
    EXPECT_TRUE(discount_other_histories(answers, elect(high, 8)).has_discounted_etcd);
  }
}

CatalogState write_at(CatalogState state, int64_t day, int writes) {
  while (writes-- > 0) state.stamp.sequence = next_sequence(state.stamp.sequence, day * 86'400'000);
  return state;
}

TEST(Descent, AForkWithinOneTermShowsHoweverManyElectionsFollow) {
  const CatalogState monday = write_at(founded(), 1, 5);
  const CatalogState live = write_at(monday, 3, 2);
  CatalogState other = write_at(monday, 2, 500);
  EXPECT_GT(live.stamp, other.stamp);
  for (uint64_t epoch = 2; epoch < 100; ++epoch) {
    other = elect(other, epoch);
    EXPECT_EQ(taken(sound_keepers({other, live, live, live}), other), 1);
    EXPECT_EQ(taken(sound_keepers({other, live, live}), other), 1);
  }
}

TEST(KnownIssue, AForkWithinOneTermShowsWhileTheClocksAreBehind) {
  const CatalogState monday = write_at(founded(), 1, 5);
  const CatalogState live = write_at(monday, 1, 2);
  KeeperAnswers answers = sound_keepers({write_at(monday, 2, 500), live, live, live});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(discount_other_histories(answers, live).has_discounted), "discounted");
}

TEST(Descent, WritesThatWereNeverConfirmedAreNoHistoryWhateverTheClocksSay) {
  const CatalogState start = write_at(founded(), 5, 5);
  for (const int64_t day : {1, 5, 900}) {
    const CatalogState live = elect(start, 3);
    const CatalogState unconfirmed = write_at(start, day, 1);
    EXPECT_GT(unconfirmed.stamp, start.stamp);
    EXPECT_EQ(taken(sound_keepers({live, unconfirmed, elect(start, 2, 0)})), 3);
    EXPECT_EQ(taken(sound_keepers({live, unconfirmed}), live), 3);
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
  CatalogState recovered = elect(start, 1500);
  recovered.config.mutable_rules(0)->add_required(0);
  KeeperAnswers answers = sound_keepers({recovered, passed_over, passed_over, passed_over});
  EXPECT_EQ(taken(answers), 1500);
  EXPECT_EQ(taken(answers, passed_over), 0);
  answers = sound_keepers({elect(start, 1500), passed_over, passed_over, passed_over});
  for (auto& [node, answer] : answers) answer.set_standing(keeper::DOUBTFUL);
  EXPECT_EQ(taken(answers), 1500);
  answers[0].set_has_foreign_gap(true);
  EXPECT_EQ(taken(answers), 2);
}

TEST(Descent, ASoleKeeperWaitsForOneThatHasWrittenSinceItWasGivenUp) {
  const CatalogState start = write_at(founded(), 1, 5);
  CatalogState alone = start;
  add_gap(alone.config, start.stamp, 1500, int64_t{3} * 86'400'000);
  add_term(alone.config, alone.stamp = {1500, start.stamp.sequence + 1});
  alone.config.mutable_rules(0)->add_required(0);
  for (const int64_t day : {2, 4}) {
    const CatalogState other = write_at(elect(start, 2), day, 2);
    EXPECT_EQ(taken(sound_keepers({alone, other, other, other}), alone), day == 2 ? 1500 : 0);
    EXPECT_EQ(taken(sound_keepers({alone, other}), alone), day == 2 ? 1500 : 0);
  }
  EXPECT_EQ(taken(sound_keepers({alone, write_at(alone, 4, 2)}), alone), 1500);
}

TEST(Descent, OneMachinesGapDoesNotOutweighKeepersThatWouldHaveSeenIt) {
  const CatalogState live = elect(founded(), 2);
  KeeperAnswers answers = sound_keepers({elect(founded(), 1500), live, live, live});
  for (const bool is_foreign : {false, true}) {
    answers[0].set_has_foreign_gap(is_foreign);
    EXPECT_EQ(taken(answers), 2);
    EXPECT_EQ(taken(answers, live), 2);
  }
}

TEST(Descent, TwoRestoresOfOneBackupThatDrawTheSameEpochAreToldApart) {
  const CatalogState backup = founded();
  const CatalogState live = elect(backup, 1812);
  const CatalogState given_up = elect(elect(backup, 1812), 3747);
  EXPECT_EQ(taken(sound_keepers({live, live, live, given_up}), live), 1812);
  EXPECT_TRUE(is_given_up(live.config, live.stamp, elect(backup, 1812).config.SerializeAsString()));
}

}  // namespace
}  // namespace prefixsort
