#include "base/duration.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace prefixsort {
namespace {

TEST(DurationTest, Parses) {
  EXPECT_EQ(parse_duration_ms("250ms"), 250);
  EXPECT_EQ(parse_duration_ms("90"), 90'000);
  EXPECT_EQ(parse_duration_ms("1.5h"), 5'400'000);
  for (const char* wrong : {"", "m", "-1s", "1x", "nan", "inf", "1e3", "99999999999d", "1m30s"}) {
    EXPECT_THROW(parse_duration_ms(wrong), Error) << wrong;
  }
}

TEST(DurationTest, Formats) {
  EXPECT_EQ(format_duration(250), "0.25 s");
  EXPECT_EQ(format_duration(200'000), "3 min 20 s");
  EXPECT_EQ(format_duration(7'500'000), "2 h 5 min");
}

}  // namespace
}  // namespace prefixsort
