#include "node/store/data_folder.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/test_folder.h"
#include "catalog/founding.h"

namespace prefixsort {
namespace {

// Releases 0.3.0 to 0.6.0 start only if the file says exactly this.
constexpr std::string_view kOldIdentity = "prefixsort data folder, version 1, of node n0\n";

TEST(DataFolder, EarlierReleasesRefuseANewFolderAndAnUpgradedOne) {
  const TestFolder folder;
  claim_folder(folder.path(), "n0");
  EXPECT_NE(read_file(folder.path() / "identity"), kOldIdentity);
  EXPECT_EQ(read_founding(founding_file(folder.path())), kNoFounding);

  write_file(folder.path() / "identity", kOldIdentity);
  make_folder(folder.path() / "data" / "1");
  EXPECT_THROW(claim_folder(folder.path(), "n1"), Error);
  claim_folder(folder.path(), "n0");
  EXPECT_NE(read_file(folder.path() / "identity"), kOldIdentity);
  EXPECT_EQ(read_founding(founding_file(folder.path())), kUnnamedFounding);
}

}  // namespace
}  // namespace prefixsort
