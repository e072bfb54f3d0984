// The leader's memory, with the least that a node may have.
#include <gtest/gtest.h>
#include <malloc.h>

#include "simulation/cluster.h"

namespace prefixsort {
namespace {

constexpr uint64_t kLimitBytes = kLeastNodeMemoryBytes / 4;

uint64_t heap_bytes() { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; }

class SmallLeader {
 public:
  explicit SmallLeader(uint32_t count) : nodes(time, count, count) {
    nodes.set_costs({0, 1, 100, 10, 10, 10});
    cluster.elect(3);
  }

  void run_until(const std::function<bool()>& reached) {
    for (const int64_t limit_ms = time.now_ms() + 600'000; !reached(); time.step()) {
      if (time.now_ms() > limit_ms) fail(Fault::kFailed, "no progress:\n{}", cluster.last_log_lines());
    }
  }
  void run_for(int64_t ms) {
    run_until([&, end_ms = time.now_ms() + ms] { return time.now_ms() >= end_ms; });
  }
  Reply ask(const pb::Request& request) {
    std::optional<Reply> answer;
    cluster.ask(request, [&](const Reply& reply) { answer = reply; });
    run_until([&] { return answer.has_value(); });
    return answer.value_or(Reply());
  }

  // Of keys that could do with a range for each bucket.
  uint64_t submit(const std::string& table, uint64_t buckets, uint32_t keep = 0) {
    const uint64_t job = ++last_job_;
    Buckets keys;
    for (uint64_t bucket = 0; bucket < buckets; ++bucket) keys[bucket] = {1 << 20, 64 << 20, job};
    nodes.set_input(job, {{keys}, 64 * nodes.size(), 0.3});
    pb::JobSpec spec = spec_of(pb::INPUT_SHARED);
    spec.set_table(table);
    spec.set_keep(keep);
    cluster.submit(job, spec, [=, this](const Reply& reply) {
      if (reply.error) errors[job] = reply.error->what();
    });
    return job;
  }
  std::string finish(uint64_t job) {
    run_until([&] { return errors.contains(job); });
    run_for(10'000);
    return errors[job];
  }
  int ranges(uint64_t job) {
    return cluster.records().get<pb::Plan>("plan", job).value_or(pb::Plan()).weights_size();
  }

  // What ending the term gives back. Nothing under a sanitizer.
  uint64_t depose_and_weigh() {
    nodes.alter(0).paused = true;
    const uint64_t before = heap_bytes();
    cluster.elect(0);
    const uint64_t after = heap_bytes();
    nodes.alter(0).paused = false;
    return before - std::min(before, after);
  }

  Timeline time{1};
  SimulatedNodes nodes;
  std::set<NodeId> owners;
  std::map<uint64_t, std::string> errors;  // of the jobs that were refused or have ended
  SimulatedCluster cluster{time,
                           nodes,
                           kLeastNodeMemoryBytes,
                           {.called =
                                [this](uint64_t, const NodeCommand& command) {
                                  if (command.request.has_run_range()) owners.insert(command.node);
                                },
                            .ended = [this](const pb::JobRecord& record,
                                            const JobMachine&) { errors[record.id()] = record.error(); }}};

 private:
  uint64_t last_job_ = 0;
};

TEST(LeaderMemory, TablesAreRefusedBeforeTheyOutgrowItAndAcceptedOnceOthersAreGone) {
  SmallLeader small(8);
  std::string error;
  int tables = 0;
  for (; error.empty() && tables < 200; ++tables)
    error = small.finish(small.submit(fmt::format("t{}", tables), 4000));
  EXPECT_NE(error.find("remove tables"), std::string::npos) << error;
  EXPECT_GT(tables, 3);
  EXPECT_LE(small.cluster.take_most_memory_bytes(), kLimitBytes + (64 << 10));
  EXPECT_LE(small.depose_and_weigh(), kLimitBytes);

  pb::Request request;
  request.mutable_list_tables();
  EXPECT_EQ(parse<pb::TableList>(small.ask(request).body).tables_size(), tables - 1);
  request.mutable_remove()->set_name("t0");
  EXPECT_FALSE(small.ask(request).error);
  small.run_for(kPinMs + 5000);
  EXPECT_EQ(small.finish(small.submit("another", 4000)), "");
}

TEST(LeaderMemory, ATableIsCutSoThatItsLaterNightsFit) {
  SmallLeader small(8);
  for (int night = 0; night < 10; ++night)
    ASSERT_EQ(small.finish(small.submit("table", 20'000)), "") << night;
  EXPECT_EQ(small.cluster.records().job(10).base_job(), 9U);
  EXPECT_GT(small.ranges(10), 1500);
  EXPECT_LE(small.cluster.take_most_memory_bytes(), kLimitBytes + (64 << 10));
  EXPECT_LE(small.depose_and_weigh(), kLimitBytes);
}

TEST(LeaderMemory, AFullLeaderTakesAJobThatKeepsFewerVersions) {
  SmallLeader small(8);
  std::string error;
  for (int night = 0; error.empty() && night < 30; ++night)
    error = small.finish(small.submit("table", 20'000, 30));
  EXPECT_NE(error.find("keep fewer versions"), std::string::npos) << error;
  EXPECT_EQ(small.finish(small.submit("table", 20'000, 2)), "");
  EXPECT_EQ(small.finish(small.submit("table", 20'000)), "");
}

TEST(LeaderMemory, JobsThatDoNotFitTogetherTakeTurns) {
  SmallLeader small(8);
  for (const char* table : {"a", "b", "c"}) ASSERT_EQ(small.finish(small.submit(table, 20'000)), "");
  const Ids jobs = {small.submit("a", 20'000), small.submit("b", 20'000), small.submit("c", 20'000)};
  pb::Request request;
  request.mutable_list_jobs();
  bool waited = false;
  for (int looks = 0; looks < 600 && small.errors.size() < 2 * jobs.size(); ++looks, small.run_for(1000)) {
    const auto list = parse<pb::JobList>(small.ask(request).body);
    for (const pb::JobView& view : list.jobs())
      waited |= view.phase().ends_with("the leader's memory is full");
  }
  for (const uint64_t job : jobs)
    EXPECT_EQ(small.cluster.records().job(job).state(), pb::JOB_COMMITTED) << small.errors[job];
  EXPECT_TRUE(waited);
  EXPECT_LE(small.cluster.take_most_memory_bytes(), kLimitBytes + (64 << 10));
}

TEST(JobIds, ALoadThatDrawsTheIdOfACommittedJobIsRefused) {
  SmallLeader small(8);
  const uint64_t job = small.submit("table", 10);
  ASSERT_EQ(small.finish(job), "");
  pb::Request request;
  request.mutable_begin_load()->set_job(job);
  EXPECT_TRUE(small.ask(request).error);
}

TEST(LeaderMemory, ALoadOfTooManyChunksIsEndedAndClearedAway) {
  SmallLeader small(8);
  pb::Request request;
  request.mutable_begin_load()->set_job(9);
  ASSERT_FALSE(small.ask(request).error);
  request.set_pin(9);
  uint64_t chunks = 0;
  for (; chunks < 100'000 && !small.ask(request).error; small.run_for(1000)) {
    for (const uint64_t end = chunks + 1000; chunks < end; ++chunks) {
      for (const uint64_t holder : {chunks, chunks + 4})
        small.nodes.alter(holder % 8).disk.store(file_name(9, pb::KIND_CHUNK, chunks), {});
    }
  }
  EXPECT_GT(chunks, 30'000U);
  EXPECT_LT(chunks, 50'000U);
  EXPECT_NE(small.cluster.records().job(9).error().find("remove tables"), std::string::npos);
  small.run_for(5000);
  EXPECT_TRUE(small.nodes[0].disk.files().empty());
}

TEST(LeaderMemory, ALeaderThatIsShortOfMemoryOwnsNoRange) {
  SmallLeader small(520);
  ASSERT_EQ(small.finish(small.submit("table", 20'000)), "");
  EXPECT_FALSE(small.owners.contains(3));
  EXPECT_EQ(small.owners.size(), 519U);
}

}  // namespace
}  // namespace prefixsort
