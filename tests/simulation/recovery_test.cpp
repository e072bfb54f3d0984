// What single faults cost, and what they do to the report, on eight simulated nodes.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "job/budget/tally.h"
#include "simulation/even_job.h"
#include "simulation/survival.h"

namespace prefixsort {
namespace {

constexpr NodeId kNodes = 8;
constexpr uint32_t kRanges = 240;
// Of a split's one key. It earns next to nothing, but the job then fills every slot from the start.
constexpr uint64_t kLongPrefixBytes = 8;

class Recovery : public testing::Test {
 protected:
  explicit Recovery(uint64_t memory_bytes = kThreeSlotsMemoryBytes) : memory_bytes_(memory_bytes) {
    nodes_.set_costs({kSplitBytes, 2, 1000, 100, 600, 100});
  }

  // Returns once the job is accepted.
  void start(pb::InputKind kind) {
    const uint64_t splits =
        kind == pb::INPUT_DATASET ? dataset_.chunks_size() : kNodes * (kind == pb::INPUT_SHARED ? 64 : 1);
    SimulatedInput input =
        even_input(ranges_, splits * (is_long_ ? kMostStages : 1), credit_bytes_per_split_);
    input.is_long = is_long_;
    nodes_.set_input(kSimulatedJob, std::move(input));
    if (kind == pb::INPUT_DATASET) add_dataset(cluster_, spec_.input(), dataset_);
    spec_.set_input_kind(kind);
    elect();
    cluster_.submit(kSimulatedJob, spec_, [](const Reply& reply) { EXPECT_FALSE(reply.error); });
    run_until([&] { return cluster_.machine(kSimulatedJob) != nullptr; });
    started_ms_ = time_.now_ms();
  }

  void elect() { cluster_.elect(0); }

  void note_verdict(const pb::JobRecord& record, const JobMachine& machine) {
    during_verdict_();
    failure_ = record.error();
    committed_ = record.state() == pb::JOB_COMMITTED;
    crashed_ = machine.crashed(true);
    if (machine.crashed(false).empty())
      EXPECT_LE(nodes_.sort_bytes(kSimulatedJob),
                sort_bound(ranges_ * nodes_.prefix_sum(range_bytes_), kNodes));
    if (committed_) kept_ranges_ = machine.scheduler()->kept_ranges();
  }

  // The leader has given up waiting for them by the time that the job starts.
  void start_and_wake_one_by_one(pb::InputKind kind) {
    for (NodeId node = 1; node < kNodes; ++node) nodes_.alter(node).paused = true;
    start(kind);
    for (NodeId node = 1; node < kNodes; ++node)
      time_.after(int64_t{450} * node, [this, node] { nodes_.alter(node).paused = false; });
  }

  const JobMachine& machine() const {
    if (cluster_.machine(kSimulatedJob) == nullptr) fail(Fault::kMissing, "the job is not running");
    return *cluster_.machine(kSimulatedJob);
  }
  // What a later leader would know.
  bool crash_is_recorded() {
    return !cluster_.records()
                .get<pb::Report>("report", kSimulatedJob)
                .value_or(pb::Report())
                .crashed()
                .empty();
  }

