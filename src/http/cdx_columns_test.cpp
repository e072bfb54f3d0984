#include "http/cdx_columns.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "http/ascii.h"

namespace prefixsort {
namespace {

TEST(CdxColumns, SpacesMoveNoField) {
  const std::map<std::string_view, std::vector<std::string_view>> values = {
      {"url",
       {"http://a.org/", "http://a.org/a b", "http://a.org/a 404 b/c", "http://a.org/a - b",
        "http://a.org/a; b", "http://a.org/a; b=c", "http://a.org/a - 101 b", "http://a.org/a - 101",
        "http://a.org/a b/c; d", "http://a.org/a, b,", "http://a.org/a 1/2,", "http://a.org/a b/c;"}},
      {"mime",
       {"text/html", "text/html; charset=utf-8", "text/html; charset=utf-8; qs=0.9", "text/html ;charset=x",
        "text/html ; charset = x", "text/html charset=x", R"(a/b; name="c d/e")",
        "text/html; charset=x, text/html", "a/b, a/b; c=d", "text/html; text/html", "text/html, charset=x",
        "Text/HTML ;charset=x, image/png", "warc/revisit", "unk", "-"}},
      {"status", {"200", "-"}},
      {"digest", {"3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ"}},
      {"redirect", {"-", "http://b.org/"}},
      {"robotflags", {"-", "AI"}},
      {"length", {"100", "1043", "-"}},
      {"offset", {"0", "333", "123456789"}},
      {"filename", {"a.gz", "crawl 2020.gz", "2020 crawl.gz", "a - Copy (2).gz", "my  crawl.gz"}},
      {"orig.length", {"-", "200"}},
      {"orig.offset", {"-", "7"}},
      {"orig.filename", {"-", "b.gz"}}};
  const std::vector<std::string_view> layouts = {
      "url mime status digest redirect robotflags length offset filename",
      "url mime status digest redirect offset filename", "url mime status digest length",
      "url mime status digest redirect robotflags length offset filename orig.length orig.offset "
      "orig.filename"};
  std::mt19937 random(1);
  for (size_t round = 0; round < 20'000; ++round) {
    Json wanted;
    std::string text;
    for (const std::string_view name : split(layouts[round % layouts.size()], ' ')) {
      const std::string_view value = values.at(name)[random() % values.at(name).size()];
      wanted[std::string(name)] = value;
      text.append(value).append(" ");
    }
    // That is a well-formed line of the next wider layout.
    if (!wanted.contains("length") && wanted["filename"] == "2020 crawl.gz") continue;
    // The space might as well lie in the redirect.
    if (wanted.value("length", "") == "-" && wanted.value("redirect", "-") != "-") continue;
    if (random() % 2 == 0) text.pop_back();
    ASSERT_EQ(parse_cdx_columns(text).dump(), wanted.dump()) << text;
  }
}

TEST(CdxColumns, WhatFitsNoLayoutHasNoFields) {
  for (const std::string_view text : {"", "u 200", "u text/html 301 D http://a.org/a b - 1043 6 f"})
    EXPECT_TRUE(parse_cdx_columns(text).is_null()) << text;
}

}  // namespace
}  // namespace prefixsort
