#include "catalog/keepers/keeper_watch.h"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <random>

namespace prefixsort {
namespace {

constexpr Stamp kOld{1, 1};
constexpr Stamp kNew{1, 2};
constexpr int64_t kStepMs = 50;

// Keepers that poll one another over links which may be cut. Each step is one tick of them all.
class Watchers {
 public:
  explicit Watchers(size_t count) : stamps(count, kOld), nodes_(count) {
    std::iota(nodes_.begin(), nodes_.end(), 0);
    config = majority_config(nodes_);
    for (const NodeId node : nodes_) {
      watches_.emplace_back(node, 0);
      set(node, kOld);
    }
    run(2 * KeeperWatch::kLeaseMs);
    for (KeeperWatch& watch : watches_) spells_.push_back(watch.state(now_ms).spell);
  }

  void set(NodeId node, Stamp stamp) { watches_[node].follow(2, stamps[node] = stamp, config, now_ms); }
  void isolate(NodeId node) {
    for (const NodeId other : nodes_) cuts.insert({{node, other}, {other, node}});
  }
  void run(int64_t duration_ms) {
    for (const int64_t end_ms = now_ms + duration_ms; now_ms < end_ms; now_ms += kStepMs) {
      for (const NodeId from : nodes_) {
        const KeeperWatch::Round round = watches_[from].next_round(now_ms);
        for (const NodeId to : round.keepers) {
          if (cuts.contains({from, to})) continue;
          const keeper::Answer answer = watches_[to].serve(round.request, now_ms);
          if (!cuts.contains({to, from})) watches_[from].note_answer(to, answer, now_ms, now_ms);
        }
      }
    }
  }

  // As a leader that reaches just these keepers.
  bool may_confirm(const NodeSet& reached) {
    keeper::Request poll;
    poll.set_founding(2);
    set_stamp(poll.mutable_poll()->mutable_heard(), kNew);
    poll.mutable_poll()->mutable_about()->Assign(nodes_.begin(), nodes_.end());
    KeeperAnswers polls;
    for (const NodeId node : reached) polls[node] = watches_[node].serve(poll, now_ms);
    return is_known_widely(config, kNew, {}, polls);
  }
  bool may_elect(const NodeSet& reached) {
    KeeperAnswers answers;
    for (const NodeId node : reached) {
      const KeeperWatch::State state = watches_[node].state(now_ms);
      keeper::Answer& answer = answers[node];
      answer.set_accepted(true);
      answer.set_standing(keeper::SOUND);
      answer.set_config(config.SerializeAsString());
      set_stamp(answer.mutable_stamp(), stamps[node]);
      // Keeper 0 may have gone back in time with its memory, so it is always sure of itself.
      answer.set_verified(node == 0 || (state.is_unbroken && state.spell == spells_[node]));
      if (node != 0) set_stamp(answer.mutable_heard(), state.heard);
    }
    doubt_watchers(answers, config, {});
    return is_read_quorum(config, answers);
  }

  int64_t now_ms = 0;
  keeper::Config config;
  std::vector<Stamp> stamps;
  std::set<std::pair<NodeId, NodeId>> cuts;

 private:
  std::vector<NodeId> nodes_;
  std::deque<KeeperWatch> watches_;
  std::vector<uint64_t> spells_;
};

TEST(KeeperWatch, TwoOfThreeCanElectHoweverLongTheThirdIsGone) {
  Watchers three(3);
  three.set(0, kNew);  // as the leader died
  three.isolate(1);
  three.run(600'000);
  EXPECT_TRUE(three.may_elect({0, 2}));
}

TEST(KeeperWatch, AWriteWaitsOnlyForAKeeperThatMayNotKnowOfIt) {
  Watchers three(3);
  for (const NodeId node : {0, 1}) three.set(node, kNew);
  three.cuts = {{1, 2}, {2, 1}};
  EXPECT_FALSE(three.may_confirm({0, 1}));
  three.run(KeeperWatch::kLeaseMs);
  EXPECT_TRUE(three.may_confirm({0, 1}));

  Watchers told(3);
  for (const NodeId node : {0, 1}) told.set(node, kNew);
  EXPECT_TRUE(told.may_confirm({0, 1, 2}));

  Watchers long_gone(3);
  long_gone.isolate(2);
  long_gone.run(KeeperWatch::kLeaseMs);
  for (const NodeId node : {0, 1}) long_gone.set(node, kNew);
  EXPECT_TRUE(long_gone.may_confirm({0, 1}));
}

TEST(KeeperWatch, OneThatWatchesOtherKeepersIsNotBelieved) {
  const std::vector<NodeId> before = {0, 1, 2, 3};
  const std::vector<NodeId> after = {0, 1, 2, 3, 4};
  KeeperAnswers answers;
  answers[2].set_verified(true);
  answers[2].set_config(majority_config(before).SerializeAsString());
  doubt_watchers(answers, majority_config(before), {});
  EXPECT_TRUE(answers[2].verified());
  doubt_watchers(answers, majority_config(after), {});
  EXPECT_FALSE(answers[2].verified());
}

TEST(KeeperWatch, NoConfirmedWriteIsHiddenByOneKeeperThatForgetsIt) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    const NodeId count = seed % 2 == 0 ? 3 : 5;
    Watchers keepers(count);
    const auto shake = [&] {
      keepers.cuts.clear();
      for (NodeId link = 0; link < count * count; ++link)
        if (random() % 4 < seed / 2 % 5) keepers.cuts.emplace(link / count, link % count);
      keepers.run(static_cast<int64_t>(random() % 1500));
    };
    NodeSet writers = {0};
    NodeSet electors = {0};
    for (NodeId node = 1; node < count; ++node) (node <= count / 2 ? writers : electors).insert(node);
    shake();
    for (const NodeId node : writers) keepers.set(node, kNew);
    const int64_t written_ms = keepers.now_ms;
    while (!keepers.may_confirm(writers)) {
      ASSERT_LE(keepers.now_ms - written_ms, KeeperWatch::kLeaseMs) << seed;
      shake();
    }
    keepers.set(0, kOld);
    keepers.cuts.clear();
    for (const NodeId node : writers)
      if (node != 0) keepers.isolate(node);
    keepers.run(static_cast<int64_t>(random() % 1500));
    ASSERT_FALSE(keepers.may_elect(electors)) << seed;
  }
}

}  // namespace
}  // namespace prefixsort
