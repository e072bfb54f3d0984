#include "export/export_folder.h"

#include <libdeflate.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "input/test_support.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;
using Names = std::vector<std::string>;

Names names_in(const Path& folder) {
  Names names;
  for (const auto& entry : fs::directory_iterator(folder)) names.push_back(entry.path().filename());
  std::ranges::sort(names);
  return names;
}

Names split(const std::string& text, char separator) {
  Names fields;
  std::istringstream in(text);
  for (std::string field; std::getline(in, field, separator);) fields.push_back(field);
  return fields;
}

std::string unpack_exactly_one_member(std::string_view packed) {
  std::string text(size_t{4} << 20, '\0');
  size_t used_bytes = 0;
  size_t text_bytes = 0;
  libdeflate_decompressor* decoder = libdeflate_alloc_decompressor();
  EXPECT_EQ(libdeflate_gzip_decompress_ex(decoder, packed.data(), packed.size(), text.data(), text.size(),
                                          &used_bytes, &text_bytes),
            LIBDEFLATE_SUCCESS);
  libdeflate_free_decompressor(decoder);
  EXPECT_EQ(used_bytes, packed.size());
  return text.substr(0, text_bytes);
}

class ExportTest : public InputTest {
 protected:
  // Writes parts of so many distinct keys each, all at once, and returns their text.
  Names export_keys(ExportFormat format, const std::vector<uint64_t>& keys) const {
    ExportFolder folder(out_, format, keys.size());
    Names texts(keys.size());
    std::vector<std::jthread> threads(keys.size());
    for (size_t part = 0; part < keys.size(); ++part) {
      threads[part] = std::jthread([&, part] {
        const auto writer = folder.open_part(part);
        for (uint64_t i = 0; i < keys[part]; ++i) {
          const std::string key = fmt::format("org,site{})/{:07} 20240101 {{\"a\":\t\"b c\"}}", part, i);
          writer->add(key, 1 + i % 2);
          for (uint64_t copy = 0; copy <= i % 2; ++copy) texts[part] += key + '\n';
        }
        writer->finish();
      });
    }
    threads.clear();
    EXPECT_FALSE(fs::exists(out_ / part_file_name(format, 0, keys.size())));
    folder.publish();
    return texts;
  }

  Path out_ = folder_ / "out";
};

TEST_F(ExportTest, EachFormatHoldsTheKeys) {
  for (const auto& [format, extension] : {std::pair{ExportFormat::kText, ".txt"},
                                          {ExportFormat::kGzip, ".gz"},
                                          {ExportFormat::kZstd, ".zst"}}) {
    const Names texts = export_keys(format, {70'000, 0, 1});
    const Names names = names_in(out_);
    ASSERT_EQ(names.size(), 3);
    for (size_t part = 0; part < 3; ++part) {
      EXPECT_EQ(names[part], fmt::format("part-0000{}{}", part, extension));
      EXPECT_TRUE(read_all(open_files({out_ / names[part]})) == texts[part]);
      EXPECT_EQ(read_file(out_ / names[part]) == texts[part], format == ExportFormat::kText);
    }
    EXPECT_EQ(names_in(folder_), Names{"out"});
    fs::remove_all(out_);
  }
}

TEST_F(ExportTest, ZipNumBlocksAreSingleMembersNumberedAcrossShards) {
  const Names texts = export_keys(ExportFormat::kZipNum, {4000, 0, 2001});
  EXPECT_EQ(names_in(out_),
            (Names{"cdx-00000.gz", "cdx-00001.gz", "cdx-00002.gz", "cluster.idx", "cluster.loc"}));
  EXPECT_EQ(split(read_file(out_ / "cluster.loc"), '\n').at(2), "cdx-00002.gz\tcdx-00002.gz");
  std::string all;
  std::vector<size_t> block_lines;
  for (const std::string& row : split(read_file(out_ / "cluster.idx"), '\n')) {
    const Names columns = split(row, '\t');
    ASSERT_EQ(columns.size(), 5);
    const std::string block = unpack_exactly_one_member(
        File::open(out_ / columns[1]).read_at(std::stoull(columns[2]), std::stoull(columns[3])));
    block_lines.push_back(split(block, '\n').size());
    EXPECT_EQ(columns[0], block.substr(0, block.find(" {")));
    EXPECT_EQ(columns[4], std::to_string(block_lines.size()));
    all += block;
  }
  EXPECT_EQ(block_lines, (std::vector<size_t>{3000, 3000, 3000, 1}));
  EXPECT_TRUE(all == texts[0] + texts[2]);
}

TEST_F(ExportTest, ATabInTheFirstColumnIsRefusedAndLeavesNothing) {
  for (const char* key : {"a\tb", "a b\tc d", "\xff\t"})
    expect_refusal("TAB", [&] { ExportFolder(out_, ExportFormat::kZipNum, 1).open_part(0)->add(key, 1); });
  EXPECT_EQ(names_in(folder_), Names{});
}

TEST_F(ExportTest, AnUnfinishedPartStopsPublishing) {
  {
    ExportFolder folder(out_, ExportFormat::kText, 2);
    folder.open_part(0)->finish();
    folder.open_part(1)->finish();
    folder.open_part(1)->add("started over", 1);
    EXPECT_THROW(folder.publish(), Error);
  }
  EXPECT_EQ(names_in(folder_), Names{});
}

TEST_F(ExportTest, NeverReplacesFilesEvenIfTheyAppearLate) {
  ExportFolder folder(out_, ExportFormat::kText, 1);
  folder.open_part(0)->finish();
  const Path mine = write("out/mine", "precious");
  EXPECT_THROW(folder.publish(), Error);
  EXPECT_THROW(ExportFolder(mine, ExportFormat::kText, 1), Error);
  EXPECT_THROW(ExportFolder(folder_, ExportFormat::kText, 1), Error);
  EXPECT_EQ(names_in(out_), Names{"mine"});
  EXPECT_EQ(read_file(mine), "precious");
}

TEST_F(ExportTest, FillsAnEmptyFolderAndKeepsItsMode) {
  fs::create_directory(out_);
  fs::permissions(out_, fs::perms::owner_all);
  out_ /= "";
  export_keys(ExportFormat::kText, {1});
  EXPECT_EQ(names_in(out_), Names{"part-00000.txt"});
  EXPECT_EQ(fs::status(out_).permissions(), fs::perms::owner_all);
}

TEST_F(ExportTest, ClearsTheDraftOfADeadExportButNotOfALiveOne) {
  write(".out.prefixsort-draft/part-00009.txt", "stale\n");
  ExportFolder folder(out_, ExportFormat::kText, 1);
  folder.open_part(0)->finish();
  EXPECT_THROW(ExportFolder(out_, ExportFormat::kText, 1), Error);
  folder.publish();
  EXPECT_EQ(names_in(out_), Names{"part-00000.txt"});
}

TEST(PartFileName, SortsInOrderBeyondFiveDigits) {
  EXPECT_EQ(part_file_name(ExportFormat::kGzip, 7, 100'001), "part-000007.gz");
}

}  // namespace
}  // namespace prefixsort
