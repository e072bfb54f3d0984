#include "format/legacy/tight_block.h"

#include <gtest/gtest.h>

#include "base/test_folder.h"
#include "format/legacy/tight_model.h"
#include "format/record_file.h"

namespace prefixsort {
namespace {

// Tight files are kept for years, so the text model must go on reading them as it does today. This one has
// phrases, folds, copies, identifiers and spelled words.
class TightFile : public testing::Test {
 protected:
  TightFile() {
#pragma clang diagnostic ignored "-Wc23-extensions"
    // NOLINTNEXTLINE(*-avoid-c-arrays): its size is the file's
    static constexpr unsigned char kStored[] = {
#embed "test_tight_file.bin"
    };
    File::create(path_).write_at(0, {reinterpret_cast<const char*>(kStored), sizeof kStored});
  }

  static Totals totals_of(auto keys) {
    Totals totals;
    while (keys.next()) totals.add(keys.entry().key, keys.entry().count);
    return totals;
  }

  TestFolder folder_;
  Path path_ = folder_.new_path();
};

TEST_F(TightFile, IsRead) {
  const KeyFile file(File::open(path_));
  file.check();
  EXPECT_EQ(totals_of(KeyFileCursor(file)), (Totals{411, 111350, 0xfb8231fe25d128c2}));
}

// As later releases stored it. The file's first keys are plain.
std::string with_packed_first_key(std::string_view tight) {
  const BlockParts parts = parts_of(tight);
  std::string key = "\n";
  key += bytes_of(static_cast<uint32_t>(checksum(parts.first_key)));
  pack(parts.first_key, Codec::kSmall, key);
  std::string block;
  append_block(parts.first_ordinal, key, block, [&] { block += parts.packed_body; });
  return block;
}

// Past the block's own checksum, as a faulty codec would be.
TEST_F(TightFile, NeverGivesWrongKeys) {
  const KeyFile file(File::open(path_));
  const TightModel model(file.record(Section::kMetadata, file.records(Section::kMetadata)));
  for (uint64_t block = 0; block < file.blocks(); ++block) {
    const auto [begin, end] = file.extent(block);
    const std::string tight = with_packed_first_key(read_file(path_).substr(begin, end - begin));
    ASSERT_TRUE(is_tight_block(tight));
    std::string buffer;
    const Totals expected = totals_of(BlockCursor(file.view_block(block, buffer)));
    append_loosened(tight, model, buffer.erase());
    ASSERT_EQ(totals_of(BlockCursor(buffer)), expected);
    for (size_t bit = 8 * kBlockHeaderBytes; bit < 8 * tight.size(); bit += 7) {
      std::string damaged = tight;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
      try {
        append_loosened(damaged, model, buffer.erase());
        EXPECT_EQ(totals_of(BlockCursor(buffer)), expected) << block << ' ' << bit;
      } catch (const Error& error) {
        EXPECT_EQ(error.fault(), Fault::kCorrupt);
      }
    }
  }
}

TEST_F(TightFile, TheCheckFindsDamageAnywhere) {
  const std::string sound = read_file(path_);
  for (size_t at = 0; at < sound.size(); at += sound.size() - at > 600 ? 101 : 1) {
    std::string damaged = sound;
    damaged[at] ^= 3;  // which also turns version 2 into 1
    File::create(path_).write_at(0, damaged);
    EXPECT_THROW(KeyFile(File::open(path_)).check(), Error) << at;
  }
}

}  // namespace
}  // namespace prefixsort