  void run_until(const std::function<bool()>& reached) {
    while (!reached()) {
      time_.step();
      ASSERT_EQ(failure_, "");
      ASSERT_LT(time_.now_ms(), 300'000) << progress().phase() << '\n' << cluster_.last_log_lines();
    }
  }
  void run_to_share(double share) {
    run_until([&] {
      const auto& scheduler = machine().scheduler();
      return scheduler && scheduler->share_done() >= share;
    });
    commands_.clear();
  }
  void run_for(int64_t ms) {
    run_until([&, end_ms = time_.now_ms() + ms] { return time_.now_ms() > end_ms; });
  }
  pb::JobView progress() const {
    pb::JobView view;
    machine().describe_progress(view);
    return view;
  }
  void run_to_commit() {
    run_until([&] { return committed_; });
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
  uint64_t memory_bytes_;
  Timeline time_{1};
  SimulatedNodes nodes_{time_, kNodes, kNodes};
  SimulatedCluster cluster_{
      time_,
      nodes_,
      memory_bytes_,
      {.planner = [this](const auto&...) { return even_plan(ranges_); },
       .called =
           [this](uint64_t job, const NodeCommand& one) {
             if (job == kSimulatedJob) commands_.push_back(one);
           },
       .ended = [this](const auto& record, const auto& machine) { note_verdict(record, machine); }}};
  pb::JobSpec spec_ = spec_of(pb::INPUT_SHARED);
  pb::Dataset dataset_;
  uint32_t ranges_ = kRanges;
  uint64_t range_bytes_ = kSplitBytes;
  bool is_long_ = false;  // for local input
  uint64_t credit_bytes_per_split_ = 0;
  std::vector<NodeCommand> commands_;
  int64_t started_ms_ = 0;
  std::function<void()> during_verdict_ = [] {};  // while the leader waits for its write
  bool committed_ = false;
  std::string failure_;
  std::set<NodeId> crashed_;
  uint32_t kept_ranges_ = 0;
};

struct Opening : Incoming {
  void answer(std::string /*view*/) override { outcome = "opened"; }
  void refuse(const Error& error) override {
    if (outcome == "unanswered") outcome = error.fault() == Fault::kMissing ? "missing" : "?";
  }
  std::string outcome = "unanswered";
};

TEST_F(Recovery, OpensThatWaitAreAnsweredByTheNextStep) {
  start(pb::INPUT_SHARED);
  run_to_commit();
  pb::Request request;
  request.mutable_open_table()->set_name(spec_.table());
  std::vector<std::shared_ptr<Opening>> calls(100);
  auto connection = std::make_shared<int>();
  for (auto& call : calls) call = std::make_shared<Opening>();
  calls.front()->connection = connection;
  for (const auto& call : calls) cluster_.leader()->deliver_open(request, call);
  connection.reset();
  cluster_.leader()->step();
  EXPECT_NE(calls.front()->outcome, "opened") << "its caller had gone";
  EXPECT_EQ(std::ranges::count(calls, "opened", &Opening::outcome), 99);
}

TEST_F(Recovery, ATableIsOpenedAsItWasWhileItsCommitIsWritten) {
  const auto open = [&] {
    pb::Request request;
    request.mutable_open_table()->set_name(spec_.table());
    const auto call = std::make_shared<Opening>();
    cluster_.leader()->deliver_open(request, call);
    cluster_.leader()->open_tables();
    return call->outcome;
  };
  during_verdict_ = [&] { EXPECT_EQ(open(), "missing"); };
  start(pb::INPUT_SHARED);
  run_to_commit();
  EXPECT_EQ(open(), "opened");
}

TEST_F(Recovery, AFailedTaskIsNoCrash) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.5);
  nodes_.alter(3).tasks_to_fail = 2;
  run_to_commit();
  EXPECT_EQ(nodes_[3].tasks_to_fail, 0U);
  EXPECT_TRUE(crashed_.empty());
}

// A node goes down as the job is cancelled.
class DownAtTheVerdict : public Recovery {
 protected:
  Ids crashed_in_report(const std::function<void()>& strike) {
    start(pb::INPUT_SHARED);
    run_to_share(0.3);
    strike();
    run_for(1500);
    EXPECT_FALSE(cluster_.is_up(3));
    pb::Request request;
    request.set_cancel_job(kSimulatedJob);
    cluster_.ask(request, [](const Reply&) {});
    while (cluster_.machine(kSimulatedJob) != nullptr) time_.step();
    const pb::Report report =
        cluster_.records().get<pb::Report>("report", kSimulatedJob).value_or(pb::Report());
    return {report.crashed().begin(), report.crashed().end()};
  }
};

TEST_F(DownAtTheVerdict, ANodeWhoseConnectionsWereResetHasNotCrashed) {
  EXPECT_EQ(crashed_in_report([&] { cluster_.break_connections(3, 3000); }), Ids());
}

TEST_F(DownAtTheVerdict, OneThatStaysAwayHas) {
  EXPECT_EQ(crashed_in_report([&] { nodes_.kill(3); }), Ids{3});
}

TEST_F(DownAtTheVerdict, SoHasOneThatComesBackAsANewProcess) {
  const auto restart_soon = [&] {
    nodes_.kill(3);
    time_.after(2500, [&] { nodes_.restart(3); });
  };
  EXPECT_EQ(crashed_in_report(restart_soon), Ids{3});
}

TEST_F(Recovery, ANodeWithTheOnlyCopyOfSomeInputGetsTheLongestWait) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.3);
  nodes_.alter(3).paused = true;
  run_for(longest_silence_ms(kNodes) - 1000);
  EXPECT_TRUE(cluster_.is_up(3));
  run_for(2000);
  EXPECT_FALSE(cluster_.is_up(3));
}

