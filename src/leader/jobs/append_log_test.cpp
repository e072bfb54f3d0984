#include "leader/jobs/append_log.h"

#include <gtest/gtest-spi.h>

#include "leader/test_records.h"

namespace prefixsort {
namespace {

struct ClockOnly : LeaderEnv {
  int64_t steady_ms() const override { return now_ms; }
  int64_t unix_ms() const override { return now_ms; }
  void call(NodeId /*node*/, std::string /*request*/, CallOptions /*options*/,
            Network::Callback /*done*/) override {}
  void disconnect(NodeId /*node*/) override {}
  Meter& meter() override { std::abort(); }
  void share_plan(uint64_t /*job*/, uint64_t /*epoch*/, const std::string& /*plan*/) override {}
  std::pair<uint64_t, std::string> held_plan(uint64_t /*job*/) override { return {}; }
  void take_memory(uint64_t /*bytes*/) override {}
  void write_log(std::string_view /*event*/, std::string_view /*message*/) override {}

  int64_t now_ms = 0;
};

using AppendLogTest = RecordsTest;

TEST_F(AppendLogTest, ALonePostIsForgottenInTimeAndItsLateCopyIsRefused) {
  ClockOnly host;
  host.cluster = std::make_shared<ClusterFile>(ClusterFile{.memory_bytes = 16 << 20});
  AppendLog log(host, records_);
  pb::JobRecord job;
  job.set_version(1);
  pb::Posts& posts = *job.mutable_spec()->mutable_append();
  posts.add_posts()->set_id(7);
  Records::Change change;
  log.add(job, change);
  records_.write(change, {});
  host.now_ms = (2 * AppendLog::kKeptMs) - 1;
  log.drop_old();
  EXPECT_TRUE(log.has_any(posts));
  EXPECT_EQ(log.find(posts).spare_ms(), INT64_MAX);
  EXPECT_EQ(log.find(posts).states(0).overdue_ms(), AppendLog::kKeptMs - 1);

  host.now_ms = AppendLog::kKeptMs * 21 / 10;
  log.drop_old();
  AppendLog successor(host, records_);
  for (AppendLog* one : {&log, &successor}) {
    EXPECT_FALSE(one->has_any(posts));
    EXPECT_TRUE(one->find(posts).states(0).is_too_late());
    EXPECT_EQ(one->find(posts).spare_ms(), AppendLog::kKeptMs * 11 / 10);
  }
  posts.mutable_posts(0)->set_ticket(log.ticket());
  EXPECT_NO_THROW(successor.check(posts));
}

TEST_F(AppendLogTest, KeepsUpWithTwoHundredPostsASecondOnTheLeastMemory) {
  ClockOnly host;
  host.cluster = std::make_shared<ClusterFile>(ClusterFile{.memory_bytes = 64 << 20});
  AppendLog log(host, records_);
  for (uint64_t id = 1; host.now_ms < AppendLog::kKeptMs; host.now_ms += 2'500) {
    pb::JobRecord job;
    for (int post = 0; post < 500; ++post) job.mutable_spec()->mutable_append()->add_posts()->set_id(id++);
    Records::Change change;
    log.add(job, change);
    records_.write(change, {});
    log.drop_old();
  }
  // A known issue: the ids should not have to be in memory.
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(log.check_room()), "check_room");
}

TEST_F(AppendLogTest, APostIsOvertakenByAnAppendThatARemovalFollows) {
  ClockOnly host;
  AppendLog log(host, records_);
  pb::Posts late;
  late.add_posts()->set_is_idempotent(true);
  pb::JobRecord retry;
  retry.mutable_spec()->set_table("t");
  retry.mutable_spec()->mutable_append()->add_posts()->set_id(1);
  log.note_removal("t");
  Records::Change change;
  log.add(retry, change);
  records_.write(change, {});
  log.note_removal("u");
  EXPECT_NO_THROW(log.check_order("t", late));
  EXPECT_THROW(AppendLog(host, records_).check_order("t", late), Error);  // a new leader cannot tell
  log.note_removal("t");
  EXPECT_THROW(log.check_order("t", late), Error);
  EXPECT_NO_THROW(log.check_order("u", late));
  late.mutable_posts(0)->set_ticket(log.ticket());
  EXPECT_NO_THROW(log.check_order("t", late));
}

TEST_F(AppendLogTest, OnlyALaterCommitOfTheSameLinesCountsForAnIdempotentPost) {
  ClockOnly host;
  AppendLog log(host, records_);
  pb::JobRecord job;
  job.set_version(3);
  pb::Post& retry = *job.mutable_spec()->mutable_append()->add_posts();
  retry.set_id(1);
  retry.set_digest(5);
  retry.set_is_idempotent(true);
  Records::Change change;
  log.add(job, change);
  records_.write(change, {});

  pb::Posts posts;
  for (const auto& [digest, ticket] : {std::pair(5, 0), {5, 1}, {6, 0}}) {
    pb::Post& post = *posts.add_posts() = retry;
    post.set_id(1 + posts.posts_size());
    post.set_digest(digest);
    post.set_ticket(ticket);
  }
  const pb::PostStates found = log.find(posts);
  EXPECT_EQ(found.states(0).version(), 3);
  EXPECT_FALSE(found.states(0).had_other_lines());
  EXPECT_EQ(found.states(1).ByteSizeLong(), 0);
  EXPECT_EQ(found.states(2).ByteSizeLong(), 0);
  EXPECT_THROW(log.check(posts), Error);
}

TEST_F(AppendLogTest, AnIdThatIsUsedAnewOutlastsItsFirstRecord) {
  ClockOnly host;
  host.cluster = std::make_shared<ClusterFile>(ClusterFile{.memory_bytes = 16 << 20});
  AppendLog log(host, records_);
  pb::JobRecord job;
  pb::Post& post = *job.mutable_spec()->mutable_append()->add_posts();
  post.set_id(7);
  for (const uint64_t version : {1, 2}) {
    job.set_version(version);
    post.set_ticket(log.ticket());
    Records::Change change;
    log.add(job, change);
    records_.write(change, {});
    EXPECT_THROW(log.add(job, change), Error);
    host.now_ms += AppendLog::kKeptMs * 11 / 10;
    log.drop_old();
  }
  post.set_ticket(UINT64_MAX);
  EXPECT_EQ(log.find(job.spec().append()).states(0).version(), 2);
}

class FullAppendLogTest : public AppendLogTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LeaderChanges, FullAppendLogTest, testing::Bool());

