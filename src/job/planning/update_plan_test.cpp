#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "exchange/planning/plan.h"
#include "job/planning/update_plan.h"

namespace prefixsort {
namespace {

// A base of 64 equal ranges on 8 nodes, and a night whose keys lie as `samples` says.
class UpdatePlanTest : public testing::Test {
 protected:
  static constexpr size_t kRanges = 64;
  static constexpr uint64_t kSamples = 40;
  static constexpr uint64_t kRangeBytes = 1 << 20;

  static std::string key(size_t range, size_t number = 0) {
    return fmt::format("{:03}/{:05}", range, number);
  }

  std::optional<pb::Plan> plan(double new_share = 0.02) {
    const auto splitters = std::make_shared<KeyList>();
    const auto lines = std::make_shared<pb::Manifest>();
    pb::Plan base_plan;
    Base base{{.shared_splitters = splitters}, [&] { return base_plan; }};
    base.version.record.mutable_spec();
    base.copy_bytes = copy_bytes;
    base.prefix_sum = base_prefix_sum;
    base_plan.set_front_coded_bytes(base_bytes);
    KeyList sample;
    for (size_t range = 0; range < kRanges; ++range) {
      if (range > 0) splitters->add(key(range), 0);
      pb::Manifest::Range& entry = *lines->add_ranges();
      entry.set_parts(held[range] > 0 ? 1 : 0);
      entry.mutable_kept()->set_keys(held[range]);
      entry.mutable_kept()->set_bytes(held[range] * kRangeBytes / kSamples);
      base_plan.add_weights(static_cast<uint32_t>(held[range]) + 1);
      for (size_t number = 0; number < samples[range]; ++number) sample.add(key(range, number), 1);
    }
    if (!weights.empty()) base_plan.mutable_weights()->Assign(weights.begin(), weights.end());
    base.version.manifest.add({0, lines});
    SourceSet sources;
    sources.front_coded_bytes = sample.total_count() * kRangeBytes / kSamples;
    sources.prefix_credit = sources.front_coded_bytes / bytes_per_credit;
    sources.input.mutable_totals()->set_keys(sample.total_count());
    sources.input.mutable_totals()->set_bytes(sources.front_coded_bytes);
    sources.sources = {1, 2, 3, 4, 5, 6, 7, 8};
    sources.extents.assign(8, {.first = "", .last = "z", .bytes = sources.front_coded_bytes / 8});
    const ClusterShape cluster{.nodes = nodes, .memory_bytes = 1 << 30};
    return plan_update({base, sources, sample, extends_base, new_share, UINT64_MAX, base_credits, may_join},
                       cluster, size_job(sources, cluster))
        .plan;
  }

