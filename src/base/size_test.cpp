#include "base/size.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace prefixsort {
namespace {

TEST(Size, ParsesPowersOf1024) {
  EXPECT_EQ(parse_size("0"), 0);
  EXPECT_EQ(parse_size("100b"), 100);
  EXPECT_EQ(parse_size("4k"), 4096);
  EXPECT_EQ(parse_size("64M"), 64U << 20);
  EXPECT_EQ(parse_size("1.5GiB"), 3U << 29);
  EXPECT_EQ(parse_size("3T"), uint64_t{3} << 40);
  EXPECT_EQ(parse_size("18446744073709551615"), UINT64_MAX);
}

TEST(Size, RefusesAnythingElseAsWrongUsage) {
  for (const char* text : {"", "M", "-1", "1X", "1 M", "1.5", "1.2.3K", "1e3", "1,5G", "16777216T"}) {
    try {
      ADD_FAILURE() << text << " gave " << parse_size(text);
    } catch (const Error& error) {
      EXPECT_EQ(error.fault(), Fault::kUsage) << text;
    }
  }
}

TEST(Size, FormatsToThreeDigits) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1536), "1.50 KiB");
  EXPECT_EQ(format_size((1U << 20) - 1), "1.00 MiB");
  EXPECT_EQ(format_size(64U << 20), "64.0 MiB");
  EXPECT_EQ(format_size(uint64_t{300} << 40), "300 TiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16.0 EiB");
}

}  // namespace
}  // namespace prefixsort
