// One situation each, for what the seeds do not judge: how long things wait, and what a refusal says.
#include <gtest/gtest.h>

#include "log/simulation/test_cluster.h"

namespace prefixsort {
namespace {

constexpr NodeId kReader = 4;
// A simulated message takes up to 2 ms, and a sync up to 1.
constexpr int64_t kQuickUs = 20'000;

class LogSituation : public testing::Test {
 protected:
  LogSituation() {
    cluster_.limits = {};
    LogSpans all;
    *all.Add() = LogModel::whole(0);
    const LogFollower::Cluster around{[this] { return cluster_.leader; },
                                      std::bind_front(&ModelKeepers::ask, &cluster_.keepers, kReader)};
    cluster_.nodes[kReader].follower.emplace(cluster_.world.process(kReader), around, 1, all, 0, 1 << 20);
  }
  ~LogSituation() override { EXPECT_EQ(cluster_.model.broken, ""); }

  void elect(NodeId node = 0) {
    ASSERT_TRUE(cluster_.elect(node));
    run_for(1'000'000);
  }
  void run_for(int64_t us) { cluster_.world.time.run_for(us); }
  void pause(NodeId node) { cluster_.world.process(node).paused_until_us = INT32_MAX; }
  LogAppender& appender() { return *cluster_.nodes[cluster_.leader].appender; }
  const wal::File& last_file() { return *appender().head().files().rbegin(); }

  template <typename Outcome>
  Outcome await(const std::optional<Outcome>& outcome) {
    for (waited_us_ = 0; !outcome && waited_us_ < 10'000'000; waited_us_ += 500) run_for(500);
    return outcome.value();
  }
  PostVerdict post(uint64_t id, const std::string& lines, std::optional<LogPosition> ticket = {}) {
    cluster_.model.note_sent(id, {0, lines});
    std::optional<PostVerdict> verdict;
    appender().post({id, cluster_.keepers.latest_epoch(), ticket.value_or(appender().head().end()),
                     encode_post({0, lines})},
                    [&](const PostVerdict& given) { verdict = given; });
    return await(verdict);
  }
  std::string refusal_of(uint64_t id, const std::string& lines) {
    return post(id, lines).error.value_or(Error(Fault::kFailed, "it was confirmed")).what();
  }
  LogFollower::Ready read(const std::string& from = "") {
    wal::Span span = LogModel::whole(0);
    span.set_from(from);
    std::optional<LogFollower::Ready> ready;
    cluster_.nodes[kReader].follower->await_span(span,
                                                 [&](const LogFollower::Ready& given) { ready = given; });
    return await(ready);
  }
  void get_lease() {
    for (int reads = 0; reads < 10; ++reads) read();
    ASSERT_EQ(waited_us_, 0);
  }

