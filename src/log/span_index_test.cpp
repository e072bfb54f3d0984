#include "log/span_index.h"

#include <gtest/gtest.h>

#include "gen/dice.h"
#include "log/line_batch.h"

namespace prefixsort {
namespace {

TEST(SpanIndex, FindsTheMembersWhoseSpansHaveALineAsTheyComeAndGo) {
  Dice dice(1, 0);
  const auto draw_line = [&] {
    std::string line;
    dice.append(line, dice.below(3), "abc");
    return line;
  };
  SpanIndex index;
  std::map<uint64_t, LogSpans> members;
  for (int step = 0; step < 5000; ++step) {
    if (const uint64_t member = dice.below(6); members.erase(member) > 0) {
      index.remove({member});
    } else {
      for (uint64_t spans = dice.between(1, 3); spans > 0; --spans) {
        wal::Span& span = *members[member].Add();
        span.set_table(dice.below(2));
        span.set_from(draw_line());
        if (!dice.one_in(4)) span.set_to(draw_line());
      }
      index.add(member, members[member]);
    }
    const uint64_t table = dice.below(2);
    const std::string line = draw_line();
    const auto has_line = [&](const wal::Span& span) {
      return span.table() == table && contains(span, line);
    };
    std::vector<uint64_t> expected;
    for (const auto& [member, spans] : members)
      if (std::any_of(spans.begin(), spans.end(), has_line)) expected.push_back(member);
    ASSERT_TRUE(std::ranges::equal(index.find(table, line), expected)) << step;
  }
  index.remove({0, 1, 2, 3, 4, 5});
  EXPECT_FALSE(index.has_table(0) || index.has_table(1));
}

}  // namespace
}  // namespace prefixsort
