#include "job/sizing.h"

#include <gtest/gtest.h>

#include <numeric>

#include "exchange/ledger.h"
#include "job/spread.h"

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
Lineup lineup_of(uint64_t sources, uint64_t credit_per_source, bool sorted = false) {
  Lineup lineup{.sources = Ids(sources),
                .front_coded_bytes = sources * 3'000'000'000,
                .prefix_credit = sources * credit_per_source};
  std::iota(lineup.sources.begin(), lineup.sources.end(), 0);
  lineup.set = to_id_set(lineup.sources);
  lineup.input.mutable_totals()->set_keys(sources * 30'000'000);
  for (uint64_t at = 0; at < sources; ++at) {
    lineup.extents.push_back({sorted ? sample_key(at * kSampleKeys / sources) : "",
                              sorted ? sample_key(((at + 1) * kSampleKeys / sources) - 1) : "", 1});
  }
  return lineup;
}

uint64_t ranges_of(const Lineup& lineup, ClusterShape cluster, const KeyList& sample = even_sample()) {
  return make_plan(lineup, cluster, size_job(lineup, cluster), sample).weights_size();
}

TEST(Sizing, OneRangeFitsWithNoCreditAndTheMostSources) {
  for (const uint64_t nodes : {3, 4, 5, 8, 100, 10'000}) {
    // A sort is raced only once three have finished, and at most twice.
    const uint64_t sources = nodes == 3 ? 3 : (3 * nodes) - 2;
    const Lineup lineup = lineup_of(sources, 0);
    const PlanBudget budget(lineup, {nodes, std::min<uint64_t>(nodes, 100), 64 << 20});
    EXPECT_LE(budget.ranges_cost_bytes(1, sources), budget.bytes()) << nodes << " nodes";
  }
}

TEST(Sizing, AllPartsOfAPlanFitItsBudget) {
  for (const uint64_t nodes : {3, 16, 76, 1000}) {
    for (const uint64_t credit : {0, 100'000, 10'000'000, 1'000'000'000}) {
      const Lineup lineup = lineup_of(nodes, credit, credit == 100'000);
      const ClusterShape cluster{nodes, 3, 1 << 30};
      const Sizing sizing = size_job(lineup, cluster);
      const pb::Plan plan = make_plan(lineup, cluster, sizing, even_sample());
      const Spread spread(lineup, KeyList(plan.splitters()));
      uint64_t bytes = (nodes * sizing.sampling.max_bytes()) + (4 * nodes * sizing.model_bytes) +
                       (2 * nodes * plan.splitters().size());
      for (int range = 0; range < plan.weights_size(); ++range)
        bytes += 1000 + (to_ids(spread.sources_to_ask(range)).size() * kSliceCostBytes);
      EXPECT_LT(bytes, nodes * ((192 << 10) + (credit / 8))) << nodes << " nodes with " << credit;
    }
  }
}

TEST(Sizing, AThousandNodesOfRandomKeysAllOwnRanges) {
  // Three bytes tell the keys of a run apart.
  EXPECT_GE(ranges_of(lineup_of(1000, 3 * 30'000'000), {1000, 5, 1 << 30}), 2000U);
}

TEST(Sizing, SortedInputNeedsNoCredit) {
  EXPECT_GE(ranges_of(lineup_of(1000, 0), {1000, 5, 1 << 30}), 25U);
  EXPECT_LT(ranges_of(lineup_of(1000, 0), {1000, 5, 1 << 30}), 100U);
  EXPECT_GT(ranges_of(lineup_of(1000, 0, true), {1000, 5, 1 << 30}), 2000U);
}

TEST(Sizing, FewRangesAreEqualAndAsManyForEachNode) {
  const Lineup lineup = lineup_of(32, 0);
  const ClusterShape cluster{32, 3, 1 << 30};
  const pb::Plan plan = make_plan(lineup, cluster, size_job(lineup, cluster), even_sample());
  EXPECT_EQ(plan.weights_size(), 32);
  EXPECT_LE(std::ranges::max(plan.weights()), std::ranges::min(plan.weights()) + 1);
}

TEST(Sizing, RunsAreMergedForProofOnlyIfCreditIsShort) {
  EXPECT_GT(size_job(lineup_of(76, 100'000), {76, 5, 1 << 30}).sampling.proof_ms(), 0U);
  EXPECT_EQ(size_job(lineup_of(76, 100'000'000), {76, 5, 1 << 30}).sampling.proof_ms(), 0U);
}

TEST(Sizing, AQuarterGibibyteHasRoomForTheLongestSharedPrefix) {
  const KeyList sample = even_sample(std::string(kMaxKeyBytes - 8, 's'));
  const Lineup lineup = lineup_of(8, 3'000'000'000);
  EXPECT_GE(size_job(lineup, {8, 3, 256 << 20}).sampling.max_bytes(), sample.bytes());
  EXPECT_GT(ranges_of(lineup, {8, 3, 256 << 20}, sample), 300U);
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
  run.set_spare_target(kNumber);
  command.set_serial(kSize);
  run.mutable_funds()->set_allowance_bytes(kSize);
  run.mutable_funds()->set_owed_bytes(kSize);
  run.mutable_funds()->set_spare_repeats(true);
  pb::RangeOutcome outcome;
  outcome.mutable_spending()->set_sort_bytes(kSize);
  outcome.mutable_spending()->set_tail_bytes(kSize);
  outcome.mutable_spending()->set_spare_bytes(kSize);

  pb::Inventory listed;
  listed.set_version(kSize);
  pb::Holding& holding = *listed.add_added();
  *holding.mutable_name() = file_name(kSize, pb::KIND_SPARE, UINT64_MAX, kSize);
  holding.set_bytes(kSize);
  pb::SegmentNote& note = *holding.mutable_segment();
  note.set_range(kNumber);
  *note.mutable_input() = run.input();
  *note.mutable_read() = *note.mutable_kept() = totals;
  note.set_distinct_keys(kSize);
  note.set_prefix_sum(kSize);
  note.set_parts(kSize);
  note.set_sort_bytes(kSize);
  note.set_tie_rounds(127);
  note.mutable_first()->set_length(kNumber);
  note.mutable_first()->set_prefix(kNumber);
  note.mutable_first()->set_splitter_lcp(kNumber);
  *note.mutable_last() = note.first();

  pb::Receipt& receipt = *outcome.add_receipts();
  receipt.set_node(kNumber);
  receipt.set_incarnation(UINT64_MAX);
  receipt.set_version(kSize);
  *receipt.mutable_holding() = holding;
  *outcome.add_receipts() = receipt;

  // The segment and its spare are each listed as well, and at last named in an order to delete and in its
  // outcome.
  const uint64_t file_bytes =
      call_cost_bytes(listed.ByteSizeLong()) + (2 * (holding.name().ByteSizeLong() + 2));
  EXPECT_LE(call_cost_bytes(command.ByteSizeLong() + outcome.ByteSizeLong()) + (2 * file_bytes),
            range_cost_bytes({}));

  pb::Manifest::Range line;
  line.set_attempt(UINT64_MAX);
  *line.mutable_kept() = totals;
  line.set_parts(kSize);
  EXPECT_LE(line.ByteSizeLong(), 56U);
}

TEST(Spread, NamesEverySourceThatMayHaveAKey) {
  KeyList splitters;
  for (const char* key : {"b", "bb", "bbb", "c", "d"}) splitters.add(key, 0);
  // A last key may have been cut, so "bb" also stands for "bbz".
  Lineup lineup{.sources = {1, 2, 3, 4}, .extents = {{"a", "az"}, {"b", "bb"}, {"d", "d"}, {"", ""}}};
  const Spread spread(lineup, splitters);
  const std::vector<Ids> expected = {{1, 4}, {2, 4}, {2, 4}, {2, 4}, {4}, {3, 4}};
  for (uint32_t range = 0; range < expected.size(); ++range)
    EXPECT_EQ(to_ids(spread.sources_to_ask(range)), expected[range]) << range;
  EXPECT_EQ(spread.slices(), 11U);
}

}  // namespace
}  // namespace prefixsort
