#include "format/cdx_fold.h"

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

TEST(CdxFoldTest, PutsBackWhatTheSurtRepeats) {
  EXPECT_EQ(unfolded("org,example)/a/", "b 20240101120000 https://www.\xff text/html"),
            "org,example)/a/b 20240101120000 https://www.example.org/a/b text/html");
  EXPECT_EQ(unfolded("no,vg,tv)/ab 20240101120000 ", "http://\xfe/aB -"),
            "no,vg,tv)/ab 20240101120000 http://tv.vg.no/aB -");
  EXPECT_EQ(unfolded("no,vg)/ 20240101120000 ", "\xfd\xff\xff"), "no,vg)/ 20240101120000 \xff\xff");
  EXPECT_EQ(unfolded("https://", "example.org/a b\xff"), "https://example.org/a b\xff");
}

TEST(CdxFoldTest, ADamagedTextAtMostDoubles) {
  std::mt19937_64 random(1);
  const std::string_view odd = "\xfd\xfe\xff ),./a";
  for (int round = 0; round < 4000; ++round) {
    cpu_level = std::min(static_cast<CpuLevel>(round % 3), best_cpu_level());
    std::string key =
        "org,example)/a/b 20240101120000 " + std::string(random() % 40, '-') + "http://www.example.org/a/b x";
    for (size_t changes = random() % 4; changes > 0; --changes)
      key.replace(random() % (key.size() + 1), random() % 2 == 0 ? 1 : random() % 14, random() % 2,
                  odd[random() % odd.size()]);
    for (size_t known = 0; known <= key.size(); ++known) {
      Unfolder any(key);
      any.next(known, {}, {}, std::string_view(key).substr(known));
      ASSERT_LE(any.key().size(), 2 * key.size());
    }
  }
  cpu_level = best_cpu_level();
}

}  // namespace
}  // namespace prefixsort