  uint64_t nodes = 8;
  bool extends_base = false;
  uint64_t copy_bytes = 0;
  uint64_t base_bytes = 0;
  uint64_t base_prefix_sum = 0;
  uint64_t bytes_per_credit = 1;
  std::vector<uint64_t> base_credits;
  bool may_join = false;
  std::vector<uint64_t> held = std::vector<uint64_t>(kRanges, kSamples);
  std::vector<uint64_t> samples = held;
  std::vector<uint32_t> weights;  // of the base's plan; by default, true to `held`
};

TEST_F(UpdatePlanTest, ASmallChangeKeepsEveryRange) {
  samples[5] += 10;
  const pb::Plan kept = plan().value_or(pb::Plan());
  EXPECT_EQ(kept.weights_size(), kRanges);
  EXPECT_EQ(to_ids(kept.updates()).size(), kRanges);
}

TEST_F(UpdatePlanTest, IfAllRangesAreTooLargeANightSplitsAsManyAsItsSizeWarrants) {
  extends_base = true;
  base_bytes = 100 * kRanges * kRangeBytes;
  const KeyList splitters(plan(1).value_or(pb::Plan()).splitters());
  std::map<std::string, size_t> pieces;
  for (KeyList::Cursor bound(splitters); bound.next();) ++pieces[std::string(bound.entry().key.substr(0, 3))];
  EXPECT_EQ(std::ranges::count_if(pieces, [](const auto& range) { return range.second > 1; }), 3);
}

TEST_F(UpdatePlanTest, ATinyMergeLetsRangesGrowLarger) {
  extends_base = true;
  base_credits.assign(kRanges, kRangeBytes);
  base_bytes = 100 * kRanges * kRangeBytes;
  std::ranges::fill(samples, 10);
  EXPECT_GT(plan(1).value_or(pb::Plan()).weights_size(), kRanges);
  std::ranges::fill(samples, 0);
  samples[7] = 10;
  EXPECT_EQ(plan(1).value_or(pb::Plan()).weights_size(), kRanges);
}

TEST_F(UpdatePlanTest, EvenATinyMergeSplitsARangeThatIsFarAboveTheMean) {
  extends_base = true;
  base_credits.assign(kRanges, kRangeBytes);
  held[7] = 4 * kSamples;
  std::ranges::fill(samples, 0);
  samples[7] = 10;
  EXPECT_GT(plan(1).value_or(pb::Plan()).weights_size(), kRanges);
}

TEST_F(UpdatePlanTest, ATableWithTooManyRangesStillSplitsALargeOne) {
  extends_base = true;
  nodes = 1;
  base_bytes = 2 * kRangeBytes;
  base_credits.assign(kRanges, kRangeBytes);
  std::ranges::fill(samples, 0);
  samples[63] = kSamples;
  EXPECT_GT(plan(1).value_or(pb::Plan()).weights_size(), kRanges);
}

TEST_F(UpdatePlanTest, MostlyNewKeysStartFromScratch) { EXPECT_FALSE(plan(0.6)); }

TEST_F(UpdatePlanTest, NewKeysThatOutweighTheBoundStartFromScratch) {
  EXPECT_TRUE(plan(0.3));
  copy_bytes = 100 * kRanges * kRangeBytes;
  EXPECT_FALSE(plan(0.05));
  EXPECT_TRUE(plan(0));
  std::ranges::fill(samples, kSamples + 2);
  EXPECT_FALSE(plan(0));
}

// Each range's prefixes would pay for little more than the next range.
TEST_F(UpdatePlanTest, NewKeysThatTheBoundOnlyJustPaysForDoNotGoWhole) {
  copy_bytes = 6 * kRanges * kRangeBytes;
  EXPECT_TRUE(plan(0.2));
  EXPECT_FALSE(plan(0.3));
  extends_base = true;
  std::ranges::fill(samples, kSamples / 2);
  EXPECT_TRUE(plan(1).value_or(pb::Plan()).by_heads());
  copy_bytes /= 6;
  EXPECT_FALSE(plan(1).value_or(pb::Plan()).by_heads());
}

TEST_F(UpdatePlanTest, AtLeastAsManyKeysAreNewAsTheTableHasGrownBy) {
  std::ranges::fill(samples, kSamples / 4 * 5);
  EXPECT_NEAR(plan(0).value_or(pb::Plan()).changed_bytes(), 0.25 * kRanges * kRangeBytes, 100);
  std::ranges::fill(samples, 2 * kSamples);
  EXPECT_FALSE(plan(0));
}

// The base's prefixes are not proven, since the merge may remove keys.
TEST_F(UpdatePlanTest, AMergesChangesFitOnlyIfItsOwnCreditPaysForThem) {
  extends_base = true;
  base_prefix_sum = kRanges * kRangeBytes;
  base_credits.assign(kRanges, kRangeBytes);
  std::ranges::fill(samples, kSamples / 2);
  EXPECT_FALSE(plan(1).value_or(pb::Plan()).changes_fit());
  base_credits.clear();
  EXPECT_TRUE(plan(1).value_or(pb::Plan()).changes_fit());
  bytes_per_credit = 2;
  EXPECT_FALSE(plan(1).value_or(pb::Plan()).changes_fit());
}

TEST_F(UpdatePlanTest, AMergeGetsNoPlanThatItCannotAfford) {
  extends_base = true;
  std::ranges::fill(samples, 0);
  samples[3] = 1;
  bytes_per_credit = 1000;
  EXPECT_FALSE(plan(1));
  may_join = true;
  base_credits.assign(kRanges, kRangeBytes);
  EXPECT_EQ(to_ids(plan(1).value_or(pb::Plan()).updates()).size(), kRanges);
  base_credits.assign(kRanges, 0);
  const pb::Plan joined = plan(1).value_or(pb::Plan());
  EXPECT_TRUE(joined.joins_base());
  EXPECT_LE(joined.weights_size(), kRanges / 2);
}

// A merge that leaves no prefixes has only the nodes' allowances.
void expect_to_name(uint64_t segments_per_node) {
  constexpr uint64_t kNodes = 3;
  const auto splitters = std::make_shared<KeyList>();
  const auto lines = std::make_shared<pb::Manifest>();
  pb::Plan base_plan;
  Base base{{.shared_splitters = splitters}, [&] { return base_plan; }};
  base.version.record.mutable_spec();
  base.version.record.set_id(uint64_t{1} << 47);
  for (uint64_t range = 0; range < segments_per_node * kNodes; ++range) {
    if (range > 0) splitters->add(fmt::format("{:05}", range), 0);
    pb::Manifest::Range& entry = *lines->add_ranges();
    entry.set_parts(1);
    entry.set_attempt(attempt_id(5, range + 1));
    base_plan.add_weights(1);
  }
  base.version.manifest.add({0, lines});
  const SourceSet sources;
  const KeyList sample;
  // The holders were sent the names once before, and answered with a zero for each.
  const ClusterShape cluster{kNodes, 3, uint64_t{4} << 30, 4 * base.version.items()};
  const Sizing sizing = size_job(sources, cluster);
  const Update update = plan_update({base, sources, sample, true, 1, UINT64_MAX, {}, true}, cluster, sizing);
  const pb::Plan plan = update.plan.value_or(pb::Plan());
  ASSERT_TRUE(plan.joins_base());
  EXPECT_LE(plan_cost_bytes(sources, cluster, plan, kNodes * plan.weights_size()) +
                joined_names_bytes(base, plan, kNodes),
            bytes_for_ranges(sources, cluster, sizing));
}

TEST(JoinedPlan, CanNameTenThousandSegmentsANode) { expect_to_name(10'000); }

TEST(KnownIssue, AJoinedPlanCanNameThirtyThousandSegmentsANode) {
  EXPECT_NONFATAL_FAILURE(expect_to_name(30'000), "bytes_for_ranges");
}

TEST_F(UpdatePlanTest, AGrownRangeIsSplitInPlace) {
  held[5] = samples[5] = 5 * kSamples;
  const pb::Plan split = plan().value_or(pb::Plan());
  EXPECT_GT(split.weights_size(), kRanges + 2);
  EXPECT_EQ(to_ids(split.updates()).size(), split.weights_size());
}

TEST_F(UpdatePlanTest, AMergeSpreadsATableWithTooFewRangesForTheNodes) {
  extends_base = true;
  base_credits.assign(kRanges, kRangeBytes);
  nodes = 20;
  held[5] = 10 * kSamples;
  std::ranges::fill(samples, 0);
  samples[5] = 10;
  const pb::Plan split = plan(1).value_or(pb::Plan());
  EXPECT_GT(split.weights_size(), kRanges);
  EXPECT_EQ(to_ids(split.updates()).size(), split.weights_size());
  nodes = 40;
  const pb::Plan spread = plan(1).value_or(pb::Plan());
  EXPECT_GT(spread.weights_size(), kRanges);
  EXPECT_EQ(to_ids(spread.updates()).size(), kRanges - 1);
}

TEST_F(UpdatePlanTest, AFloodedRangeIsCutUpAndSortedAnew) {
  samples[5] = 10 * kSamples;
  const pb::Plan cut = plan().value_or(pb::Plan());
  EXPECT_GT(cut.weights_size(), kRanges + 4);
  EXPECT_EQ(to_ids(cut.updates()).size(), kRanges - 1);
}

TEST_F(UpdatePlanTest, EmptyRangesJoinANeighbour) {
  for (const size_t range : {0, 7, 8, 63}) held[range] = samples[range] = 0;
  EXPECT_EQ(plan().value_or(pb::Plan()).weights_size(), kRanges - 4);
}

}  // namespace

}  // namespace prefixsort
