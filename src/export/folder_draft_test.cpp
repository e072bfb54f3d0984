#include "export/shared_draft.h"
#include "input/test_support.h"

namespace prefixsort {
namespace {

using FolderDraftTest = InputTest;

TEST_F(FolderDraftTest, APublishedDraftIsResumedUntilItIsCleared) {
  const auto draft = open_folder_draft(folder_ / "out", "id", Roots({folder_}));
  EXPECT_TRUE(draft->begin().empty());
  write_whole(draft->create("part"), "a\n");
  write_whole(draft->create_note("note"), "");
  draft->publish({"part"}, [] {});
  EXPECT_EQ(draft->begin(), (std::set<std::string>{".prefixsort-export", "note", "part"}));
  EXPECT_TRUE(draft->is_published());
  draft->clear();
  EXPECT_THROW(draft->begin(), Error);
}

}  // namespace
}  // namespace prefixsort
