// What single faults cost, and what they do to the report, on eight simulated nodes.
#include <gtest/gtest.h>

#include "job/test_leader.h"

namespace prefixsort {
namespace {

constexpr NodeId kNodes = 8;
constexpr uint32_t kRanges = 240;

class Recovery : public testing::Test {
 protected:
  void start(pb::InputKind kind) {
    catalog_.record.set_id(kSimulatedJob);
    catalog_.record.set_nodes(kNodes);
    catalog_.record.mutable_spec()->set_input_kind(kind);
    catalog_.record.mutable_spec()->set_patience_ms(patience_ms_);
    *catalog_.record.mutable_local_nodes() = to_id_set({0, 1, 2, 3, 4, 5, 6, 7});
    elect();
  }

  void elect() {
    const auto committed = [this] {
      crashed_ = leader_->machine()->crashed(true);
      if (catalog_.crashed.empty())
        EXPECT_LE(nodes_.sort_bytes(), sort_bound(ranges_ * nodes_.prefix_sum(), kNodes));
      kept_ranges_ = leader_->machine()->scheduler()->kept_ranges();
    };
    leader_ = std::make_shared<SimulatedLeader>(
        time_, nodes_, catalog_,
        SimulatedLeader::Hooks{.make_plan = [this](const SourceSet&) { return even_plan(ranges_, 1 << 20); },
                               .commanded = [this](const NodeCommand& one) { commands_.push_back(one); },
                               .committed = committed});
    leader_->start();
  }

  void wake_one_by_one() {
    for (NodeId node = 1; node < kNodes; ++node) {
      nodes_.alter(node).paused = true;
      time_.after(int64_t{450} * node, [this, node] { nodes_.alter(node).paused = false; });
    }
  }

  void run_until(const std::function<bool()>& reached) {
    while (!reached()) {
      time_.step();
      ASSERT_EQ(catalog_.failure, "");
      ASSERT_LT(time_.now_ms(), 300'000);
    }
  }
  void run_to_share(double share) {
    run_until([&] {
      const auto& scheduler = leader_->machine()->scheduler();
      return scheduler && scheduler->share_done() >= share;
    });
    commands_.clear();
  }
  void run_for(int64_t ms) {
    run_until([&, end_ms = time_.now_ms() + ms] { return time_.now_ms() > end_ms; });
  }
  pb::JobView progress() const {
    pb::JobView view;
    leader_->machine()->describe_progress(view);
    return view;
  }
  void run_to_commit() {
    run_until([&] { return catalog_.manifest.has_value(); });
  }
  size_t commands(pb::Request::BodyCase kind) const {
    return std::ranges::count(commands_, kind, [](const auto& one) { return one.request.body_case(); });
  }
  bool repeats_a_range() const {
    std::set<uint32_t> seen;
    return std::ranges::any_of(commands_, [&](const NodeCommand& one) {
      return one.request.has_run_range() && !seen.insert(one.request.run_range().range()).second;
    });
  }

  // Three at a time on each node, the ranges take about 11 s.
  Timeline time_{1};
  SimulatedNodes nodes_{time_, kNodes, kNodes, {1 << 20, 2, 1000, 100, 600, 100}};
  SimulatedCatalog catalog_;
  std::shared_ptr<SimulatedLeader> leader_;
  std::vector<NodeCommand> commands_;
  uint32_t ranges_ = kRanges;
  uint64_t patience_ms_ = 600'000;
  std::set<NodeId> crashed_;
  uint32_t kept_ranges_ = 0;
};

TEST_F(Recovery, ALeaderThatIsShortOfMemoryOwnsNoRange) {
  catalog_.leader = 3;
  start(pb::INPUT_SHARED);
  run_to_commit();
  std::set<NodeId> owners;
  for (const NodeCommand& command : commands_) {
    if (command.request.has_run_range()) owners.insert(command.node);
  }
  EXPECT_EQ(owners, (std::set<NodeId>{0, 1, 2, 4, 5, 6, 7}));
}

TEST_F(Recovery, OnlyAnOwnersFirstRangesAreStaggered) {
  start(pb::INPUT_LOCAL);
  run_to_commit();
  std::vector<uint64_t> ahead;
  for (const NodeCommand& one : commands_) {
    if (one.node == 3 && one.request.has_run_range()) ahead.push_back(one.request.run_range().bytes_ahead());
  }
  ASSERT_GT(ahead.size(), 3U);
  EXPECT_GT(ahead[1], 0U);
  EXPECT_EQ(ahead[2], 2 * ahead[1]);
  EXPECT_EQ(std::ranges::count(ahead, 0), std::ssize(ahead) - 2);
}

TEST_F(Recovery, AFailedTaskIsNoCrash) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.5);
  nodes_.alter(3).tasks_to_fail = 2;
  run_to_commit();
  EXPECT_EQ(nodes_[3].tasks_to_fail, 0U);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, AStragglerIsNoCrash) {
  start(pb::INPUT_SHARED);
  run_to_share(0.3);
  nodes_.alter(3).slow = true;
  run_to_commit();
  EXPECT_GT(commands(pb::Request::kSortSplits), 0U);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, ASlowOriginIsNamedEvenIfNothingCanReplaceIt) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.3);
  EXPECT_TRUE(progress().stragglers().empty());
  EXPECT_EQ(progress().waiting_for(), "");
  nodes_.alter(3).slow = true;
  run_until([&] { return !progress().stragglers().empty(); });
  EXPECT_EQ(progress().stragglers(0), 3U);
  EXPECT_EQ(progress().waiting_for(), "keys from n3");
}

