#include "sorter/runs.h"

#include <libdeflate.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <random>
#include <utility>

#include "base/error.h"
#include "strings/loser_tree.h"
#include "strings/test_keys.h"

namespace prefixsort {
namespace {

class RunsTest : public testing::Test {
 protected:
  RunsTest() {
    make_folder(folder_);
    options_ = {.memory_bytes = 16 << 20, .file = {.codec = Codec::kFast, .block_bytes = 32 << 10}};
    options_.new_path = [this] { return folder_ / std::to_string(made_++); };
  }
  ~RunsTest() override { std::filesystem::remove_all(folder_); }

  Runs sort(const std::string& text) {
    File file = File::temporary(folder_);
    file.write_at(0, text);
    std::optional<InputPiece> piece = InputPiece{std::move(file)};
    LineReader reader([&] { return std::exchange(piece, std::nullopt); });
    return write_runs(reader, options_);
  }

  size_t files() const {
    return static_cast<size_t>(std::distance(std::filesystem::directory_iterator(folder_), {}));
  }

  void expect_runs(const Runs& runs, const KeyCounts& counts) const {
    EXPECT_LE(runs.paths.size(), options_.max_runs);
    EXPECT_EQ(files(), runs.paths.size());
    std::deque<KeyFile> files;
    std::vector<KeyFileCursor> cursors;
    for (const Path& path : runs.paths) cursors.emplace_back(files.emplace_back(File::open(path)));
    expect_entries(MergedCursor(pointers_to(cursors)), counts);
    Totals totals;
    size_t longest = 0;
    for (const auto& [key, count] : counts) {
      totals.add(key, count);
      longest = std::max(longest, key.size());
    }
    EXPECT_EQ(runs.totals, totals);
    EXPECT_EQ(runs.longest_key_bytes, longest);
    for (const Path& path : runs.paths) std::filesystem::remove(path);
  }

