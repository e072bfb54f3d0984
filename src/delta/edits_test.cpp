#include "delta/edits.h"

#include <gtest/gtest.h>

#include "base/test_folder.h"

namespace prefixsort {
namespace {

// It may lack its parent's digest, and a merge would give it a wrong one.
TEST(Edits, AnOldDeltaThatChangesNothingIsStillOld) {
  TestFolder folder;
  for (const bool is_old : {false, true}) {
    const Path path = folder.new_path();
    KeyFileWriter(File::create(path), {}, is_old ? nullptr : KeyModel::none()).finish();
    EXPECT_EQ(has_full_edits(KeyFile(File::open(path))), !is_old);
  }
}

TEST(Edits, SumsThatWrapOrJumpAreRefused) {
  using namespace std::string_literals;
  const std::vector<std::vector<std::string>> files = {
      {"\1\5\2"},                                   // more removed than passed
      {"\5\1\2"},                                   // a late start
      {"\0\0\3"s + std::string(9, '\xff') + '\1'},  // a span of 2^64 - 1 keys
      {"\0\0\2"s, "\2\2\2"}};                       // records that do not join
  TestFolder folder;
  for (const auto& records : files) {
    const Path path = folder.new_path();
    KeyFileWriter writer(File::create(path), {});
    for (const std::string& record : records) writer.add_record(Section::kOrder, record);
    writer.finish();
    const KeyFile file(File::open(path));
    EditCursor edits(file);
    EXPECT_THROW((edits.rewind(), edits.next()), Error);
  }
}

}  // namespace
}  // namespace prefixsort