TEST_F(Recovery, SoIsANodeThatSeldomRuns) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.3);
  for (int stop = 0; stop < 4; ++stop) {
    nodes_.alter(3).paused = true;
    run_for(5000);
    if (stop > 0) EXPECT_EQ(std::ranges::count(progress().stragglers(), 3U), 1);
    nodes_.alter(3).paused = false;
    run_for(500);
  }
}

TEST_F(Recovery, AStragglerThatTheBudgetCannotReplaceIsWaitedFor) {
  ranges_ = 6 * kNodes;
  nodes_.leave_nothing_over();
  start(pb::INPUT_SHARED);
  run_until([&] { return commands(pb::Request::kRunRange) > 0; });
  nodes_.alter(3).slow = true;
  run_to_commit();
  EXPECT_EQ(commands(pb::Request::kSortSplits), kNodes);
  EXPECT_TRUE(crashed_.empty());
}

// All of its ranges are under way at once, and they leave nothing over.
class TightJob : public Recovery {
 protected:
  void begin(pb::InputKind kind) {
    ranges_ = 3 * kNodes;
    nodes_.leave_nothing_over();
    start(kind);
    run_until([&] { return commands(pb::Request::kRunRange) == ranges_; });
  }
  size_t attempts_but_races() const {
    return std::ranges::count_if(commands_, [](const NodeCommand& one) {
      return one.request.has_run_range() && !one.request.run_range().race();
    });
  }
};