TEST_F(Recovery, AStragglerIsNoCrash) {
  start(pb::INPUT_SHARED);
  run_to_share(0.3);
  nodes_.alter(3).slow = true;
  run_to_commit();
  EXPECT_GT(commands(pb::Request::kSortSplits), 0U);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, SeveralStragglersAreAllReplacedAndOpenRangesGoOn) {
  start(pb::INPUT_SHARED);
  run_to_share(0.3);
  for (const NodeId node : {2, 3, 5}) nodes_.alter(node).slow = true;
  run_until([&] { return machine().scheduler()->share_done() > 0.7; });
  run_until([&] { return machine().source_set().has_value(); });
  for (const uint64_t source : machine().sources()) EXPECT_FALSE(nodes_[origin_of(source)].slow);
  run_to_commit();
  for (const NodeCommand& one : commands_) EXPECT_TRUE(one.request.cancel().needing().empty());
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, RangesBeginBeforeALateReaderHasReadAndItOwnsNoneUntilItHasSorted) {
  nodes_.set_costs({kSplitBytes, 100, 1000, 100, 600, 600});
  is_long_ = true;
  credit_bytes_per_split_ = 1 << 30;
  nodes_.alter(3).slowness = 10;
  start(pb::INPUT_LOCAL);
  run_until([&] { return commands(pb::Request::kRunRange) > 0; });
  EXPECT_FALSE(machine().source_set().has_value());
  run_until([&] { return machine().source_set().has_value(); });
  EXPECT_EQ(machine().scheduler()->share_done(), 0);
  run_for(4000);
  EXPECT_GT(machine().scheduler()->share_done(), 0);
  for (const NodeCommand& one : commands_) EXPECT_FALSE(one.request.has_run_range() && one.node == 3);
  run_to_commit();
}

TEST_F(Recovery, FinishedRangesAreMirroredWhileTheLinksWaitAndAFailedCopyCostsNothing) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.5);
  EXPECT_EQ(commands(pb::Request::kCopyFile), 0U);
  nodes_.alter(3).slowness = 20;
  run_until([&] { return committed_ || commands(pb::Request::kCopyFile) > 0; });
  ASSERT_FALSE(committed_);
  EXPECT_EQ(commands_.back().counter, Counter::kMirror);
  nodes_.alter(commands_.back().node).tasks_to_fail = 1;
  run_to_commit();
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

