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
  EXPECT_GT(ranges_of(lineup_of(1000, 3 * 30'000'000), {1000, 5, 1 << 30}), 2000U);
}

TEST(Sizing, SortedInputNeedsNoCredit) {
  EXPECT_LT(ranges_of(lineup_of(1000, 0), {1000, 5, 1 << 30}), 100U);
  EXPECT_GT(ranges_of(lineup_of(1000, 0, true), {1000, 5, 1 << 30}), 2000U);
}

TEST(Sizing, RunsAreMergedForProofOnlyIfCreditIsShort) {
  EXPECT_GT(size_job(lineup_of(76, 100'000), {76, 5, 1 << 30}).sampling.proof_ms(), 0U);
  EXPECT_EQ(size_job(lineup_of(76, 100'000'000), {76, 5, 1 << 30}).sampling.proof_ms(), 0U);
}

TEST(Sizing, TheLeastMemoryHasRoomForTheLongestSharedPrefix) {
  const KeyList sample = even_sample(std::string(kMaxKeyBytes - 8, 's'));
  const Lineup lineup = lineup_of(8, 3'000'000'000);
  EXPECT_GE(size_job(lineup, {8, 3, 64 << 20}).sampling.max_bytes(), sample.bytes());
  EXPECT_GT(ranges_of(lineup, {8, 3, 64 << 20}, sample), 300U);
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
