#include "input/listing/file_history.h"

#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <thread>

#include "base/test_folder.h"
#include "input/file_digest.h"
#include "strings/entry.h"

namespace prefixsort {
namespace {

using namespace std::chrono_literals;

// Every digest must be right on any file system. Only on some is a read saved.
class FileHistoryTest : public testing::Test {
 protected:
  FileHistoryTest() { writer_.write_at(0, "apple\nfig\n"); }

  struct stat status() const {
    struct stat status{};
    ::fstat(writer_.descriptor(), &status);
    return status;
  }

  bool is_cached_here() const {
    struct statfs system{};
    ::fstatfs(writer_.descriptor(), &system);
    return system.f_type == EXT4_SUPER_MAGIC || system.f_type == XFS_SUPER_MAGIC;
  }

  // Whether a history that was just opened had to read the file.
  bool reads(std::chrono::milliseconds least_age = 2s) {
    bool read = false;
    const InputPiece piece{File::open(path_)};
    FileHistory history(history_path_, secret_, least_age);
    const std::optional<Hash128> recalled = history.recall(listed_file(path_, status())).digest;
    const Hash128 digest = recalled ? *recalled : history.read_digest(piece, [&] { read = true; });
    EXPECT_TRUE(digest == FileDigester(piece.file, secret_).finish());
    return read;
  }

  void await_age() const {
    std::this_thread::sleep_until(std::chrono::system_clock::from_time_t(status().st_ctim.tv_sec + 3));
  }

  void enter() {
    await_age();
    EXPECT_TRUE(reads());
    EXPECT_EQ(reads(), !is_cached_here());
  }

  TestFolder folder_;
  Path path_ = folder_.new_path();
  Path history_path_ = folder_.new_path();
  File writer_ = File::open_for_writing(path_);
  std::string secret_ = KeyedHash::new_secret();
};

TEST_F(FileHistoryTest, AnEditUnderTheOldSizeAndTimeShows) {
  enter();
  const auto time = std::filesystem::last_write_time(path_);
  writer_.write_at(0, "apply");
  std::filesystem::last_write_time(path_, time);
  enter();
}

TEST_F(FileHistoryTest, AYoungFileIsNeverEnteredSoEditsWithinATickShow) {
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    writer_.write_at(0, {&letter, 1});
    EXPECT_TRUE(reads(1h));
    EXPECT_TRUE(reads(1h));
  }
}

TEST_F(FileHistoryTest, AnEditThroughAMappingThatWasDirtyAlreadyShows) {
  auto* const mapped =
      static_cast<char*>(::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, writer_.descriptor(), 0));
  ASSERT_NE(mapped, MAP_FAILED);
  *mapped = 'b';
  enter();
  *mapped = 'c';
  EXPECT_TRUE(reads(0s));
  ::munmap(mapped, 1);
}

TEST_F(FileHistoryTest, AReaderEntersWhatItReadsUnderItsOwnSecret) {
  await_age();
  FileHistory history(history_path_, secret_);
  InputPieces pieces = open_files({path_});
  unsigned taken = 0;
  LineReaderOptions options{.take_digest = [&](const PieceDigest&) { ++taken; }, .secret = secret_};
  history.watch(pieces, options);
  LineReader reader(pieces, options);
  std::string text(2 * kMaxKeyBytes, '\0');
  text.resize(reader.read(text.data(), text.size()));
  EXPECT_EQ(text, "apple\nfig\n");
  EXPECT_EQ(taken, 1U);
  EXPECT_EQ(reads(), !is_cached_here());
  secret_ = KeyedHash::new_secret();
  EXPECT_TRUE(reads());
}

TEST_F(FileHistoryTest, AHistoryThatCannotBeWrittenOnlyCostsTheRead) {
  history_path_ /= "no folder";
  EXPECT_TRUE(reads(0s));
  EXPECT_TRUE(reads(0s));
}

ListedFile named(uint64_t number) { return {.path = std::to_string(number), .bytes = number}; }

TEST_F(FileHistoryTest, EachNameKeepsItsFirstGenerationWhileTheFileGrows) {
  constexpr uint64_t kFiles = 3000;
  FileHistory writer(history_path_, secret_);
  for (uint64_t number = 0; number < 2 * kFiles; ++number) {
    if (number == 500) writer.reserve(2000);
    writer.note_generation(named(number % kFiles), 1 + (number % 7));
  }
  FileHistory history(history_path_, secret_);
  for (uint64_t number = 0; number < kFiles; ++number) {
    const FileHistory::Recalled file = history.recall(named(number));
    ASSERT_EQ(file.generation, 1 + std::min(number % 7, (number + kFiles) % 7));
    ASSERT_EQ(file.stored_bytes, number);
  }
  EXPECT_EQ(history.recall(named(kFiles)).generation, FileHistory::kUnknown);
}

TEST_F(FileHistoryTest, ALongListIsRecalledInItsOwnOrder) {
  constexpr uint64_t kFiles = 40'000;
  FileHistory history(history_path_, secret_);
  FileList list(history_path_.parent_path());
  for (uint64_t number = 0; number < kFiles; ++number) {
    list.append(named(number));
    if (number % 3 != 0) history.note_generation(named(number), number);
  }
  const auto next = history.recall_each({list, 0, list.end()});
  for (uint64_t number = 0; number < kFiles; ++number)
    ASSERT_EQ(next().generation, number % 3 != 0 ? number : FileHistory::kUnknown);
}

TEST_F(FileHistoryTest, ADamagedFileTakesNewNamesAndStaysSmall) {
  for (const char byte : {'\0', '\1', '\2', '\xff'}) {
    File::create(history_path_).write_at(0, std::string(10'000, byte));
    FileHistory history(history_path_, secret_);
    for (uint64_t number = 0; number < 300; ++number) history.note_generation(named(number), 1);
    for (uint64_t number = 0; number < 300; ++number) ASSERT_EQ(history.recall(named(number)).generation, 1);
    EXPECT_LE(std::filesystem::file_size(history_path_), 64 << 10);
  }
}

TEST_F(FileHistoryTest, TheHistoriesThatWereUsedLongestAgoMakeRoom) {
  FileHistories histories(path_, 1 << 20);  // a file stands in the folder's place, as after release 0.4.0
  std::vector<std::string> secrets;
  for (int lineage = 0; lineage < 10; ++lineage) {
    histories.open(secrets.emplace_back(KeyedHash::new_secret()))->note_generation(named(1), 1);
    std::this_thread::sleep_for(10ms);
    EXPECT_EQ(histories.open(secrets[0])->recall(named(1)).generation, 1);
  }
  EXPECT_EQ(histories.open(secrets[9])->recall(named(1)).generation, 1);
  EXPECT_EQ(histories.open(secrets[1])->recall(named(1)).generation, FileHistory::kUnknown);
}

}  // namespace
}  // namespace prefixsort