  Path folder_ = Path(testing::TempDir()) / fmt::format("runs-test-{}", ::getpid());
  std::atomic<size_t> made_ = 0;
  RunOptions options_;
};

TEST_F(RunsTest, KeysThatPackToAHalfStayPlainOnlyWhileBytesAreCheap) {
  std::mt19937_64 random(1);
  KeyCounts counts;
  std::string text;
  while (counts.size() < 40'000) {
    const std::string key =
        fmt::format("{:x}{:x} and then some words that every key has", random(), random());
    ++counts[key];
    text += key + '\n';
  }
  for (const bool cheap : {true, false}) {
    options_.bytes_are_cheap = [cheap](bool) { return cheap; };
    const Runs runs = sort(text);
    ASSERT_EQ(runs.paths.size(), 1);
    const uint64_t percent = 100 * std::filesystem::file_size(runs.paths[0]) / runs.front_coded_bytes;
    EXPECT_TRUE(cheap ? percent > 90 : percent < 60) << percent;
    expect_runs(runs, counts);
  }
}

TEST_F(RunsTest, ARunKeepsNoDiskBlocksPastItsEnd) {
  std::mt19937_64 random(1);
  std::string text;
  while (text.size() < 2 << 20) text += fmt::format("{:x}{:x}\n", random(), random());
  struct stat status{};
  ASSERT_EQ(::stat(sort(text).paths.at(0).c_str(), &status), 0);
  EXPECT_GT(status.st_size, 1 << 20);
  EXPECT_LT(status.st_blocks * 512, status.st_size + (1 << 20));
}

TEST_F(RunsTest, CompressedFilesMakeAsFewRunsAsPlainOnesAndAreNeverMerged) {
  const auto keys = awkward_keys(7, 2000);
  const std::string once = as_lines(keys);
  std::string packed(libdeflate_gzip_compress_bound(nullptr, once.size()), '\0');
  libdeflate_compressor* const compressor = libdeflate_alloc_compressor(1);
  packed.resize(libdeflate_gzip_compress(compressor, once.data(), once.size(), packed.data(), packed.size()));
  libdeflate_free_compressor(compressor);
  const size_t copies = (64 << 20) / once.size();
  KeyCounts counts = count_keys(keys);
  for (auto& [key, count] : counts) count *= copies;
  options_.memory_bytes = 1 << 30;
  options_.expected_bytes = copies * packed.size();
  for (const unsigned threads : {1U, 3U, 16U}) {
    made_ = 0;
    options_.threads = threads;
    LineReader reader([&, left = copies]() mutable -> std::optional<InputPiece> {
      if (left-- == 0) return std::nullopt;
      File file = File::temporary(folder_);
      file.write_at(0, packed);
      return InputPiece{std::move(file)};
    });
    const Runs runs = write_runs(reader, options_);
    EXPECT_EQ(made_, threads == 1 ? 6 : runs.paths.size());
    expect_runs(runs, counts);
  }
}

TEST_F(RunsTest, MatchesTheModel) {
  for (size_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    const auto keys = awkward_keys(seed, seed * seed * 3);
    expect_runs(sort(as_lines(keys)), count_keys(keys));
  }
}

TEST_F(RunsTest, CreditsRepeatsAndKeysThatShareTwoBytesWithTheOneBefore) {
  // 7 for prefix2, and 6 for the second repeat
  EXPECT_EQ(sort("ab\nprefix1tail\nprefix2\nrepeat\nrepeat\nzzzzzzzzzz\n").prefix_credit, 13U);
}

TEST_F(RunsTest, SpillsAndMergesOnAnyNumberOfThreads) {
  const auto keys = awkward_keys(7, 50'000);
  const std::string once = as_lines(keys);
  const size_t copies = 1 + ((60 << 20) / once.size());
  std::string text;
  for (size_t copy = 0; copy < copies; ++copy) text += once;
  KeyCounts counts = count_keys(keys);
  for (auto& [key, count] : counts) count *= copies;
  for (const unsigned threads : {1U, 3U}) {
    made_ = 0;
    options_.threads = threads;
    options_.memory_bytes = threads == 1 ? 16 << 20 : 72 << 20;
    options_.max_runs = 2;
    expect_runs(sort(text), counts);
    EXPECT_GT(made_, 3U);
  }
}

TEST_F(RunsTest, TakesMillionsOfEmptyKeys) {
  expect_runs(sort(std::string(3'000'000, '\n') + "a"), {{"", 3'000'000}, {"a", 1}});
}

TEST_F(RunsTest, TakesTheLongestKeysInSeveralPasses) {
  std::vector<std::string> keys(40, std::string(kMaxKeyBytes, 'k'));
  for (size_t i = 0; i < keys.size(); ++i) keys[i][i * i * 7919 % kMaxKeyBytes] = static_cast<char>('a' + i);
  options_.max_runs = 1;
  expect_runs(sort(as_lines(keys)), count_keys(keys));
}

TEST_F(RunsTest, LeavesFewRunsWithLongKeys) {
  std::vector<std::string> keys;
  for (char byte = 'A'; byte <= 'z'; ++byte) keys.emplace_back(500'000, byte);
  EXPECT_GT(sort(as_lines(keys)).paths.size(), 2U);
  options_.cursors_bytes = 3 << 20;
  const Runs runs = sort(as_lines(keys));
  EXPECT_EQ(runs.paths.size(), 2U);
  KeyCounts merged;
  for (const Path& path : runs.paths) {
    const KeyFile run(File::open(path));
    for (KeyFileCursor cursor(run); cursor.next();)
      merged[std::string(cursor.entry().key)] += cursor.entry().count;
  }
  EXPECT_TRUE(merged == count_keys(keys));
}

TEST_F(RunsTest, RemovesItsFilesOnFailure) {
  options_.progress = [this](uint64_t) {
    if (made_ == 3) fail(Fault::kCancelled, "stop");
  };
  EXPECT_THROW(sort(std::string(3'000'000, '\n')), Error);
  EXPECT_EQ(files(), 0U);
}

}  // namespace
}  // namespace prefixsort
