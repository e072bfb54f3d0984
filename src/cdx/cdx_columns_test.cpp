#include "cdx/cdx_columns.h"

#include <gtest/gtest.h>

#include <boost/regex.hpp>
#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "base/ascii.h"
#include "cdx/surt.h"

namespace prefixsort {
namespace {

using Json = nlohmann::ordered_json;

struct Columns {
  Json fields = Json::object();
  bool is_whole = false;
};

Columns columns_of(std::string_view urlkey, std::string_view text) {
  const CdxColumns parsed = parse_cdx_columns(urlkey, text);
  Columns columns{.is_whole = parsed.is_whole};
  for (const CdxField& field : parsed.fields) columns.fields[std::string(field.name)] = field.value;
  return columns;
}

TEST(CdxColumns, AFieldIsRightOrLeftOut) {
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
      {"status", {"200", "-", "-1"}},
      {"digest", {"3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ"}},
      {"redirect", {"-", "http://b.org/", "mailto: a@b.org", "Error 404", "Error 404 /gone", "C:/a - b c"}},
      {"robotflags", {"-", "AI"}},
      {"length", {"100", "1043", "-"}},
      {"offset", {"0", "333", "123456789"}},
      {"filename",
       {"a.gz", "crawl 2020.gz", "2020 crawl.gz", "a - Copy (2).gz", "my  crawl.gz", "crawl 2020 01 a.gz",
        "2020 my crawl.gz", "1 2 3 a.gz"}},
      {"orig.length", {"-", "200"}},
      {"orig.offset", {"-", "7"}},
      {"orig.filename", {"-", "b.gz"}}};
  const std::vector<std::string> tails = {
      "redirect robotflags length offset filename",
      "redirect robotflags offset filename",
      "redirect offset filename",
      "offset filename",
      "length",
      "redirect offset filename orig.length orig.offset orig.filename",
      "redirect robotflags length offset filename orig.length orig.offset orig.filename"};
  std::mt19937 random(1);
  for (size_t round = 0; round < 20'000; ++round) {
    Json wanted;
    std::string text;
    const std::string layout = "url mime status digest " + tails[round % tails.size()];
    for (const std::string_view name : split(layout, ' ')) {
      const std::string_view value = values.at(name)[random() % values.at(name).size()];
      wanted[std::string(name)] = value;
      text.append(value).append(" ");
    }
    const bool has_spaced_tail =
        (wanted.value("redirect", "") + wanted.value("filename", "")).find(' ') != std::string::npos;
    // Its spaces make it a sound line of 11 or 14 columns, whose offset is a number from the file's name.
    static const boost::regex disguised(R"(QBYJ \S+ \D+ \d+ (01|2020) \S+ (\S+ \S+ \S+ )?$)");
    if (has_spaced_tail && !wanted.contains("length") && boost::regex_search(text, disguised)) continue;
    if (random() % 2 == 0) text.pop_back();
    const auto [fields, is_whole] = columns_of(to_surt(wanted.value("url", "")), text);
    if (!has_spaced_tail) {
      ASSERT_EQ(fields.dump(), wanted.dump()) << text;
      ASSERT_TRUE(is_whole) << text;
    }
    for (const char* name : {"url", "mime", "status", "digest"})
      ASSERT_EQ(fields.value(name, ""), wanted.value(name, "")) << text;
    for (const char* name : {"length", "offset", "filename", "orig.length", "orig.offset", "orig.filename"})
      ASSERT_EQ(fields.value(name, "-"), is_whole ? wanted.value(name, "-") : "-") << text;
  }
}

TEST(CdxColumns, TheUsualColumnsAreReadByPosition) {
  for (const std::string status : {"200", "-1", "=", "OK", "HTTP/1.1", ""}) {
    for (const char* digest : {"3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ", "-", "0", "sha1:a/b="}) {
      for (const char* tail : {" - - 5 6 f", " - - - 6 f", " 2 A 5 6 f"}) {
        const std::string text = "u odd " + status + " " + digest + tail;
        const Json fields = columns_of("k", text).fields;
        EXPECT_EQ(fields.value("status", "none"), status) << text;
        EXPECT_EQ(fields.value("offset", ""), "6") << text;
      }
    }
  }
}

TEST(CdxColumns, OnlyTheKeyTellsAListOfTypesFromTheEndOfAUrl) {
  const std::string_view text = "http://a.org/a text/plain, text/html 200 D 5";
  for (const char* url : {"http://a.org/a", "http://a.org/a text/plain,"})
    EXPECT_EQ(columns_of(to_surt(url), text).fields.value("url", ""), url);
  EXPECT_EQ(columns_of("other", text).fields.dump(), R"({"status":"200","digest":"D","length":"5"})");
}

TEST(CdxColumns, ALineWithoutOnePlaceForItsDigestHasNoFields) {
  for (const std::string_view text : {"", "u 200", "u text/html 200 - - - - 333 2020 a.gz"})
    EXPECT_TRUE(columns_of("k", text).fields.empty()) << text;
}

}  // namespace
}  // namespace prefixsort