TEST_F(Recovery, SoIsALateSorterOfItsOwnFiles) {
  nodes_.set_costs({kSplitBytes, 1000, 1000, 100, 600, 100});
  nodes_.alter(3).slow = true;
  start(pb::INPUT_LOCAL);
  run_until([&] { return !progress().stragglers().empty(); });
  EXPECT_EQ(progress().stragglers(0), 3U);
  EXPECT_EQ(progress().waiting_for(), "the sort on n3");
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

TEST_F(Recovery, AStragglerCostsOnlyItsOwnSlicesSoATightJobCanReplaceIt) {
  ranges_ = 6 * kNodes;
  credit_bytes_per_split_ = kLongPrefixBytes;
  nodes_.leave_nothing_over();
  start(pb::INPUT_SHARED);
  run_until([&] { return commands(pb::Request::kRunRange) > 0; });
  nodes_.alter(3).slow = true;
  run_to_commit();
  EXPECT_GT(commands(pb::Request::kSortSplits), kNodes);
  for (const NodeCommand& one : commands_) EXPECT_TRUE(one.request.cancel().needing().empty());
  EXPECT_TRUE(crashed_.empty());
}

// Its slices of the open ranges alone outweigh the nodes' allowances.
TEST_F(Recovery, AStragglerThatTheBudgetCannotReplaceIsWaitedFor) {
  range_bytes_ = 16 * kSplitBytes;
  nodes_.set_costs({range_bytes_, 2, 1000, 100, 600, 100});
  ranges_ = 4 * kNodes;
  credit_bytes_per_split_ = kLongPrefixBytes;
  nodes_.leave_nothing_over();
  start(pb::INPUT_SHARED);
  run_until([&] { return commands(pb::Request::kRunRange) > 0; });
  nodes_.alter(3).slow = true;
  run_to_commit();
  EXPECT_EQ(commands(pb::Request::kSortSplits), kNodes);
  EXPECT_TRUE(crashed_.empty());
}

// Keys with short prefixes, whose open ranges have spent most of the nodes' allowances when one node dies.
class DeadNode : public Recovery,
                 public testing::WithParamInterface<std::tuple<uint32_t, uint64_t, int64_t>> {};

TEST_P(DeadNode, CostsSecondsAndNotThePatience) {
  const auto [ranges, range_kib, delay_ms] = GetParam();
  ranges_ = ranges;
  nodes_.set_costs({range_kib << 10, 2, 1000, 100, 600, 100});
  nodes_.leave_little_over();
  start(pb::INPUT_SHARED);
  run_until([&] { return commands(pb::Request::kRunRange) > 0; });
  run_for(delay_ms);
  nodes_.kill(3);
  run_until([&] { return committed_ || time_.now_ms() > 60'000; });
  EXPECT_TRUE(committed_);
  EXPECT_LE(nodes_.sort_bytes(kSimulatedJob),
            sort_bound(ranges * nodes_.prefix_sum(range_kib << 10), kNodes));
}

INSTANTIATE_TEST_SUITE_P(Sizes, DeadNode,
                         testing::Combine(testing::Values(8, 16, 24, 32, 48),
                                          testing::Values(64, 256, 400, 512),
                                          testing::Values(0, 1000, 2500)));

// All of its ranges are under way at once, and they leave nothing over.
class TightJob : public Recovery {
 protected:
  void begin(pb::InputKind kind) {
    ranges_ = 3 * kNodes;
    credit_bytes_per_split_ = kLongPrefixBytes;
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
  spec_.set_patience_ms(30'000);
  begin(pb::INPUT_SHARED);
  nodes_.alter(3).paused = true;
  run_for(30'000);
  EXPECT_TRUE(machine().crashed(false).empty());
  run_until([&] { return crash_is_recorded(); });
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
  EXPECT_TRUE(machine().crashed(false).empty());
  nodes_.restart(3);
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
  const int64_t surplus_bytes = machine().budget().surplus_bytes();
  elect();
  run_until([&] { return commands(pb::Request::kAwaitRange) == ranges_; });
  EXPECT_GE(machine().budget().surplus_bytes(), surplus_bytes);
}

TEST_F(TightJob, GoesOnUnderALeaderThatAtFirstHearsNoNode) {
  begin(pb::INPUT_LOCAL);
  for (NodeId node = 1; node < kNodes; ++node) nodes_.alter(node).paused = true;
  cluster_.lose_heartbeats(true);
  elect();
  run_for(10'000);
  cluster_.lose_heartbeats(false);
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
  spec_.set_patience_ms(30'000);
  begin(pb::INPUT_LOCAL);
  for (NodeId node = 0; node < kNodes; ++node) nodes_.alter(node).pulls_to_fail = kRanges;
  while (failure_.empty() && time_.now_ms() < 60'000) time_.step();
  EXPECT_NE(failure_.find("cannot pay"), std::string::npos) << failure_;
  EXPECT_LE(nodes_.sort_bytes(kSimulatedJob), sort_bound(ranges_ * nodes_.prefix_sum(kSplitBytes), kNodes));
  EXPECT_TRUE(crashed_.empty());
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
  spec_.set_input(std::string(4096, 'x'));
  start_and_wake_one_by_one(pb::INPUT_LOCAL);
  run_to_commit();
  EXPECT_EQ(commands(pb::Request::kSortSplits), kNodes);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, AJobEndsEvenIfResetsHaveSpentWhatItMayPayForListings) {
  spec_.set_input(std::string(4096, 'x'));
  nodes_.alter(3).paused = true;
  start(pb::INPUT_LOCAL);
  nodes_.alter(3).paused = false;
  const auto count_asks = [&] {
    return std::ranges::count_if(
        commands_, [](const NodeCommand& one) { return one.node == 3 && one.request.has_list_input(); });
  };
  const auto is_asked_again = [&] {
    const auto before = count_asks();
    for (const int64_t end_ms = time_.now_ms() + 20'000; time_.now_ms() < end_ms && count_asks() == before;)
      time_.step();
    return count_asks() > before;
  };
  for (int resets = 0; resets < 60 && is_asked_again(); ++resets) cluster_.break_connections(3, 5000);
  ASSERT_GT(count_asks(), 5);
  for (const int64_t end_ms = time_.now_ms() + 700'000;
       time_.now_ms() < end_ms && !committed_ && failure_.empty();)
    time_.step();
  EXPECT_TRUE(committed_ || failure_.find("cannot pay") != std::string::npos) << failure_;
}

// Chunks of 64 MB, dealt as a load does it. They have no prefixes that could pay for their names.
class BlankLines : public Recovery {
 protected:
  BlankLines() : Recovery(uint64_t{4} << 30) {}

  void load(uint64_t chunks_per_node, NodeId moved_by) {
    for (NodeId first = 0; first < kNodes; ++first) {
      for (uint64_t serial = 0; serial < chunks_per_node; ++serial) {
        pb::Chunk& chunk = *dataset_.add_chunks();
        chunk.set_id((uint64_t{first} << 32) | serial);
        *chunk.mutable_totals() = to_message({64 << 20, 64 << 20, 0});
        const NodeId holder = first + moved_by;
        for (const uint64_t node : {uint64_t{holder}, holder + 1 + (serial % (kNodes - 2))})
          nodes_.alter(node % kNodes).disk.store(file_name(kChunksJob, pb::KIND_CHUNK, chunk.id()), {});
      }
    }
  }
  // A source's metadata lists its splits too, and is sent twice.
  uint64_t names_bytes() const {
    uint64_t bytes = 0;
    for (const NodeCommand& one : commands_) {
      const pb::SortSplits& sort = one.request.sort_splits();
      bytes += sort.ByteSizeLong() + (2 * sort.splits().ByteSizeLong());
    }
    return bytes;
  }
};

TEST_F(BlankLines, TerabytesOfThemAreNamedInAFewBytes) {
  load(10'000, 0);
  start(pb::INPUT_DATASET);
  run_until([&] { return commands(pb::Request::kSortSplits) == kNodes; });
  EXPECT_LT(names_bytes(), 1000 * kNodes);
}

TEST_F(BlankLines, IfAllHaveMovedTheirNamesDoNotPassTheBound) {
  load(40'000, 1);
  start(pb::INPUT_DATASET);
  run_for(250);
  EXPECT_LE(names_bytes(), sort_bound(0, kNodes));
  EXPECT_EQ(progress().waiting_for(), kUnpaid);
  // A known issue: the job should go on.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(commands(pb::Request::kSortSplits), kNodes), "kNodes");
}

TEST_F(Recovery, NorDoTheHoldersOfADatasetsChunks) {
  for (uint64_t number = 0; number < uint64_t{300} * kNodes; ++number) {
    pb::Chunk& chunk = *dataset_.add_chunks();
    chunk.set_id(number << 50);  // as long to name as a real one
    for (const uint64_t holder : {number, number + 1})
      nodes_.alter(holder % kNodes).disk.store(file_name(kChunksJob, pb::KIND_CHUNK, chunk.id()), {});
  }
  start_and_wake_one_by_one(pb::INPUT_DATASET);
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
  EXPECT_LT(time_.now_ms() - started_ms_, 20'000);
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

TEST_F(Recovery, OpenRangesKeepWhatTheyHaveWhileTheOnlyCopyOfSomeInputIsAway) {
  credit_bytes_per_split_ = 1 << 20;
  start(pb::INPUT_LOCAL);
  run_to_share(0.5);
  nodes_.alter(3).paused = true;
  run_for(20'000);
  nodes_.alter(3).paused = false;
  run_to_commit();
  for (const NodeCommand& one : commands_) EXPECT_TRUE(one.request.cancel().needing().empty());
}

TEST_F(Recovery, NoRangeStartsWhileInputIsAwayAndNoneIsRepeatedAfter) {
  credit_bytes_per_split_ = 1 << 20;
  start(pb::INPUT_LOCAL);
  nodes_.kill(3);
  run_until([&] { return time_.now_ms() - started_ms_ > 30'000; });
  EXPECT_EQ(commands(pb::Request::kRunRange), 0U);
  nodes_.restart(3);
  run_to_commit();
  EXPECT_FALSE(repeats_a_range());
  EXPECT_EQ(crashed_, std::set<NodeId>{3});
}

TEST_F(Recovery, ANodeThatStartsLateIsWaitedForAndHasNotCrashed) {
  credit_bytes_per_split_ = 1 << 20;
  nodes_.kill(3);
  start(pb::INPUT_LOCAL);
  run_until([&] { return time_.now_ms() - started_ms_ > 30'000; });
  EXPECT_EQ(commands(pb::Request::kRunRange), 0U);
  nodes_.restart(3);
  run_to_commit();
  EXPECT_FALSE(repeats_a_range());
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, ALateNodeSetsOffNoRecoveryFilesAndABriefLossNoAudit) {
  start(pb::INPUT_LOCAL);
  run_to_share(0.5);
  nodes_.alter(3).paused = true;
  run_until([&] { return !cluster_.is_up(3); });
  EXPECT_EQ(commands(pb::Request::kProtect), 0U);
  nodes_.alter(3).paused = false;
  run_to_commit();
  EXPECT_EQ(commands(pb::Request::kAudit), 0U);
  EXPECT_GT(commands(pb::Request::kAwaitRange), 0U);
  EXPECT_TRUE(crashed_.empty());
}

TEST_F(Recovery, RunsThatWereNeverSyncedAreNoCopyAfterTheCommit) {
  nodes_.set_costs({kSplitBytes, 2, 1000, 100, 600, 20'000});
  spec_.set_mirror(pb::MIRROR_NEVER);
  start(pb::INPUT_LOCAL);
  run_to_share(1);
  std::vector<SimulatedDisk::Files> earlier;
  for (NodeId node = 0; node < kNodes; ++node) earlier.push_back(nodes_[node].disk.files());
  nodes_.alter(3).paused = true;
  run_to_commit();
  nodes_.alter(3).paused = false;
  run_for(5000);
  // Another node loses the recovery files that stood in for those runs.
  for (const auto& [file, info] : SimulatedDisk::Files(nodes_[5].disk.files())) {
    if (info.name().kind() == pb::KIND_RECOVERY && !earlier[5].contains(file))
      dynamic_cast<ModelDisk&>(nodes_.alter(5).disk).remove(info.name());
  }
  run_for(10'000);
  EXPECT_TRUE(SurvivalJudge(nodes_, cluster_).survives_any_one_loss(kSimulatedJob));
}

TEST_F(Recovery, ANodeThatReturnsGetsNoMoreRanges) {
  start(pb::INPUT_SHARED);
  run_to_share(0.3);
  nodes_.alter(3).paused = true;
  run_until([&] { return !cluster_.is_up(3); });
  nodes_.alter(3).paused = false;
  commands_.clear();
  run_to_commit();
  EXPECT_TRUE(cluster_.is_up(3));
  for (const NodeCommand& command : commands_)
    EXPECT_FALSE(command.request.has_run_range() && command.node == 3);
}

TEST_F(Recovery, RangesCountAsKeptAfterATakeoverWithANodeMissing) {
  start(pb::INPUT_SHARED);
  run_to_share(0.7);
  nodes_.kill(3);
  size_t segments = 0;
  for (NodeId node = 0; node < kNodes; ++node) {
    for (const auto& [file, info] : nodes_[node].disk.files()) {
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