TEST_F(TightJob, WaitsForAPausedNodeAndRepeatsNothing) {
  begin(pb::INPUT_SHARED);
  nodes_.alter(3).paused = true;
  run_for(60'000);
  const pb::JobView view = progress();
  EXPECT_TRUE(view.phase().starts_with("waiting: no word from n3")) << view.phase();
  nodes_.alter(3).paused = false;
  run_to_commit();
  EXPECT_EQ(attempts_but_races(), ranges_);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(TightJob, PassesTheBoundOnceANodeHasBeenSilentForAllOfItsPatience) {
  patience_ms_ = 30'000;
  begin(pb::INPUT_SHARED);
  nodes_.alter(3).paused = true;
  run_for(30'000);
  EXPECT_TRUE(catalog_.crashed.empty());
  run_until([&] { return !catalog_.crashed.empty(); });
  // It stays a crash if the node returns, and under the next leader.
  nodes_.alter(3).paused = false;
  elect();
  run_to_commit();
  EXPECT_EQ(crashed_, std::set<NodeId>{3});
}

TEST_F(TightJob, PassesTheBoundOnceANodeHasRestarted) {
  begin(pb::INPUT_SHARED);
  nodes_.kill(3);
  run_for(10'000);
  EXPECT_TRUE(catalog_.crashed.empty());
  nodes_.alter(3).alive = true;
  run_to_commit();
  EXPECT_EQ(crashed_, std::set<NodeId>{3});
}

TEST_F(TightJob, GoesOnWithItsAttemptsUnderEachNewLeader) {
  begin(pb::INPUT_LOCAL);
  nodes_.alter(3).paused = true;
  for (int leaders = 0; leaders < 3; ++leaders) {
    run_for(3000);
    elect();
  }
  nodes_.alter(3).paused = false;
  run_to_commit();
  EXPECT_EQ(attempts_but_races(), ranges_);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(TightJob, KeepsItsSurplusUnderALeaderThatHasNoRangeToHandOut) {
  begin(pb::INPUT_LOCAL);
  const int64_t surplus_bytes = leader_->machine()->budget().surplus_bytes();
  elect();
  run_until([&] { return commands(pb::Request::kAwaitRange) == ranges_; });
  EXPECT_GE(leader_->machine()->budget().surplus_bytes(), surplus_bytes);
}

TEST_F(TightJob, GoesOnUnderALeaderThatAtFirstHearsNoNode) {
  begin(pb::INPUT_LOCAL);
  for (NodeId node = 0; node < kNodes; ++node) nodes_.alter(node).paused = true;
  elect();
  run_for(10'000);
  for (NodeId node = 0; node < kNodes; ++node) nodes_.alter(node).paused = false;
  run_to_commit();
  EXPECT_EQ(attempts_but_races(), ranges_);
}

TEST_F(TightJob, WaitsForACutLink) {
  begin(pb::INPUT_LOCAL);
  for (NodeId node = 0; node < kNodes; node += 2) nodes_.cut(node, node + 1);
  run_for(60'000);
  nodes_.mend_cuts();
  run_to_commit();
  EXPECT_EQ(attempts_but_races(), ranges_);
}

TEST_F(TightJob, FailsWithinTheBoundIfItsWorkKeepsFailing) {
  patience_ms_ = 30'000;
  begin(pb::INPUT_LOCAL);
  for (NodeId node = 0; node < kNodes; ++node) nodes_.alter(node).pulls_to_fail = kRanges;
  while (catalog_.failure.empty() && time_.now_ms() < 60'000) time_.step();
  EXPECT_NE(catalog_.failure.find("cannot pay"), std::string::npos) << catalog_.failure;
  EXPECT_LE(nodes_.sort_bytes(), sort_bound(ranges_ * nodes_.prefix_sum(), kNodes));
  EXPECT_TRUE(leader_->machine()->crashed(true).empty());
}

TEST_F(Recovery, AFailedSyncIsPaidForEvenByAJobOfOneRange) {
  ranges_ = 1;
  start(pb::INPUT_LOCAL);
  run_until([&] { return commands(pb::Request::kRunRange) > 0; });
  nodes_.alter(commands_.back().node).tasks_to_fail = 1;
  run_to_commit();
  EXPECT_EQ(commands(pb::Request::kSyncSource), kNodes + 1);
  EXPECT_EQ(commands(pb::Request::kRunRange), 1U);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, NodesThatReportInOneByOneCostTheBudgetNothing) {
  catalog_.record.mutable_spec()->set_input(std::string(4096, 'x'));
  wake_one_by_one();
  start(pb::INPUT_LOCAL);
  run_to_commit();
  EXPECT_EQ(commands(pb::Request::kSortSplits), kNodes);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, NorDoTheHoldersOfADatasetsChunks) {
  constexpr uint64_t kChunksJob = 5;
  catalog_.record.set_chunks_job(kChunksJob);
  for (uint64_t number = 0; number < uint64_t{300} * kNodes; ++number) {
    pb::Chunk& chunk = *catalog_.dataset.add_chunks();
    chunk.set_id(number << 50);  // as long to name as a real one
    for (const uint64_t holder : {number, number + 1})
      nodes_.store(holder % kNodes, file_name(kChunksJob, pb::KIND_CHUNK, chunk.id()), {});
  }
  wake_one_by_one();
  start(pb::INPUT_DATASET);
  run_to_commit();
  EXPECT_EQ(commands(pb::Request::kSortSplits), kNodes - 1);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, TailsThatAnAttemptHasHadCountAsRepeatedInTheNext) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.5);
  nodes_.alter(3).tasks_to_fail_late = 1;
  run_to_commit();
  const auto owing = std::ranges::count_if(commands_, [](const NodeCommand& one) {
    return one.request.run_range().funds().earlier().copy_bytes() > 0;
  });
  EXPECT_EQ(owing, 1);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, BothEndsOfACutLinkSitOut) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.3);
  nodes_.cut(2, 5);
  run_to_commit();
  const auto ranges_at_the_cut = std::ranges::count_if(commands_, [](const NodeCommand& one) {
    return one.request.has_run_range() && (one.node == 2 || one.node == 5);
  });
  EXPECT_LE(ranges_at_the_cut, 2 * 3);
  EXPECT_LT(time_.now_ms(), 20'000);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, ALostOwnersRangesAreSortedAfreshWhileOthersAreOpen) {
  start(pb::INPUT_SHARED);
  run_to_share(0.7);
  nodes_.kill(3);
  run_to_commit();
  EXPECT_EQ(commands(pb::Request::kRebuild), 0U);
  EXPECT_EQ(crashed_, std::set<NodeId>{3});
}

TEST_F(Recovery, ALostOwnersRangesAreRebuiltWhileItsInputIsAway) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.7);
  nodes_.kill(3);
  run_until([&] { return commands(pb::Request::kRebuild) > kRanges / kNodes / 2; });
}

TEST_F(Recovery, RangesAreGatheredWhileInputIsAwayAndThenOwnedWhereTheyLie) {
  nodes_.credit_bytes_per_split = 1 << 20;
  nodes_.kill(3);
  start(pb::INPUT_LOCAL);
  run_until([&] { return time_.now_ms() > 30'000; });
  std::map<uint32_t, NodeId> gatherers;
  for (const NodeCommand& command : std::exchange(commands_, {})) {
    EXPECT_FALSE(command.request.has_run_range());
    if (!command.request.has_gather_range()) continue;
    EXPECT_EQ(command.counter, Counter::kSort);
    EXPECT_TRUE(gatherers.emplace(command.request.gather_range().range(), command.node).second);
  }
  ASSERT_EQ(gatherers.size(), catalog_.plan->weights().size());
  nodes_.alter(3).alive = true;
  run_to_commit();
  for (const NodeCommand& command : commands_) {
    if (!command.request.has_run_range()) continue;
    EXPECT_EQ(command.node, gatherers.at(command.request.run_range().range()));
  }
  EXPECT_EQ(crashed_, std::set<NodeId>{3});
}

TEST_F(Recovery, RecoveryFilesForASilentOriginGoBeforeItIsLost) {
  start(pb::INPUT_SHARED);
  run_to_share(0.7);
  nodes_.alter(3).paused = true;
  run_until([&] { return commands(pb::Request::kProtect) > 0; });
  EXPECT_TRUE(leader_->world().up(3));
  for (const NodeCommand& command : commands_) {
    if (!command.request.has_protect()) continue;
    EXPECT_EQ(command.counter, Counter::kReplication);
    EXPECT_TRUE(command.repeated);
    EXPECT_TRUE(command.request.protect().parcel().without_order());
  }
  nodes_.alter(3).paused = false;
  run_to_commit();
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, RecoveryFilesGoEarlyTooWhenOnlyTheCommitWaitsForTheSilentNode) {
  start(pb::INPUT_SHARED);
  run_to_share(1);
  nodes_.alter(3).paused = true;
  run_until([&] { return commands(pb::Request::kProtect) > 0; });
  EXPECT_TRUE(leader_->world().up(3));
}

TEST_F(Recovery, ANodeThatReturnsGetsNoMoreRanges) {
  start(pb::INPUT_SHARED);
  run_to_share(0.3);
  nodes_.alter(3).paused = true;
  run_until([&] { return !leader_->world().up(3); });
  nodes_.alter(3).paused = false;
  commands_.clear();
  run_to_commit();
  EXPECT_TRUE(leader_->world().up(3));
  for (const NodeCommand& command : commands_)
    EXPECT_FALSE(command.request.has_run_range() && command.node == 3);
}

TEST_F(Recovery, RangesCountAsKeptAfterATakeoverWithANodeMissing) {
  start(pb::INPUT_SHARED);
  run_to_share(0.7);
  nodes_.kill(3);
  size_t segments = 0;
  for (NodeId node = 0; node < kNodes; ++node) {
    for (const auto& [file, info] : nodes_[node].disk) {
      segments += node != 3 && info.name().kind() == pb::KIND_SEGMENT ? 1 : 0;
    }
  }
  ASSERT_GT(segments, 0U);
  commands_.clear();
  elect();
  run_to_commit();
  // More than those, if some were under way and did not need the missing node any more.
  EXPECT_GE(kept_ranges_, segments);
  std::set<uint32_t> begun_anew;
  for (const NodeCommand& command : commands_) {
    if (command.request.has_run_range()) begun_anew.insert(command.request.run_range().range());
  }
  EXPECT_EQ(kept_ranges_, kRanges - begun_anew.size());
}

}  // namespace
}  // namespace prefixsort
