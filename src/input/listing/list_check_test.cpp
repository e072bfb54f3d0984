#include "input/listing/list_check.h"

#include "input/listing/settled_listing.h"
#include "input/test_support.h"

namespace prefixsort {
namespace {

using enum ListCheck::Verdict;

class ListCheckTest : public InputTest {
 protected:
  Listing walk() const { return {{folder_ / "*/*"}, {folder_}, folder_}; }

  ListCheck check_here(const Listing& list, const Listing& view) const {
    return check_list(list, view, [this] { return walk(); });
  }

  // As a machine lists it that lacks one file, and whose folders are so much newer.
  Listing list_elsewhere(
      const std::string& lacking, int64_t newer_ns,
      const std::function<void(ListedFile&)>& alter_folder = [](ListedFile&) {}) const {
    const Listing own = walk();
    FileList stored(folder_);
    for (FileList::Reader all(own.stored(), 0, own.stored().end()); all.next();) {
      ListedFile entry = all.file();
      if (entry.path.ends_with('/')) {
        entry.modified_ns += newer_ns;
        entry.changed_ns += newer_ns;
        alter_folder(entry);
      }
      if (entry.path != folder_ / lacking) stored.append(entry);
    }
    return Listing::restore(stored, {folder_}, folder_);
  }

  const Path first_ = write("one/a", "a");
  const Path second_ = write("one/b", "b");
  const Path alone_ = write("two/c", "c");
};

TEST_F(ListCheckTest, ArrivalsBeforeAndAfterTheListChangeNothing) {
  const Listing view = walk();
  write("three/d", "d");
  const Listing list = walk();
  write("one/e", "e");
  EXPECT_EQ(check_here(list, view).verdict, kAgrees);
}

TEST_F(ListCheckTest, OnlyANewerFolderExcusesAListThatLacksAFile) {
  for (const int64_t newer_ns : {-1, 0, 1}) {
    const ListCheck check = check_here(list_elsewhere("one/b", newer_ns), walk());
    EXPECT_EQ(check.verdict, newer_ns > 0 ? kIsBehind : kObjects);
    EXPECT_EQ(check.file, second_);
  }
}

TEST_F(ListCheckTest, ABareMountPointProvesNothingHoweverNew) {
  for (const auto field : {&ListedFile::device, &ListedFile::inode}) {
    const auto unmount = [&](ListedFile& folder) { folder.*field += folder.path.ends_with("/two/") ? 1 : 0; };
    EXPECT_EQ(check_here(list_elsewhere("two/c", 1'000'000, unmount), walk()).verdict, kObjects);
  }
}

TEST_F(ListCheckTest, FilesElsewhereOnItsDeviceVouchForAnEmptiedFolder) {
  EXPECT_EQ(check_here(list_elsewhere("two/c", 1'000'000), walk()).verdict, kIsBehind);
}

TEST_F(ListCheckTest, AMachineThatLacksAListedFileObjectsOnlyWithANewerFolder) {
  const Listing older = list_elsewhere("none", -1'000'000'000'000);
  const Listing newer = list_elsewhere("none", 1'000'000'000'000);
  std::filesystem::remove(second_);
  EXPECT_EQ(check_here(older, walk()).verdict, kObjects);
  EXPECT_EQ(check_here(newer, walk()).verdict, kIsBehind);
}

TEST_F(ListCheckTest, AFileThatHasMovedPastTheListerIsNoticed) {
  const Listing view = walk();
  std::filesystem::rename(second_, folder_ / "two/b");
  EXPECT_EQ(check_here(list_elsewhere("two/b", 0), view).verdict, kObjects);
}

TEST_F(ListCheckTest, ACopyOutlivesArrivalsButNotARenamedFolder) {
  std::filesystem::last_write_time(write(".next/a", "z"), std::filesystem::last_write_time(first_));
  const Listing view = walk();
  FileList stored(folder_);
  view.for_each([&](ListedFile file) {
    --file.changed_ns;  // the lister has other copies
    stored.append(file);
  });
  const Listing list = Listing::restore(stored, {folder_}, folder_, unix_ns());
  const Listing checked = with_own_times(list, view);
  const auto open_first = [](const Listing& files) { files.shares({0}, 1)(); };
  await_next_tick({.changed_ns = 1});
  write("one/late", "");
  open_first(list);
  write("three/late", "");
  open_first(checked);
  std::filesystem::rename(folder_ / "one", folder_ / ".old");
  std::filesystem::rename(folder_ / ".next", folder_ / "one");
  expect_refusal("changed", [&] { open_first(list); });
}

}  // namespace
}  // namespace prefixsort
