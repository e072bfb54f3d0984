#include "input/tmpfs_contents.h"

#include "input/test_support.h"

namespace prefixsort {
namespace {

using StripesTest = InputTest;

TEST_F(StripesTest, AChangedByteIsSeenByWhoeverReadItAndNotFromAfar) {
  constexpr uint32_t kShares = 8;
  constexpr size_t kFileBytes = 12 << 20;
  const auto list = [&] { return Listing({folder_ / "*"}, {folder_}, folder_); };
  const std::string text(kFileBytes, '\n');
  write("a", text);
  write("b", text);
  const std::vector<uint64_t> checksums = stripe_checksums(list());
  for (const size_t at : {size_t{0}, (kFileBytes / 4) + 5000, kFileBytes / 3, kFileBytes - 1}) {
    write("b", std::string(text).replace(at, 1, "x"));
    const Listing files = list();
    for (uint32_t share = 0; share < kShares; ++share) {
      const bool matches = stripes_match(files, checksums, files.pieces({share}, kShares), [] {});
      const ListedPieces pieces = files.pieces({share}, kShares);
      while (const auto piece = pieces()) {
        const uint64_t reach = std::min<uint64_t>(piece->end, kFileBytes) + kMaxKeyBytes;
        if (piece->file.position == 1 && piece->begin <= at + 1 && at < reach) EXPECT_FALSE(matches) << at;
      }
      if (share < 2) EXPECT_TRUE(matches) << at;
    }
  }
}

}  // namespace
}  // namespace prefixsort
