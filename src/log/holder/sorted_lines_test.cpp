#include "log/holder/sorted_lines.h"

#include <gtest/gtest.h>

#include <ranges>
#include <thread>

#include "gen/dice.h"

namespace prefixsort {
namespace {

using Line =
    std::tuple<std::string, LogPosition, bool>;  // the last is false for a tombstone, which acts first

std::optional<Line> plain(const std::optional<LoggedLine>& found) {
  return found ? std::optional(Line(found->line, found->position, !found->is_tombstone)) : std::nullopt;
}

struct Trial {
  std::string draw_line() {
    std::string line;
    dice.append(line, dice.one_in(30) ? 600 : dice.below(4), std::string_view("\0a\xff", 3));
    return line;
  }

  // Returns whether it had room.
  bool add_post() {
    const uint64_t table = UINT64_MAX - dice.below(2);
    std::vector<Line> added;
    for (const bool is_tombstone : {true, false}) {
      for (uint64_t count = dice.below(is_tombstone ? 2 : 6); count > 0; --count) {
        added.emplace_back(draw_line(), last + 1, !is_tombstone);
      }
    }
    std::vector<BatchLine> lines;
    for (const auto& [line, position, is_line] : added) lines.push_back({line, !is_line});
    const std::string batch = make_batch_part(last + 1, table, lines);
    ByteReader reader(batch);
    const BatchPart part = take_batch_part(reader);
    if (!sorted.has_room(SortedLines::cost_of(part))) return false;
    sorted.add(part);
    ++last;
    all[table].insert(added.begin(), added.end());
    return true;
  }

  Dice dice;
  SortedLines sorted{64 << 10};
  std::map<uint64_t, std::multiset<Line>> all{};
  LogPosition last = 0;
};

TEST(SortedLines, ACursorSeeksAndStepsBothWaysThroughItsOwnLinesWhateverIsAddedOrDropped) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Trial trial{Dice(seed, 0)};
    Dice& dice = trial.dice;
    for (uint64_t posts = dice.below(120); posts > 0; --posts) trial.add_post();
    wal::Span span;
    span.set_table(UINT64_MAX - dice.below(2));
    if (dice.one_in(2)) span.set_from(trial.draw_line());
    if (dice.one_in(2)) span.set_to(std::max(span.from(), trial.draw_line()));
    const LogPosition through = dice.between(trial.last / 2, trial.last);
    const LogPosition after = dice.below(through / 2 + 1);
    std::vector<Line> expected;
    std::ranges::copy_if(trial.all[span.table()], std::back_inserter(expected), [&](const Line& line) {
      return contains(span, std::get<0>(line)) && std::get<1>(line) > after && std::get<1>(line) <= through;
    });
    LogCursor cursor = trial.sorted.read(span, after, through);
    size_t gap = 0;
    for (int step = 0; step < 200; ++step) {
      if (dice.one_in(3) && !trial.add_post()) trial.sorted.drop_through(dice.below(trial.last + 1));
      if (dice.one_in(30)) {
        cursor.seek_end();
        gap = expected.size();
      } else if (dice.one_in(10)) {
        const std::string line = trial.draw_line();
        cursor.seek(line);
        gap = std::ranges::lower_bound(expected, Line(line, 0, false)) - expected.begin();
      } else if (dice.one_in(2)) {
        ASSERT_EQ(plain(cursor.next()), gap < expected.size() ? std::optional(expected[gap++]) : std::nullopt)
            << seed;
      } else {
        ASSERT_EQ(plain(cursor.previous()), gap > 0 ? std::optional(expected[--gap]) : std::nullopt) << seed;
      }
    }
  }
}

TEST(SortedLines, FillMostOfTheirMemoryButNoMoreAndGiveItBack) {
  Trial trial{Dice(1, 0)};
  while (trial.add_post()) ASSERT_LE(trial.sorted.bytes(), 64 << 10);
  EXPECT_GT(trial.sorted.bytes(), 56 << 10);
  trial.sorted.drop_through(trial.last / 2);
  EXPECT_LT(trial.sorted.bytes(), 48 << 10);
  trial.sorted.drop_through(trial.last);
  EXPECT_EQ(trial.sorted.bytes(), 0);
}

TEST(SortedLines, AreReadOnAnotherThreadWhileMoreAreAdded) {
  Trial trial{.dice = Dice(1, 0), .sorted = SortedLines(64 << 20)};
  while (trial.last < 200) trial.add_post();
  wal::Span span;
  span.set_table(UINT64_MAX);
  const std::vector<Line> expected(trial.all[UINT64_MAX].begin(), trial.all[UINT64_MAX].end());
  const std::jthread reader([&expected, cursor = trial.sorted.read(span, 0, trial.last)]() mutable {
    for (int pass = 0; pass < 20; ++pass) {
      for (const Line& line : expected) ASSERT_EQ(plain(cursor.next()), line);
      for (const Line& line : std::views::reverse(expected)) ASSERT_EQ(plain(cursor.previous()), line);
    }
  });
  while (trial.last < 5000) trial.add_post();
}

}  // namespace
}  // namespace prefixsort
