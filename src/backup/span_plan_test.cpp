#include "backup/span_plan.h"

#include <gtest/gtest.h>

#include <random>

namespace prefixsort {
namespace {

constexpr uint64_t kRangeBytes = 1'000'000;
constexpr uint64_t kCursorBytes = 128 << 10;

std::string start_of(int range) { return range == 0 ? "" : fmt::format("{:04}", range); }

// A table, and a backup of it with a span for each range.
struct Backed {
  explicit Backed(int ranges) {
    KeyList splitters;
    for (int at = 0; at < ranges; ++at) {
      if (at > 0) splitters.add(start_of(at), 0);
      pb::RangeView& range = *table.add_ranges();
      range.set_range(at);
      range.mutable_totals()->set_bytes(kRangeBytes);
      *spans.add_spans() = new_span(start_of(at));
    }
    table.set_splitters(splitters.stored());
  }

  pb::BackupSpan new_span(const std::string& from) {
    pb::BackupSpan span;
    span.set_from(from);
    span.mutable_top()->set_chain(dice() | 1);
    span.mutable_totals()->set_keys(1000);
    span.set_text_bytes(kRangeBytes);
    span.mutable_totals()->set_bytes(kRangeBytes);
    span.set_cursor_bytes(kCursorBytes);
    return span;
  }

  std::vector<std::string> restarts() const {
    std::vector<std::string> starts;
    const SpanPlan plan = TableRanges(table).plan(spans);
    EXPECT_EQ(plan.splitters.size() + 1, plan.size());
    const KeyList splitters = splitters_of(spans);
    for (size_t at = 0; at < plan.size(); ++at) {
      const Bounds bounds = plan.bounds(at);
      if (plan.before[at] == nullptr) {
        starts.push_back(bounds.from);
        continue;
      }
      EXPECT_EQ(bounds.from, plan.before[at]->from());
      EXPECT_EQ(bounds.to,
                Bounds::of_range(splitters, splitters.ranges_within(bounds.from, bounds.to).first).to);
    }
    return starts;
  }

  std::mt19937_64 dice{1};
  pb::TableView table;
  pb::BackupSpans spans;
};

TEST(SpanPlan, OnlyChainsThatAreBrokenOrFarGoneStartAnewAtOnce) {
  Backed backed(6);
  EXPECT_TRUE(backed.restarts().empty());
  backed.spans.mutable_spans(1)->clear_top();
  backed.spans.mutable_spans(2)->set_cursor_bytes(200 * kCursorBytes);
  backed.spans.mutable_spans(5)->set_removed_keys(2000);
  EXPECT_EQ(backed.restarts(), (std::vector<std::string>{"0001", "0002", "0005"}));
}

TEST(SpanPlan, ASpanThatHasOutgrownItselfIsCutWhereTheRangesAre) {
  Backed backed(8);
  backed.spans.mutable_spans()->DeleteSubrange(1, 7);
  EXPECT_EQ(backed.restarts().size(), 8);
}

TEST(SpanPlan, ARowOfNearlyEmptySpansIsJoinedOnce) {
  Backed backed(8);
  backed.table.mutable_ranges()->DeleteSubrange(0, 5);
  backed.table.mutable_summary()->mutable_totals()->set_bytes(3 * kRangeBytes);
  for (int at = 0; at < 5; ++at) backed.spans.mutable_spans(at)->mutable_totals()->set_bytes(at);
  EXPECT_EQ(backed.restarts(), std::vector<std::string>{""});
  backed.spans.mutable_spans()->DeleteSubrange(1, 4);
  EXPECT_TRUE(backed.restarts().empty());
}

TEST(SpanPlan, NoNightOfAYearRewritesMuchAndNoChainGrowsWithoutEnd) {
  Backed backed(1000);
  for (int night = 0; night < 365; ++night) {
    const std::vector<std::string> restarts = backed.restarts();
    for (pb::BackupSpan& span : *backed.spans.mutable_spans()) {
      span.set_cursor_bytes(span.cursor_bytes() + kCursorBytes);
      span.set_removed_keys(span.removed_keys() + 5);
      if (std::ranges::binary_search(restarts, span.from())) span = backed.new_span(span.from());
      ASSERT_LE(span.cursor_bytes(), 169 * kCursorBytes);
    }
    ASSERT_LE(restarts.size(), 12) << night;
  }
}

}  // namespace
}  // namespace prefixsort
