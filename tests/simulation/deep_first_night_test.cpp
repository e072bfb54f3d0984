// A first night of 135 TB on 32 machines of 32 GiB, under the real leader and planner.
#include <gtest/gtest.h>

#include "simulation/even_job.h"

namespace prefixsort {
namespace {

constexpr NodeId kNodes = 32;
constexpr uint64_t kMemoryBytes = uint64_t{32} << 30;
constexpr uint64_t kInputBytes = 135'000'000'000'000;

class DeepFirstNight : public testing::Test {
 protected:
  DeepFirstNight() {
    nodes_.set_costs({0, 10'000, 1000, 100, 600, 100});
    const Buckets keys = {{0, {kInputBytes / 385, kInputBytes, 1}}};
    nodes_.set_input(kSimulatedJob, {{keys}, kNodes * kMostStages, 0.08, true});
  }

  void submit() {
    cluster_.elect(0);
    cluster_.submit(kSimulatedJob, spec_of(pb::INPUT_LOCAL),
                    [](const Reply& reply) { EXPECT_FALSE(reply.error); });
  }

  void run_to_plan() {
    while (sizing_.ranges == 1 && time_.now_ms() < 300'000) time_.step();
  }

  pb::Plan note_planning(const SourceSet& source_set, ClusterShape shape, const Sizing& sizing) {
    std::tie(source_set_, shape_, sizing_) = std::tie(source_set, shape, sizing);
    return even_plan(1);
  }

  Timeline time_{1};
  SimulatedNodes nodes_{time_, kNodes, kNodes};
  SourceSet source_set_;
  ClusterShape shape_;
  Sizing sizing_;
  std::vector<size_t> splits_given_;  // to node 5, by each command
  SimulatedCluster cluster_{
      time_,
      nodes_,
      kMemoryBytes,
      {.planner = [this](const auto& set, auto shape, const auto& sizing,
                         const auto&) { return note_planning(set, shape, sizing); },
       .called =
           [this](uint64_t, const NodeCommand& one) {
             if (one.node == 5 && one.request.has_sort_splits())
               splits_given_.push_back(to_ids(one.request.sort_splits().splits()).size());
           }}};
};

TEST_F(DeepFirstNight, ARestartLosesOneStage) {
  submit();
  while (splits_given_.size() < 3) time_.step();
  time_.after(2000, [&] { nodes_.kill(5); });
  time_.after(3000, [&] { nodes_.restart(5); });
  while (!cluster_.machine(kSimulatedJob)->source_set() && time_.now_ms() < 300'000) time_.step();
  ASSERT_GT(splits_given_.size(), 3U);
  EXPECT_EQ(splits_given_[3], splits_given_[2]);
  EXPECT_EQ(cluster_.machine(kSimulatedJob)->source_set().value_or(SourceSet()).input.totals().bytes(),
            kInputBytes);
}

// Such a release had some nodes sort before others had listed, and gave each one split.
TEST_F(DeepFirstNight, AJobOfAnEarlierReleaseKeepsItsSplits) {
  pb::JobInput input;
  input.add_listings()->set_node(0);
  cluster_.write(Records::Change().put_packed("input", kSimulatedJob, input));
  submit();
  while (splits_given_.empty() && time_.now_ms() < 300'000) time_.step();
  EXPECT_EQ(splits_given_, std::vector<size_t>{1});
}

// The simulation has no keys, so the top of the sample tree is played here. A key's number is its rank.
TEST_F(DeepFirstNight, RangesAreEven) {
  submit();
  run_to_plan();
  const pb::TakeSample& request = sizing_.sampling;
  constexpr uint64_t kChildren = 8;
  std::vector<KeyList> samples;
  for (std::mt19937_64 random(1); samples.size() < kChildren;) {
    Ids ranks(2 * request.max_keys());
    std::ranges::generate(ranks, std::ref(random));
    std::ranges::sort(ranks);
    std::vector<KeyList> drawn(1);
    for (const uint64_t rank : ranks) drawn[0].add(key_of_bucket(rank) + std::string(40, '/'), 1000);
    samples.push_back(merge_samples(drawn, {request.max_keys(), request.max_bytes(), random()}));
  }
  const KeyList sample = merge_samples(samples, {kChildren * request.max_keys(), 4 * request.max_bytes()});
  EXPECT_LT(sample.bytes(), kMaxMessageBytes);
  EXPECT_EQ(KeyList(sample.stored()).size(), sample.size());
  const KeyList splitters(make_plan(source_set_, shape_, sizing_, sample).splitters());
  EXPECT_GT(splitters.size(), 10'000U);
  uint64_t widest = 0;
  uint64_t from = 0;
  for (KeyList::Cursor bound(splitters); bound.next();) {
    const uint64_t to = bucket_from(std::string(bound.entry().key));
    widest = std::max(widest, to - std::exchange(from, to));
  }
  const double over_mean =
      static_cast<double>(std::max(widest, -from)) / 0x1p64 * static_cast<double>(splitters.size());
  RecordProperty("widest_percent", static_cast<int>(100 * over_mean));
  EXPECT_LT(over_mean, 3);
}

}  // namespace
}  // namespace prefixsort
