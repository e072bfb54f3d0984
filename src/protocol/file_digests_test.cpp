#include "protocol/file_digests.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

TEST(FileDigests, ASumEqualsAListOnlyForTheSameWholeFiles) {
  pb::InputFiles list;
  list.set_secret(KeyedHash::new_secret());
  const auto join = [&](const std::vector<PieceDigest>& pieces, bool sums) {
    DigestList digests(list.secret(), sums);
    for (const PieceDigest& piece : pieces) digests.add(piece);
    JoinedDigests joined;
    joined.add(digests.finish());
    return joined;
  };
  join({{0, 9, 100}, {1, 9, 200}, {2, 9, 200}, {3, 0, 0}}, false).append_to(list);
  EXPECT_EQ(count_files(list), 3);
  EXPECT_TRUE(
      join({{0, 9, 200}, {1, 9, 30, 0, false}, {1, 9, 70, 0, false}, {2, 9, 200}}, true).equals(list));
  EXPECT_FALSE(join({{0, 9, 100}, {1, 9, 200}}, true).equals(list));
  EXPECT_FALSE(join({{0, 9, 100}, {1, 9, 100}, {2, 9, 200}}, true).equals(list));
  // As if two files had traded a block.
  EXPECT_FALSE(join({{0, 9, 110}, {1, 9, 190}, {2, 9, 200}}, true).equals(list));
}

}  // namespace
}  // namespace prefixsort
