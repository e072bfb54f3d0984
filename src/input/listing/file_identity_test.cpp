#include "input/listing/file_identity.h"

#include "input/test_support.h"

namespace prefixsort {
namespace {

using CommonFilesTest = InputTest;

TEST_F(CommonFilesTest, EachFileIsReadOnceUnlessANodeSharesOnlySome) {
  constexpr uint64_t kFiles = 4;
  std::mt19937_64 random(1);
  const Listing none({}, {folder_}, folder_);
  for (int trial = 0; trial < 2000; ++trial) {
    CommonFiles common(folder_);
    std::set<NodeId> needless;
    bool has_overlap = false;
    uint64_t read = 0;  // a bit for each file
    for (NodeId node = 0; node < 4; ++node) {
      const uint64_t own = random() % (1U << kFiles);
      common.add(node, none.derive([&](const TakeFile& take) {
        for (uint64_t file = 0; file < kFiles; ++file) {
          if ((own >> file) % 2 == 1)
            take({.path = fmt::format("/{}/{}", node, file), .bytes = 1, .inode = file + 1});
        }
      }));
      has_overlap |= (own & read) != 0 && (own & ~read) != 0;
      if ((own & read) != 0)
        needless.insert(node);
      else
        read |= own;
    }
    const CommonFiles::Result result = common.finish();
    ASSERT_EQ(result.overlap.has_value(), has_overlap) << trial;
    if (!has_overlap) ASSERT_EQ(result.needless, needless) << trial;
  }
}

}  // namespace
}  // namespace prefixsort
