#include "exchange/origin/source_runs.h"

#include "base/test_folder.h"
#include "strings/test_keys.h"

namespace prefixsort {
namespace {

class SourceRunsTest : public testing::Test {
 protected:
  ~SourceRunsTest() override { disk_pace::forget(); }

  void add_run(const std::vector<std::string>& keys, KeyFileOptions options, bool bypass_cache) {
    const Path path = folder_.new_path();
    KeyFileWriter writer(File::create(path).bypassing_cache(bypass_cache), options);
    const KeyCounts counts = count_keys(keys);
    for (const Entry& entry : entries_of(counts)) writer.add(entry);
    writer.finish();
    runs_.push_back(std::make_unique<KeyFile>(File::open(path)));
    runs_.back()->check();
    for (const std::string& key : keys) ++counts_[key];
  }

  // Of some megabytes, with keys that no window holds.
  void add_large_runs(size_t count) {
    std::mt19937_64 random(count);
    while (runs_.size() < count) {
      std::vector<std::string> keys(60'000);
      for (std::string& key : keys) key = fmt::format("{:x}/{:x}{:x}", random() % 99, random(), random());
      keys[0].resize(DirectWindow::kMostBytes - 2000, 'x');
      keys[1].resize(kMaxKeyBytes, 'y');
      add_run(keys, {.codec = Codec::kNone, .block_bytes = 16 << 10, .signpost_bytes = 1 << 20}, true);
    }
  }

  void expect_slice(const Bounds& bounds) const {
    const auto first = counts_.lower_bound(bounds.from);
    const KeyCounts wanted(
        first, bounds.to ? counts_.lower_bound(std::max(bounds.from, *bounds.to)) : counts_.end());
    SliceCursor cursor(runs_, bounds);
    for (const Entry& entry : entries_of(wanted)) {
      ASSERT_TRUE(cursor.next());
      ASSERT_EQ(std::tie(cursor.entry().key, cursor.entry().lcp, cursor.entry().count),
                std::tie(entry.key, entry.lcp, entry.count));
    }
    ASSERT_FALSE(cursor.next());
  }

  bool can_bypass_cache() const { return is_on_block_device(File::open(folder_.path()).descriptor()); }

  TestFolder folder_;
  SourceRuns runs_;
  KeyCounts counts_;
};

TEST_F(SourceRunsTest, GivesAnySliceWithAllSomeOrNoSignposts) {
  for (size_t seed = 0; seed < 48; ++seed) {
    SCOPED_TRACE(seed);
    runs_.clear();
    counts_.clear();
    const auto keys = awkward_keys(seed, 40 + (seed * 20));
    const size_t runs = seed == 7 ? 40 : 1 + (seed % 5);
    for (size_t run = 0; run < runs; ++run) {
      std::vector<std::string> some;
      for (size_t at = 20 + run; at < keys.size(); at += runs) some.push_back(keys[at]);
      const size_t signpost_bytes = std::array<size_t, 4>{0, 1, 300, 1 << 20}[seed % 4];
      add_run(some, {static_cast<Codec>(seed % 2), size_t{1} << (seed % 11), false, signpost_bytes},
              seed % 3 > 0);
    }
    expect_slice({});
    for (size_t i = 0; i < 30; ++i) {
      expect_slice({keys[i], keys[((i * 11) + 3) % keys.size()]});
      expect_slice({keys[i].substr(0, i), keys[i] + '\0'});
    }
  }
}

TEST_F(SourceRunsTest, ReadsSlicesOfManyWindowsAndGoesOnWhenTheDiskProvesSlow) {
  add_large_runs(3);
  EXPECT_EQ(blocks_within(runs_, {})[0].bypasses_cache(), can_bypass_cache() && !disk_pace::is_slow());
  expect_slice({});
  expect_slice({"2", "3a"});
  SliceCursor cursor(runs_, {});
  for (int wait = 0; wait < 9; ++wait) disk_pace::note(0, 1'000'000);
  ASSERT_TRUE(disk_pace::is_slow());
  size_t keys = 0;
  while (cursor.next()) ++keys;
  EXPECT_EQ(keys, counts_.size());
  add_large_runs(4);
  EXPECT_FALSE(blocks_within(runs_, {})[3].bypasses_cache());
  expect_slice({"2", "3a"});
}

TEST_F(SourceRunsTest, NoticesDamageAndACutInAWindow) {
  add_large_runs(1);
  expect_slice({"2", "21"});
  const Path path = runs_[0]->path();
  File::open_for_writing(path).write_at(runs_[0]->extent(50).end - 9, "damage");
  const auto read_all = [&] {
    for (SliceCursor cursor(runs_, {}); cursor.next();) continue;
  };
  EXPECT_THROW(read_all(), Error);
  std::filesystem::resize_file(path, 100'000);
  EXPECT_THROW(read_all(), Error);
}

TEST_F(SourceRunsTest, FindsASliceByItsSignpostsWithoutReadingOtherBlocks) {
  add_large_runs(1);
  const KeyFile& run = *runs_[0];
  const Bounds bounds{run.first_key(70), run.first_key(71) + "!"};
  const File file = File::open_for_writing(run.path());
  for (uint64_t block = 0; block < run.blocks(); ++block) {
    if (block != 70 && block != 71) file.write_at(run.extent(block).begin + kBlockHeaderBytes, "?");
  }
  expect_slice(bounds);
}

}  // namespace
}  // namespace prefixsort
