#include "node/usage/usage_log.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/clock.h"
#include "base/disk_call.h"
#include "protocol/rpc.h"
#include "protocol/usage.pb.h"

namespace prefixsort {
namespace {

class UsageLogTest : public testing::Test {
 protected:
  pb::Usage ask(uint64_t job, const std::vector<int64_t>& edges_ms = {}) {
    pb::GetUsage get;
    get.set_job(job);
    get.mutable_edges_ms()->Assign(edges_ms.begin(), edges_ms.end());
    return parse<pb::Usage>(log_.describe(get.SerializeAsString()));
  }

  Meter meter_;
  UsageLog log_{meter_};
};

TEST_F(UsageLogTest, APhaseEndsWithItsLastWork) {
  UsageLog::Work first = log_.begin(7, WorkPhase::kRanges);
  UsageLog::Work second = log_.begin(7, WorkPhase::kRanges);
  first.reset();
  ASSERT_EQ(ask(7).spans_size(), 1);
  EXPECT_EQ(ask(7).spans(0).phase(), pb::Usage::RANGES);
  EXPECT_FALSE(ask(7).spans(0).has_end_ms());
  second.reset();
  EXPECT_TRUE(ask(7).spans(0).has_end_ms());
  EXPECT_EQ(ask(8).spans_size(), 0);
}

TEST_F(UsageLogTest, ManyShortJobsPushOutNoneThatRuns) {
  const UsageLog::Work running = log_.begin(1, WorkPhase::kSorting);
  int kept = 0;
  for (uint64_t job = 2; job < 2000; ++job) log_.begin(job, WorkPhase::kSorting).reset();
  for (uint64_t job = 1; job < 2000; ++job) kept += ask(job).spans_size();
  EXPECT_EQ(ask(1).spans_size(), 1);
  EXPECT_EQ(kept, 512);
}

TEST_F(UsageLogTest, CountsBytesAndADiskCallThatHasNotReturned) {
  meter_.count_sent({1, Counter::kSort}, 1000);
  meter_.count_sent({1, Counter::kMirror}, 200);
  const DiskCall outer(Storage::kInput);
  const DiskCall inner(Storage::kInput);
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  const pb::Usage usage = ask(1, {0, steady_ms() + 3'600'000});
  EXPECT_EQ(usage.series(pb::Usage::SENT_BYTES).rises(0), 1200);
  EXPECT_EQ(usage.series(pb::Usage::MIRROR_BYTES).rises(0), 200);
  EXPECT_GE(usage.series(pb::Usage::DISK_MS).rises(0), 49);
  EXPECT_THROW(ask(1, std::vector<int64_t>(2000)), Error);
}

}  // namespace
}  // namespace prefixsort
