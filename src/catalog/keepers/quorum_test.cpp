#include "catalog/keepers/quorum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace prefixsort {
namespace {

std::vector<NodeId> first_nodes(size_t count) {
  std::vector<NodeId> nodes(count);
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

// One letter a keeper: Verified, Sound but restarted, Doubtful, Empty, - for no answer, x for given up.
KeeperAnswers answers_of(std::string_view letters) {
  KeeperAnswers answers;
  for (NodeId node = 0; node < letters.size(); ++node) {
    const size_t kind = std::string_view("EDSV").find(letters[node]);
    if (kind == std::string_view::npos) continue;
    answers[node].set_accepted(true);
    answers[node].set_standing(static_cast<keeper::Standing>(std::min<size_t>(kind, keeper::SOUND)));
    answers[node].set_verified(letters[node] == 'V');
    for (NodeId other = 0; other < letters.size(); ++other)
      if (letters[other] == 'x') answers[node].add_lost(other);
  }
  return answers;
}

bool suffice(std::string_view letters, const std::vector<NodeId>& required = {}) {
  const KeeperAnswers answers = answers_of(letters);
  keeper::Config config = majority_config(first_nodes(letters.size()));
  config.mutable_rules(0)->mutable_required()->Assign(required.begin(), required.end());
  return is_read_quorum(config, answers);
}

TEST(Quorum, ANewLeaderNeedsTwoOfEveryWriteQuorumOrOneThatHasNotRestarted) {
  for (const char* enough : {"VV-", "EEE", "SEE", "SDE", "SSx", "SSS-", "SSSS-", "VVV--", "SSSS--"})
    EXPECT_TRUE(suffice(enough)) << enough;
  for (const char* too_few : {"SS-", "VS-", "DD-", "V--", "S--", "SE-", "SD-", "EE-", "DE-", "Sx-", "VV--",
                              "SSD-", "VVS--", "SSSE--", "SSS---"})
    EXPECT_FALSE(suffice(too_few)) << too_few;
}

TEST(Quorum, CopiesWaitForEveryKeeperThatMayHaveKeptItsDisk) {
  for (const char* enough : {"DDD", "DDDS", "DDDE", "DDDx", "DDDDxS"}) EXPECT_TRUE(suffice(enough)) << enough;
  for (const char* too_few : {"DDD-", "DDDD-", "DDDD--", "DDDDD-"}) EXPECT_FALSE(suffice(too_few)) << too_few;
  EXPECT_FALSE(suffice("DD-", {0, 1}));
  EXPECT_TRUE(suffice("SD-", {0, 1}));
}

TEST(Quorum, KeepersOnRecordAsTheOnlyOnesNeedNobodyElse) {
  EXPECT_TRUE(suffice("SS-", {0, 1}));
  EXPECT_TRUE(suffice("SSS--", {0, 1, 2}));
  EXPECT_FALSE(suffice("V-V", {0, 1}));
  EXPECT_TRUE(suffice("SxS", {0, 1}));
}

TEST(Quorum, FewerThanMostKeepersGoOnOnlyIfAllTheRestAreGivenUp) {
  for (const char* enough : {"SSxx", "xVxV", "SSSxxx", "SExx", "SDxx", "Sxx", "Vxxx", "VVxxx", "SSxxxx"})
    EXPECT_TRUE(suffice(enough)) << enough;
  for (const char* too_few : {"VVx-", "Vxx-", "VVxx-", "VVVxx-", "xxx"})
    EXPECT_FALSE(suffice(too_few)) << too_few;
  EXPECT_TRUE(suffice("SS--", {0, 1}));
  EXPECT_FALSE(suffice("V-VV", {0, 1}));
  EXPECT_TRUE(suffice("Sxxx", {0, 1}));
}

TEST(Quorum, AMachineThatHasGoneBackDoesNotMakeUpForAnAbsentKeeper) {
  const auto suffice_with_first_behind = [](std::string_view letters) {
    KeeperAnswers answers = answers_of(letters);
    add_progress(&answers.at(1), 0, {1, 1});
    return is_read_quorum(majority_config(first_nodes(letters.size())), answers);
  };
  for (const char* enough : {"SVVV", "SSSS", "SVVx", "SVVV-", "EVV-"})
    EXPECT_TRUE(suffice_with_first_behind(enough)) << enough;
  for (const char* too_few : {"SVV-", "SSS-", "SVVV--"})
    EXPECT_FALSE(suffice_with_first_behind(too_few)) << too_few;
}

TEST(Quorum, GivingUpIsInDoubtOnlyIfAForgetfulKeeperMakesTheDifference) {
  const auto is_in_doubt = [](std::string_view letters) {
    return !find_doubt(majority_config(first_nodes(letters.size())), answers_of(letters)).forgetful.empty();
  };
  for (const char* some : {"DxS", "ExS", "Dxx", "SDxx", "DDDx", "SSDxx"})
    EXPECT_TRUE(is_in_doubt(some)) << some;
  for (const char* some : {"SxS", "Sxx", "SDE", "SSDx", "SSSDx"}) EXPECT_FALSE(is_in_doubt(some)) << some;
}

TEST(Quorum, KeepersThatWereGivenUpAreReplacedOneAtATime) {
  keeper::Config config = majority_config(first_nodes(6));
  for (const NodeId left : {4, 5}) config.mutable_rules(0)->add_required(left);
  const auto settle = [&](const std::vector<NodeId>& wanted, const KeeperHealth& health) {
    while (auto next = next_config(config, wanted, 0, health)) config = *next;
    EXPECT_EQ(members_of(config), NodeSet(wanted.begin(), wanted.end()));
  };
  settle({1, 2, 3, 4, 5, 6}, {.level = {4, 5, 6}, .failed = {0, 1, 2, 3}});
  EXPECT_TRUE(is_write_quorum(config, {4, 5}));
  EXPECT_FALSE(is_write_quorum(config, {1, 2, 3, 5, 6}));
  settle({2, 3, 4, 5, 6, 7}, {.level = {4, 5, 6, 7}, .failed = {1, 2, 3}});
  EXPECT_TRUE(config.rules(0).required().empty());
}

// The protocol in small. Each step lets a random set of keepers hear a leader, restarts one, or takes keeper
// 0 back to any of its earlier states.
class Model {
 public:
  Model(size_t keepers, unsigned seed)
      : random_(seed), disks_(keepers + 1), verified_(keepers + 1), wanted_(first_nodes(keepers)) {
    for (State& disk : disks_) disk.config = majority_config(wanted_);
    backups_.push_back(disks_[0]);
  }

  void step() {
    const size_t kind = random_() % 16;
    if (kind == 0) {
      disks_[0] = backups_[random_() % backups_.size()];
      verified_[0] = false;
    } else if (kind == 1) {
      verified_[random_() % disks_.size()] = false;
    } else if (kind == 2) {
      wanted_ = first_nodes(disks_.size());
      wanted_.erase(wanted_.begin() + static_cast<int>(random_() % disks_.size()));
    } else if (!leads_ || kind == 3) {
      elect();
    } else {
      const NodeSet reached = pick();
      KeeperHealth health{.level = reached, .failed = {}};
      for (NodeId node = 0; node < disks_.size(); ++node)
        if (!reached.contains(node)) health.failed.insert(node);
      const auto next = next_config(head_.config, wanted_, 0, health);
      if (next) head_.config = *next;
      write(random_() % 4 == 0 ? pick() : reached);
    }
  }

  size_t elections = 0;
  size_t losses = 0;

 private:
  struct State {
    Stamp stamp;
    std::vector<Stamp> history;
    keeper::Config config;
  };

  NodeSet pick() {
    NodeSet nodes;
    for (NodeId node = 0; node < disks_.size(); ++node)
      if (random_() % 3 != 0) nodes.insert(node);
    return nodes;
  }

  void elect() {
    leads_ = false;
    KeeperAnswers answers;
    const State* newest = nullptr;
    for (const NodeId node : pick()) {
      answers[node].set_accepted(true);
      answers[node].set_standing(keeper::SOUND);
      answers[node].set_verified(verified_[node]);
      if (newest == nullptr || disks_[node].stamp > newest->stamp) newest = &disks_[node];
    }
    if (newest == nullptr || !is_read_quorum(newest->config, answers)) return;
    ++elections;
    if (confirmed_ != Stamp{} && std::ranges::count(newest->history, confirmed_) == 0) ++losses;
    head_ = *newest;
    head_.stamp.epoch = elections;
    write(pick());
  }

  void write(const NodeSet& reached) {
    ++head_.stamp.sequence;
    head_.history.push_back(head_.stamp);
    for (const NodeId node : reached) {
      disks_[node] = head_;
      verified_[node] = true;
    }
    backups_.push_back(disks_[0]);
    leads_ = is_write_quorum(head_.config, reached);
    if (leads_) confirmed_ = head_.stamp;
  }

  std::mt19937 random_;
  std::vector<State> disks_;  // the keepers and a spare machine
  std::vector<bool> verified_;
  std::vector<State> backups_;
  std::vector<NodeId> wanted_;
  State head_;
  Stamp confirmed_;
  bool leads_ = false;
};

TEST(Quorum, NoConfirmedWriteIsLostWhileOneKeeperKeepsGoingBackInTime) {
  for (const size_t keepers : {3, 4, 5, 6}) {
    size_t elections = 0;
    for (unsigned seed = 0; seed < 3000; ++seed) {
      Model model(keepers, seed);
      for (int step = 0; step < 150; ++step) model.step();
      ASSERT_EQ(model.losses, 0) << keepers << " keepers, seed " << seed;
      elections += model.elections;
    }
    EXPECT_GT(elections, 30'000);
  }
}

}  // namespace
}  // namespace prefixsort