  SimulatedLogCluster cluster_{1, 6, 6, LogFlaw::kNone};
  int64_t waited_us_ = 0;
};

TEST_F(LogSituation, APostLeavesASilentReplicaBehindBeforeAnyoneCallsItDown) {
  elect();
  post(1, "a");
  const NodeId silent = *std::ranges::max_element(last_file().nodes());
  pause(silent);
  EXPECT_FALSE(post(2, "b").error);
  EXPECT_LT(waited_us_, 100'000);
  EXPECT_EQ(last_file().nodes_size(), 3);
  EXPECT_EQ(std::ranges::count(last_file().nodes(), silent), 0);
}

TEST_F(LogSituation, PostsGoOnIfEveryDiskIsSlow) {
  elect();
  for (auto& node : cluster_.nodes) node.disk_us = 300'000;
  for (uint64_t id = 1; id <= 30; ++id) EXPECT_FALSE(post(id, "a").error);
  EXPECT_LT(appender().head().files_size(), 5);
}

TEST_F(LogSituation, TwoDisksAreEnoughOneIsRefusedWithTheCauseAndTheThirdCopyFollows) {
  elect();
  for (NodeId node = 0; node < 4; ++node) cluster_.nodes[node].disk.fails_syncs = true;
  EXPECT_FALSE(post(1, "a").error);
  EXPECT_EQ(last_file().nodes_size(), 2);
  cluster_.nodes[4].disk.fails_syncs = true;
  EXPECT_EQ(refusal_of(2, "b"), "a post needs two machines, but only one can store it: the sync has failed");
  cluster_.model.note_refused(2);
  for (auto& node : cluster_.nodes) node.disk.fails_syncs = false;
  run_for(5'000'000);
  EXPECT_FALSE(post(3, "c").error);
  for (const wal::File& file : appender().head().files()) EXPECT_GE(cluster_.count_whole_copies(file), 3);
  EXPECT_EQ(appender().files_lacking_copies(), 0);
}

TEST_F(LogSituation, RotIsMendedThoughNoNodeRestarts) {
  elect();
  post(1, "a");
  run_for(1'000'000);
  SimulatedLogDisk& disk = cluster_.nodes[last_file().nodes(0)].disk;
  disk.synced.begin()->second.back() ^= 1;
  disk.replace_by(disk.synced);
  ASSERT_EQ(cluster_.count_whole_copies(last_file()), 2);
  run_for(LogRepairer::kCheckGapUs * 11 / 10);
  EXPECT_EQ(cluster_.count_whole_copies(last_file()), 3);
}

TEST_F(LogSituation, ACopyThatFailsOneCheckIsStillReadOnceAllOthersAreLost) {
  elect();
  const LogPosition position = post(1, "a").position;
  const NodeId doubted = last_file().nodes(0);
  cluster_.nodes[doubted].disk.fails_syncs = true;
  run_for(1'000'000);
  ASSERT_EQ(cluster_.count_whole_copies(last_file()), 4);
  cluster_.nodes[doubted].disk.fails_syncs = false;
  for (NodeId node = 0; node < cluster_.nodes.size(); ++node)
    if (node != doubted) cluster_.nodes[node].disk.replace_by({});
  const NodeId fresh = 1;  // its follower must read the log
  cluster_.kill(fresh);
  cluster_.start(fresh);
  elect(3);
  std::optional<LogFollower::Ready> ready;
  cluster_.nodes[fresh].follower->await_end([&](const auto& given) { ready = given; });
  EXPECT_EQ(await(ready).through, position);
}

TEST_F(LogSituation, ARetryGetsItsFirstPositionFromTheNextLeaderAndOtherLinesAreRefused) {
  elect();
  const LogPosition position = post(1, "a\nb").position;
  post(2, "c");
  elect(1);
  EXPECT_EQ(post(1, "b\na\n").position, position);
  EXPECT_EQ(post(1, "a").error->fault(), Fault::kTaken);
}

TEST_F(LogSituation, ARetryThatHasOutlivedItsIdIsRefusedAsPerhapsStored) {
  cluster_.limits.ids_kept_ms = 5000;
  elect();
  const LogPosition position = post(1, "a", 0).position;
  run_for(4'000'000);
  elect(1);
  run_for(3'000'000);
  EXPECT_EQ(post(1, "a", 0).position, position);
  run_for(2'000'000);
  EXPECT_TRUE(post(1, "a", 0).may_be_stored);
}

TEST_F(LogSituation, AFullLogRefusesPostsUntilItIsTrimmed) {
  cluster_.limits.log_bytes = 10;
  elect();
  post(2, "a");
  EXPECT_EQ(refusal_of(3, "b"), "the log is full until earlier posts have been merged into their tables");
  cluster_.flush(0);
  run_for(kQuickUs);
  EXPECT_FALSE(post(3, "b").error);
}

TEST_F(LogSituation, ATableThatIsForgottenLeavesNoRecordUnlessAPostHasFollowed) {
  elect();
  post(1, "a");
  const wal::Sum first = appender().tables().at(0).latest();
  cluster_.model.flushed[0] = post(2, "b").position;
  appender().trim(0, first, true);
  run_for(kQuickUs);
  EXPECT_EQ(appender().head().start(), first.position());
  appender().trim(0, appender().tables().at(0).latest(), true);
  run_for(kQuickUs);
  EXPECT_TRUE(appender().tables().empty());
  EXPECT_TRUE(appender().head().files().empty());
}

TEST_F(LogSituation, ALostReaderHoldsUpOnePostForOneLeaseAndNoneIfItHasNoLease) {
  elect();
  get_lease();
  pause(kReader);
  cluster_.tell_leader_of_nodes();
  post(1, "a");
  EXPECT_GT(waited_us_, kLogLeaseUs / 2);
  EXPECT_LT(waited_us_, kLogLeaseUs + kQuickUs);
  post(2, "b");
  EXPECT_LT(waited_us_, kQuickUs);
}

TEST_F(LogSituation, AReadWaitsOnlyIfItsOwnSpanHasALineInDoubt) {
  elect();
  get_lease();
  const LogPosition position = post(1, "a").position;
  read("b");
  EXPECT_EQ(waited_us_, 0);
  EXPECT_EQ(read("a").through, position);
  EXPECT_GT(waited_us_, 0);
}

TEST_F(LogSituation, AFollowerThatTheLeaderHasForgottenCatchesUpFromTheLog) {
  elect();
  read();
  pause(kReader);
  cluster_.tell_leader_of_nodes();
  run_for(40'000'000);
  const LogPosition position = post(1, "a").position;
  cluster_.world.process(kReader).paused_until_us = 0;
  const LogPosition through = read().through;
  EXPECT_EQ(through, position);
  EXPECT_EQ(cluster_.nodes[kReader].follower->read(LogModel::whole(0), 0, through).next().value().line, "a");
}

TEST_F(LogSituation, ReadsGoOnWithNoLeaderAndOnlyTheFirstWaitsForIt) {
  elect();
  const LogPosition position = post(1, "a").position;
  pause(0);
  EXPECT_EQ(read().through, position);
  EXPECT_LT(waited_us_, 150'000);
  for (int reads = 0; reads < 300; ++reads) {
    EXPECT_EQ(read().through, position);
    ASSERT_LT(waited_us_, kQuickUs);
  }
}

TEST_F(LogSituation, AFollowerTurnsToANewLeaderThoughTheOldOneHasYetToAnswer) {
  elect();
  pause(0);
  read();
  ASSERT_TRUE(cluster_.elect(1));
  for (int reads = 0; reads < 10; ++reads) read();
  EXPECT_EQ(waited_us_, 0);  // by a lease
}

TEST_F(LogSituation, AReadFailsRatherThanGuessesIfNobodyCanSayWhereTheLogEnds) {
  elect();
  for (NodeId node = 0; node < 3; ++node) pause(node);
  EXPECT_STREQ(read().error.value().what(), "neither the leader nor enough keepers say where the log ends");
}

}  // namespace
}  // namespace prefixsort