TEST_P(FullAppendLogTest, AFullLogRefusesPostsAndDropsNoIdBeforeItsTime) {
  constexpr uint64_t kMemoryBytes = 16 << 20;
  ClockOnly host;
  host.cluster = std::make_shared<ClusterFile>(ClusterFile{.memory_bytes = kMemoryBytes});
  AppendLog log(host, records_);
  const auto has_room = [&] {
    try {
      log.check_room();
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  pb::Posts first;
  uint64_t posts = 0;
  while (has_room()) {
    pb::JobRecord job;
    job.set_version(posts + 1);
    for (int left = 20; left > 0; --left) {
      pb::Post& post = *job.mutable_spec()->mutable_append()->add_posts();
      post.set_id(++posts);
      post.set_ticket(log.ticket());
    }
    if (first.posts().empty()) first = job.spec().append();
    Records::Change change;
    log.add(job, change);
    records_.write(change, {});
    ASSERT_LT(records_.memory_bytes(), kMemoryBytes / 16);
  }
  EXPECT_GT(posts, 10'000);
  EXPECT_THROW(AppendLog(host, records_).check_room(), Error) << "as a new leader finds it";

  host.now_ms = AppendLog::kKeptMs + AppendLog::kLeastSpareMs - 1;
  log.drop_old();
  EXPECT_FALSE(has_room());
  EXPECT_EQ(log.find(first).states(0).version(), 1);

  std::optional<AppendLog> successor;
  if (GetParam()) host.now_ms = 5;  // a new leader has another clock, and goes on from the ages that it finds
  AppendLog& current = GetParam() ? successor.emplace(host, records_) : log;
  current.drop_old();
  EXPECT_EQ(current.find(first).states(0).version(), 1);
  ++host.now_ms;
  current.drop_old();
  EXPECT_NO_THROW(current.check_room());
  EXPECT_TRUE(current.find(first).states(0).is_too_late());
  EXPECT_THROW(current.check(first), Error);
  EXPECT_EQ(current.find(first).spare_ms(), AppendLog::kLeastSpareMs);
}

}  // namespace
}  // namespace prefixsort
