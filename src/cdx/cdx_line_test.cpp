#include "cdx/cdx_line.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

namespace prefixsort {
namespace {

using Json = nlohmann::ordered_json;

// Plain objects have a reader of their own, so lines on both sides of that border are compared with the
// library.
TEST(CdxLine, ReadsAndWritesJsonAsTheLibraryDoes) {
  const std::vector<std::string> pieces = {"",
                                           " ",
                                           "\t",
                                           "\r",
                                           "\x7f",
                                           "\"",
                                           "\\",
                                           "\\\"",
                                           "\\n",
                                           "\\u00e9",
                                           "é",
                                           ",",
                                           ":",
                                           "{",
                                           "}",
                                           "7",
                                           R"("url": "b",)",
                                           R"("urlkey": "b",)",
                                           R"("n": [1.5, {"é": null}],)",
                                           R"("": "",)"};
  std::mt19937 random(1);
  size_t objects = 0;
  for (size_t round = 0; round < 50'000; ++round) {
    std::string json = R"({"url": "a", "s":"" ,"mime": "b c"})";
    for (size_t edits = 1 + (random() % 2), at = json.size() + 1; edits > 0 && at > 1; --edits) {
      at = 1 + (random() % (at - 1));
      json.replace(at, random() % 4 == 0 && json[at] > 0 ? 1 : 0, pieces[random() % pieces.size()]);
    }
    const std::string text = "k 2020 " + json;
    const CdxLine line(text);
    const Json parsed = Json::parse(json, nullptr, false);
    ASSERT_EQ(line.is_understood(), parsed.is_object()) << text;
    Json wanted = {{"urlkey", "k"}, {"timestamp", "2020"}};
    const Json more = parsed.is_object() ? parsed : Json{{"rest", json}};
    for (const auto& [name, value] : more.items()) wanted.emplace(name, Json(value));
    ASSERT_EQ(to_json_line(line.fields()), wanted.dump(-1, ' ', true) + "\n") << text;
    for (const auto& [name, value] : wanted.items())
      ASSERT_EQ(line.field(name), value.is_string() ? value.get<std::string>() : value.dump()) << text;
    objects += parsed.is_object() ? 1 : 0;
  }
  EXPECT_GT(objects, 5'000);
}

}  // namespace
}  // namespace prefixsort
