#include "format/cdx_fold.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/cpu.h"

namespace prefixsort {
namespace {

// Returns the folded text.
std::string expect_round_trip(std::string_view key, size_t known) {
  std::string folded = "kept";
  append_folded(key, known, folded);
  EXPECT_TRUE(folded.starts_with("kept"));
  folded.erase(0, 4);
  EXPECT_LE(folded.size(), key.size() - known + 1);
  Unfolder unfolder(key.substr(0, known));
  unfolder.next(known, {}, {}, folded);
  EXPECT_EQ(unfolder.key(), key) << known << " bytes known";
  return folded;
}

TEST(CdxFoldTest, FoldsWhatTheSurtRepeats) {
  EXPECT_EQ(expect_round_trip("org,example)/a/b 20240101120000 https://www.example.org/a/b text/html", 15),
            "b 20240101120000 https://www.\xff text/html");
  EXPECT_EQ(expect_round_trip(R"(no,vg,tv)/x 20240101120000 {"url": "http://tv.vg.no/x"})", 27),
            "{\"url\": \"http://\xff\"}");
  EXPECT_EQ(expect_round_trip("org,example)/ab 20240101120000 http://example.org/aB -", 31),
            "http://\xfe/aB -");
  EXPECT_EQ(expect_round_trip("https://example.org/a b\xff", 8), "example.org/a b\xff");
}

TEST(CdxFoldTest, RoundTripsHostsOfAnyLength) {
  std::string surt = "org";
  std::string host = "org";
  while (host.size() < 200) {
    const std::string label(host.size() % 3, 'a' + (host.size() % 26));
    surt += ',' + label;
    host.insert(0, label + '.');
    const std::string folded =
        expect_round_trip(fmt::format("{})/ 20240101120000 http://{}/ -", surt, host), 0);
    EXPECT_EQ(folded.ends_with("//\xff -"), host.size() <= 64) << host;
  }
}

TEST(CdxFoldTest, RoundTripsNearMissesFromEveryPlace) {
  std::mt19937_64 random(1);
  const std::string_view odd = "\xfd\xfe\xff ),./a";
  int shorter = 0;
  for (int round = 0; round < 4000; ++round) {
    cpu_level = std::min(static_cast<CpuLevel>(round % 3), best_cpu_level());
    std::string key =
        "org,example)/a/b 20240101120000 " + std::string(random() % 40, '-') + "http://www.example.org/a/b x";
    for (size_t changes = random() % 4; changes > 0; --changes)
      key.replace(random() % (key.size() + 1), random() % 2 == 0 ? 1 : random() % 14, random() % 2,
                  odd[random() % odd.size()]);
    for (size_t known = 0; known <= key.size(); ++known) {
      shorter += expect_round_trip(key, known).size() < key.size() - known ? 1 : 0;
      // As damaged input, a text may at most double.
      Unfolder any(key);
      any.next(known, {}, {}, std::string_view(key).substr(known));
      ASSERT_LE(any.key().size(), 2 * key.size());
    }
  }
  cpu_level = best_cpu_level();
  EXPECT_GT(shorter, 20'000);
}

}  // namespace
}  // namespace prefixsort
