// The real leader among machines that are sound but late.
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "simulation/even_job.h"

namespace prefixsort {
namespace {

class StrainedJob {
 public:
  StrainedJob(uint32_t count, uint64_t seed, const Strain& strain)
      : time_(seed),
        nodes_(time_, count, count),
        cluster_(
            time_, nodes_, 2048 << 20,
            {.planner = [=](const auto&...) { return even_plan(uint64_t{8} * count); },
             .called = [this](uint64_t, const NodeCommand& one) { ++commands_[one.request.body_case()]; },
             .ended = [this](const pb::JobRecord& record, const auto&) { state_ = record.state(); }}) {
    nodes_.set_costs({300 << 20, 17'000, 30'000, 1000, 5000, 100});
    nodes_.set_input(kSimulatedJob, even_input(uint64_t{8} * count, count, uint64_t{1} << 30));
    cluster_.set_strain(strain);
    cluster_.elect(0);
    cluster_.submit(kSimulatedJob, spec_of(pb::INPUT_LOCAL), [](const Reply&) {});
  }

  void run_until(const std::function<bool()>& reached) {
    while (!reached()) {
      time_.step();
      ASSERT_LT(time_.now_ms(), 900'000) << cluster_.last_log_lines();
    }
  }
  void run_to_exchange() {
    run_until([&] { return commands_.contains(pb::Request::kRunRange); });
  }
  void run_to_commit() {
    run_until([&] { return state_ == pb::JOB_COMMITTED; });
  }

  Timeline time_;
  SimulatedNodes nodes_;
  SimulatedCluster cluster_;
  std::map<pb::Request::BodyCase, size_t> commands_;
  pb::JobState state_ = pb::JOB_QUEUED;
};

TEST(Strain, AStarvedLeaderAmongLateMachinesLosesNone) {
  StrainedJob job(800, 1, kBadNight);
  job.run_to_commit();
  EXPECT_EQ(job.cluster_.losses(), 0U) << job.cluster_.last_log_lines();
  EXPECT_EQ(job.cluster_.counts().connections, (2 * 800U) - 1);
}

// As among 10,000 nodes, the handshakes put it behind by more than the longest silence.
TEST(Strain, NorDoesOneWhoseNetworkIsFarBehind) {
  Strain strain = kBadNight;
  strain.connection_ms = 10;
  StrainedJob job(800, 1, strain);
  job.run_to_exchange();
  EXPECT_EQ(job.cluster_.losses(), 0U) << job.cluster_.last_log_lines();
  EXPECT_EQ(job.cluster_.epoch(), 1U) << job.cluster_.last_log_lines();
}

TEST(Strain, RangesStandInForHeartbeatsAndRacesNeedNoInventories) {
  constexpr uint32_t kNodes = 800;
  StrainedJob job(kNodes, 1, kBusyNight);
  job.run_to_exchange();
  job.commands_.clear();
  const int64_t start_ms = job.time_.now_ms();
  uint64_t heartbeats = -job.cluster_.counts().calls;
  job.run_to_commit();
  heartbeats += job.cluster_.counts().calls;
  for (const auto& [kind, count] : job.commands_) heartbeats -= count;
  EXPECT_LT(heartbeats, (job.time_.now_ms() - start_ms) * kNodes / heartbeat_gap_ms(kNodes) * 4 / 5);
  EXPECT_GT(job.commands_[pb::Request::kCancel], 100U);
  EXPECT_LT(job.commands_[pb::Request::kGetInventory], job.commands_[pb::Request::kCancel] / 4);
}

TEST(Strain, ALossIsAnnouncedToAFewNodesHoweverManyThereAre) {
  for (const uint32_t count : {16, 400}) {
    StrainedJob job(count, 1, {});
    job.run_to_exchange();
    job.nodes_.alter(5).paused = true;
    job.run_until([&] { return !job.cluster_.is_up(5); });
    EXPECT_GT(job.commands_[pb::Request::kCancel], 0U);
    EXPECT_LE(job.commands_[pb::Request::kCancel], 16U);
  }
}

}  // namespace
}  // namespace prefixsort
