#include "format/cdx_fold.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/cpu.h"

namespace prefixsort {
namespace {

std::string unfolded(std::string_view known, std::string_view folded) {
  Unfolder unfolder(known);
  unfolder.next(known.size(), {}, {}, folded);
  return std::string(unfolder.key());
}

// What follows the `known` bytes, as release 0.7.0 folded it.
std::string folded(std::string key, size_t known) {
  const size_t space = std::min(key.find(' '), key.size());
  const size_t bracket = key.find(')');
  const size_t rest = space + 16;
  if (rest > key.size() || key[rest - 1] != ' ' || bracket >= space) return key.substr(known);
  std::string host;
  for (size_t start = 0, end = 0; start <= bracket; start = end + 1) {
    end = std::min(key.find(',', start), bracket);
    host.insert(0, key.substr(start, end - start) + (start == 0 ? "" : "."));
  }
  const std::string url = host + key.substr(bracket + 1, space - bracket - 1);
  size_t mark = std::max(known, rest);
  while (mark < key.size() && static_cast<uint8_t>(key[mark]) < 0xfd) ++mark;
  const size_t at = bracket > 64 ? key.npos : key.find(host, rest);
  if (at > known && at <= mark && at < rest + 48 && !host.empty()) {
    const bool has_path = key.substr(at).starts_with(url);
    key.replace(at, has_path ? url.size() : host.size(), has_path ? "\xff" : "\xfe");
  } else if (mark < std::min(key.size(), rest + 48)) {
    key.insert(mark, "\xfd");
  }
  return key.substr(known);
}

TEST(CdxFoldTest, RoundTripsHostsOfAnyLength) {
  for (std::string surt = "org", host = "org"; host.size() < 200;) {
    const std::string label(host.size() % 3, 'a' + (host.size() % 26));
    surt += ',' + label;
    host.insert(0, label + '.');
    const std::string key = fmt::format("{})/ 20240101120000 http://{}/ -", surt, host);
    EXPECT_EQ(folded(key, 0).ends_with("//\xff -"), host.size() <= 64) << host;
    EXPECT_EQ(unfolded("", folded(key, 0)), key);
  }
}

TEST(CdxFoldTest, PutsBackWhatTheSurtRepeats) {
  EXPECT_EQ(unfolded("org,example)/a/", "b 20240101120000 https://www.\xff text/html"),
            "org,example)/a/b 20240101120000 https://www.example.org/a/b text/html");
  EXPECT_EQ(unfolded("no,vg,tv)/ab 20240101120000 ", "http://\xfe/aB -"),
            "no,vg,tv)/ab 20240101120000 http://tv.vg.no/aB -");
  EXPECT_EQ(unfolded("no,vg)/ 20240101120000 ", "\xfd\xff\xff"), "no,vg)/ 20240101120000 \xff\xff");
  EXPECT_EQ(unfolded("https://", "example.org/a b\xff"), "https://example.org/a b\xff");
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
      const std::string text = folded(key, known);
      ASSERT_EQ(unfolded(key.substr(0, known), text), key)
          << known << " and " << testing::PrintToString(text);
      shorter += text.size() < key.size() - known ? 1 : 0;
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
