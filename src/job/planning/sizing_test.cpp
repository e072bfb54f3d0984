#include "job/planning/sizing.h"

#include <gtest/gtest.h>

#include <numeric>

#include "exchange/slice_budget.h"
#include "job/scheduling/coverage.h"

namespace prefixsort {
namespace {

constexpr uint64_t kSampleKeys = 100'000;

std::string sample_key(uint64_t number) { return fmt::format("{:08}", number); }

KeyList even_sample(const std::string& stem = "") {
  KeyList sample;
  for (uint64_t number = 0; number < kSampleKeys; number += stem.empty() ? 1 : 100)
    sample.add(stem + sample_key(number), 1);
  return sample;
}

// Each source has 3 GB in 30 million keys.
SourceSet source_set_of(uint64_t sources, uint64_t credit_per_source, bool sorted = false) {
  SourceSet source_set{.sources = Ids(sources),
                       .front_coded_bytes = sources * 3'000'000'000,
                       .prefix_credit = sources * credit_per_source};
  std::iota(source_set.sources.begin(), source_set.sources.end(), 0);
  source_set.set = to_id_set(source_set.sources);
  source_set.input.mutable_totals()->set_keys(sources * 30'000'000);
  for (uint64_t at = 0; at < sources; ++at) {
    source_set.extents.push_back({sorted ? sample_key(at * kSampleKeys / sources) : "",
                                  sorted ? sample_key(((at + 1) * kSampleKeys / sources) - 1) : "", 1});
  }
  return source_set;
}

uint64_t ranges_of(const SourceSet& source_set, ClusterShape cluster, const KeyList& sample = even_sample()) {
  return make_plan(source_set, cluster, size_job(source_set, cluster), sample).weights_size();
}

TEST(Sizing, OneRangeFitsWithNoCreditAndTheMostSources) {
  for (const uint64_t nodes : {3, 4, 5, 8, 100, 10'000}) {
    // A sort is raced only once three have finished, and at most twice.
    const uint64_t sources = nodes == 3 ? 3 : (3 * nodes) - 2;
    const SourceSet source_set = source_set_of(sources, 0);
    const PlanBudget budget(source_set, {nodes, std::min<uint64_t>(nodes, 100), 64 << 20});
    EXPECT_LE(budget.ranges_cost_bytes(1, sources), budget.bytes()) << nodes << " nodes";
  }
}

TEST(Sizing, AllPartsOfAPlanFitItsBudget) {
  for (const uint64_t nodes : {3, 16, 76, 1000}) {
    for (const uint64_t credit : {0, 100'000, 10'000'000, 1'000'000'000}) {
      const SourceSet source_set = source_set_of(nodes, credit, credit == 100'000);
      const ClusterShape cluster{nodes, 3, 1 << 30};
      const Sizing sizing = size_job(source_set, cluster);
      const pb::Plan plan = make_plan(source_set, cluster, sizing, even_sample());
      const Coverage spread(source_set, KeyList(plan.splitters()));
      uint64_t bytes = (nodes * sizing.sampling.max_bytes()) + (2 * nodes * sizing.training.max_bytes()) +
                       (2 * nodes * plan.splitters().size());
      for (int range = 0; range < plan.weights_size(); ++range)
        bytes += 1000 + (to_ids(spread.sources_to_ask(range)).size() * kSliceCostBytes);
      EXPECT_LT(bytes, nodes * ((192 << 10) + (credit / 8))) << nodes << " nodes with " << credit;
    }
  }
}

TEST(Sizing, AThousandNodesOfRandomKeysAllOwnRanges) {
  // Three bytes tell the keys of a run apart.
  EXPECT_GE(ranges_of(source_set_of(1000, 3 * 30'000'000), {1000, 5, 1 << 30}), 2000U);
}

TEST(Sizing, SortedInputNeedsNoCredit) {
  EXPECT_GE(ranges_of(source_set_of(1000, 0), {1000, 5, 1 << 30}), 25U);
  EXPECT_LT(ranges_of(source_set_of(1000, 0), {1000, 5, 1 << 30}), 100U);
  EXPECT_GT(ranges_of(source_set_of(1000, 0, true), {1000, 5, 1 << 30}), 2000U);
}

TEST(Sizing, FewRangesAreEqualAndAsManyForEachNode) {
  const SourceSet source_set = source_set_of(32, 0);
  const ClusterShape cluster{32, 3, 1 << 30};
  const pb::Plan plan = make_plan(source_set, cluster, size_job(source_set, cluster), even_sample());
  EXPECT_EQ(plan.weights_size(), 32);
  EXPECT_LE(std::ranges::max(plan.weights()), std::ranges::min(plan.weights()) + 1);
}

TEST(Sizing, RunsAreMergedForProofOnlyIfCreditIsShort) {
  EXPECT_GT(size_job(source_set_of(76, 100'000), {76, 5, 1 << 30}).sampling.proof_ms(), 0U);
  EXPECT_EQ(size_job(source_set_of(76, 100'000'000), {76, 5, 1 << 30}).sampling.proof_ms(), 0U);
}

TEST(Sizing, AQuarterGibibyteHasRoomForTheLongestSharedPrefix) {
  const KeyList sample = even_sample(std::string(kMaxKeyBytes - 8, 's'));
  const SourceSet source_set = source_set_of(8, 3'000'000'000);
  EXPECT_GE(size_job(source_set, {8, 3, 256 << 20}).sampling.max_bytes(), sample.bytes());
  EXPECT_GT(ranges_of(source_set, {8, 3, 256 << 20}, sample), 300U);
}

TEST(Sizing, TheLargestSourceTrains) {
  const SourceSet source_set{.sources = {7, 8, 9}, .extents = {{.bytes = 2}, {.bytes = 3}, {.bytes = 1}}};
  EXPECT_EQ(size_job(source_set, {.nodes = 3, .memory_bytes = 1 << 30}).training.source(), 8U);
}

// Every number is as long as it can be, in clusters of up to 2^21 ranges, each of up to 2^49 bytes.
TEST(PlanBudget, ARangesMessagesFitItsPrice) {
  constexpr uint64_t kSize = (uint64_t{1} << 49) - 1;
  constexpr uint32_t kNumber = (1 << 21) - 1;
  const pb::Totals totals = to_message(Totals{kSize, kSize, UINT64_MAX});
  pb::Request command;
  command.set_epoch(kNumber);
  pb::RunRange& run = *command.mutable_run_range();
  run.set_attempt(UINT64_MAX);
  run.set_range(kNumber);
  *run.mutable_input()->mutable_totals() = totals;
  run.mutable_input()->set_header_lines(kSize);
  run.mutable_input()->set_header_bytes(kSize);
  run.mutable_layout()->set_part_bytes(UINT64_MAX);
  run.set_recovery_target(kNumber);
  command.set_serial(kSize);
  run.mutable_funds()->set_allowance_bytes(kSize);
  run.mutable_funds()->mutable_earlier()->set_copy_bytes(kSize);
  run.mutable_funds()->mutable_earlier()->set_certain_bytes(kSize);
  run.mutable_funds()->set_prepaid(true);
  pb::RangeOutcome outcome;
  outcome.mutable_spending()->set_sort_bytes(kSize);
  outcome.mutable_spending()->set_copy_bytes(kSize);
  outcome.mutable_spending()->set_certain_bytes(kSize);

  pb::Inventory listed;
  listed.set_version(kSize);
  pb::FileInfo& info = *listed.add_added();
  *info.mutable_name() = file_name(kSize, pb::KIND_RECOVERY, UINT64_MAX, kSize);
  info.set_bytes(kSize);
  pb::SegmentMetadata& metadata = *info.mutable_segment();
  metadata.set_range(kNumber);
  *metadata.mutable_input() = run.input();
  *metadata.mutable_read() = *metadata.mutable_kept() = totals;
  metadata.set_distinct_keys(kSize);
  metadata.set_prefix_sum(kSize);
  metadata.set_parts(kSize);
  metadata.set_sort_bytes(kSize);
  metadata.set_tie_rounds(127);
  metadata.mutable_first()->set_length(kNumber);
  metadata.mutable_first()->set_prefix(kNumber);
  metadata.mutable_first()->set_splitter_lcp(kNumber);
  *metadata.mutable_last() = metadata.first();

  pb::Receipt& receipt = *outcome.add_receipts();
  receipt.set_node(kNumber);
  receipt.set_incarnation(UINT64_MAX);
  receipt.set_version(kSize);
  *receipt.mutable_info() = info;
  *outcome.add_receipts() = receipt;

  // The segment and its recovery file are each listed as well, and at last named in an order to delete and in
  // its outcome.
  const uint64_t file_bytes = call_cost_bytes(listed.ByteSizeLong()) + (2 * (info.name().ByteSizeLong() + 2));
  EXPECT_LE(call_cost_bytes(command.ByteSizeLong() + outcome.ByteSizeLong()) + (2 * file_bytes),
            range_cost_bytes({}));

  pb::Manifest::Range line;
  line.set_attempt(UINT64_MAX);
  *line.mutable_kept() = totals;
  line.set_parts(kSize);
  EXPECT_LE(line.ByteSizeLong(), 56U);
}

TEST(Coverage, NamesEverySourceThatMayHaveAKey) {
  KeyList splitters;
  for (const char* key : {"b", "bb", "bbb", "c", "d"}) splitters.add(key, 0);
  // A last key may have been cut, so "bb" also stands for "bbz".
  SourceSet source_set{.sources = {1, 2, 3, 4}, .extents = {{"a", "az"}, {"b", "bb"}, {"d", "d"}, {"", ""}}};
  const Coverage spread(source_set, splitters);
  const std::vector<Ids> expected = {{1, 4}, {2, 4}, {2, 4}, {2, 4}, {4}, {3, 4}};
  for (uint32_t range = 0; range < expected.size(); ++range)
    EXPECT_EQ(to_ids(spread.sources_to_ask(range)), expected[range]) << range;
  EXPECT_EQ(spread.slices(), 11U);
}

}  // namespace
}  // namespace prefixsort
