#include "job/budget/tally.h"

#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

struct Finished {
  JobFiles files;
  Ids winners;
};

pb::SegmentMetadata& edit(Finished& finished, uint64_t attempt) {
  JobFiles::Attempt& one = finished.files.attempts[attempt];
  const auto own = std::make_shared<pb::SegmentMetadata>(one.metadata());
  one.held = own;
  return *own;
}

Finished finish_ranges(const Origins& origins, const KeyList& splitters, uint64_t seed) {
  TestExchange exchange(origins, seed);
  exchange.layout.set_unique(seed % 2 == 1);
  Finished finished;
  for (uint32_t range = 0; range <= splitters.size(); ++range) {
    exchange.options.bounds = Bounds::of_range(splitters, range);
    pb::SegmentMetadata& metadata = edit(finished, range) = exchange.pull().metadata;
    metadata.set_range(range);
    finished.winners.push_back(range);
  }
  return finished;
}

TEST(Tally, FindsDAcrossSplittersAndEmptyRanges) {
  size_t empty_ranges = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Origins origins(2);
    for (const std::string& key : awkward_keys(seed, seed % 30)) ++origins[key.size() % 2][key];
    const KeyCounts keys = keys_within(origins);
    const KeyList splitters = awkward_splitters(keys, seed, 12);
    const Finished finished = finish_ranges(origins, splitters, seed);
    const Tally result = tally(finished.files, finished.winners, splitters);
    ASSERT_EQ(result.report.prefix_sum(), prefix_sum(keys, naive_prefixes(keys)));
    EXPECT_EQ(result.report.kept().keys(), seed % 2 == 1 ? keys.size() : totals_of(keys).keys);
    for (const auto& range : result.manifest.ranges()) empty_ranges += range.parts() == 0 ? 1 : 0;
  }
  EXPECT_GT(empty_ranges, 300U);
}

TEST(Tally, RefusesRangesThatAreNotTheInput) {
  KeyList splitters;
  splitters.add("m", 0);
  const Finished honest = finish_ranges({{{"a", 1}, {"x", 2}, {"y", 2}}}, splitters, 0);
  // A key lost, a key doubled, and a pair swapped for another pair, which XOR would miss.
  for (const KeyCounts& keys : Origins{{{"x", 2}, {"y", 1}}, {{"x", 3}, {"y", 2}}, {{"x", 2}, {"z", 2}}}) {
    Finished changed = honest;
    *edit(changed, 1).mutable_read() = to_message(totals_of(keys));
    EXPECT_THROW(tally(changed.files, changed.winners, splitters), Error);
  }
  Finished reread = honest;
  edit(reread, 1).mutable_input()->mutable_totals()->set_digest(1);
  EXPECT_THROW(tally(reread.files, reread.winners, splitters), Error);
}

TEST(Tally, AnAppendRemovesNothing) {
  const KeyList splitters;
  const Finished first = finish_ranges({{{"a", 2}, {"b", 1}}}, splitters, 0);
  Manifest current;
  current.add(
      {1, std::make_shared<const pb::Manifest>(tally(first.files, first.winners, splitters).manifest)});
  const Totals posts = totals_of({{"c", 1}});
  EXPECT_NO_THROW(check_append(current, posts, totals_of({{"a", 2}, {"b", 1}, {"c", 1}}), false));
  EXPECT_NO_THROW(check_append(current, posts, totals_of({{"a", 1}, {"b", 1}, {"c", 1}}), true));
  EXPECT_THROW(check_append(current, posts, totals_of({{"a", 2}, {"x", 1}, {"c", 1}}), false), Error);
  for (const bool unique : {false, true}) EXPECT_THROW(check_append(current, posts, posts, unique), Error);
}

TEST(Tally, CountsOnlyTheBasesKeysAsRemoved) {
  // The base has a and b, and the input c and five x. The job removes b and x.
  Finished finished = finish_ranges({{{"a", 1}, {"c", 1}}}, {}, 0);
  pb::SegmentMetadata& range = edit(finished, 0);
  *range.mutable_input()->mutable_totals() = to_message(totals_of({{"c", 1}, {"x", 5}}));
  *range.mutable_change()->mutable_left_out() = to_message(totals_of({{"b", 1}, {"x", 5}}));
  range.mutable_change()->set_input_left_out(5);
  const pb::Report report =
      tally(finished.files, finished.winners, {}, {totals_of({{"a", 1}, {"b", 1}}), true}).report;
  EXPECT_EQ(report.added_keys(), 1);
  EXPECT_EQ(report.removed_keys(), 1);
  EXPECT_FALSE(report.changed_at_most());
}

TEST(Tally, SaysThatAUniqueMergesCountsAreOnlyALimitIfARangeWasSortedAnew) {
  // The base has a, and the input a and c.
  Finished finished = finish_ranges({{{"a", 2}, {"c", 1}}}, {}, 1);
  *edit(finished, 0).mutable_input()->mutable_totals() = to_message(totals_of({{"a", 1}, {"c", 1}}));
  const pb::Report report = tally(finished.files, finished.winners, {}, {totals_of({{"a", 1}}), true}).report;
  EXPECT_EQ(report.added_keys(), report.removed_keys() + 1);
  EXPECT_TRUE(report.changed_at_most() || report.added_keys() == 1);
}

TEST(Tally, SaysThatASubmitsCountsAreOnlyALimit) {
  Finished finished = finish_ranges({{{"a", 1}, {"c", 1}}}, {}, 0);
  const TallyBase base{totals_of({{"a", 1}})};
  EXPECT_TRUE(tally(finished.files, finished.winners, {}, base).report.changed_at_most());
  edit(finished, 0).mutable_parent();
  EXPECT_FALSE(tally(finished.files, finished.winners, {}, base).report.changed_at_most());
}

}  // namespace
}  // namespace prefixsort
