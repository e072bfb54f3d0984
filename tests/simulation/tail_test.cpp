// How long a job's last ranges take on owners of unequal speed. Origins are never the limit here.
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "simulation/even_job.h"

namespace prefixsort {
namespace {

constexpr NodeId kNodes = 64;
constexpr uint64_t kRanges = uint64_t{kNodes} * 15 / 2;  // as many a node as 3 TB has on 1,000
constexpr int64_t kIdealMs = 80'000;                     // if all nodes ended together

struct Tail {
  double large_ranges = 0;  // its length past the ideal, in what the largest range takes at speed 1
  uint32_t races = 0;
};

// Every eighth node has the first of these speeds, and so on. `strike` comes at two thirds of the job.
Tail run_job(const std::vector<double>& speeds, const std::function<void(SimulatedNodes&)>& strike = {}) {
  Timeline time{1};
  SimulatedNodes nodes{time, kNodes, kNodes};
  nodes.set_costs({kSplitBytes, 2, 200, 100, 600, 100});
  nodes.set_input(kSimulatedJob, even_input(kRanges, kNodes, 0));
  double all_speed = 0;
  for (NodeId node = 0; node < kNodes; ++node) all_speed += nodes.alter(node).speed = speeds.at(node % 8);

  const pb::Plan plan = even_plan(kRanges);
  const double all_weight = std::reduce(plan.weights().begin(), plan.weights().end());
  std::vector<double> work_ms;
  for (const uint32_t weight : plan.weights()) work_ms.push_back(kIdealMs * all_speed * weight / all_weight);
  const double largest_ms = std::ranges::max(work_ms);
  nodes.set_range_work(std::move(work_ms));

  std::optional<Tail> tail;
  int64_t began_ms = 0;
  const auto called = [&](uint64_t, const NodeCommand& command) {
    if (began_ms == 0 && command.request.has_run_range()) began_ms = time.now_ms();
  };
  const auto ended = [&](const pb::JobRecord& record, const JobMachine& machine) {
    EXPECT_EQ(record.state(), pb::JOB_COMMITTED);
    const auto& scheduler = machine.scheduler();
    tail = {static_cast<double>(time.now_ms() - began_ms - kIdealMs) / largest_ms,
            scheduler ? scheduler->races() : 0};
  };
  SimulatedCluster cluster{
      time,
      nodes,
      kThreeSlotsMemoryBytes,
      {.planner = [&](const auto&...) { return pb::Plan(plan); }, .called = called, .ended = ended}};
  cluster.elect(0);
  cluster.submit(kSimulatedJob, spec_of(pb::INPUT_LOCAL),
                 [](const Reply& reply) { EXPECT_FALSE(reply.error); });
  if (strike) time.after(kIdealMs * 2 / 3, [&] { strike(nodes); });
  while (!tail && time.now_ms() < 10 * kIdealMs) time.step();
  return tail.value_or(Tail{INFINITY});
}

const std::vector<double> kEqual(8, 1.0);

// Ranges are not split, so no order of handing them out can promise less.
TEST(Tail, EqualOwnersEndWithinOneRangeAndRaceLittle) {
  const Tail tail = run_job(kEqual);
  EXPECT_LT(tail.large_ranges, 1);
  EXPECT_LT(tail.races, kNodes / 2);
}

// A race begins only when a node is idle, and then takes one range more.
TEST(Tail, TheLastRangesDoNotSitOnSlowOwners) {
  EXPECT_LT(run_job({1, 1, 1, 1, 1, 0.8, 0.5, 0.3}).large_ranges, 2);
}

TEST(Tail, NorOnOneThatSlowsDownLate) {
  EXPECT_LT(run_job(kEqual, [](SimulatedNodes& nodes) { nodes.alter(9).speed = 0.1; }).large_ranges, 2);
}

}  // namespace
}  // namespace prefixsort
