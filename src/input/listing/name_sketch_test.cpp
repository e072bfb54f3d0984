#include "input/listing/name_sketch.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace prefixsort {
namespace {

// Of 1,000 lists, those whose missing files are all named.
int lists_named(size_t missing) {
  int named = 0;
  for (int list = 0; list < 1000; ++list) {
    NameSketch before;
    NameSketch after;
    for (size_t number = 0; number < 20; ++number) {
      const ListedFile file{.path = fmt::format("/data/{}/{}", list, number), .bytes = 5};
      before.add(file);
      if (number >= missing) after.add(file);
    }
    named += after.differences(before.bytes()).size() == missing ? 1 : 0;
  }
  return named;
}

TEST(NameSketch, AFewMissingFilesAreAllNamed) {
  for (size_t missing = 0; missing <= 3; ++missing) EXPECT_EQ(lists_named(missing), 1000) << missing;
  EXPECT_GT(lists_named(8), 900);
}

}  // namespace
}  // namespace prefixsort
