#include "input/digest_cache.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <thread>

#include "base/test_folder.h"
#include "input/file_digest.h"
#include "input/file_status.h"
#include "strings/entry.h"

namespace prefixsort {
namespace {

using namespace std::chrono_literals;

// Every digest must be right on any file system. Only on some is a read saved.
class DigestCacheTest : public testing::Test {
 protected:
  DigestCacheTest() { writer_.write_at(0, "apple\nfig\n"); }

  bool is_cached_here() const {
    struct stat status{};
    ::fstat(writer_.descriptor(), &status);
    return !mount_of(status.st_dev).empty();
  }

  // Whether a cache that was just opened had to read the file.
  bool reads(std::chrono::milliseconds least_age = 2s) {
    bool read = false;
    const InputPiece piece{File::open(path_)};
    const Hash128 digest = DigestCache(cache_path_, least_age).digest(piece, secret_, [&] { read = true; });
    EXPECT_TRUE(digest == FileDigester(piece.file, secret_).finish());
    return read;
  }

  void await_age() const {
    struct stat status{};
    ::fstat(writer_.descriptor(), &status);
    std::this_thread::sleep_until(std::chrono::system_clock::from_time_t(status.st_ctim.tv_sec + 3));
  }

  void enter() {
    await_age();
    EXPECT_TRUE(reads());
    EXPECT_EQ(reads(), !is_cached_here());
  }

  TestFolder folder_;
  Path path_ = folder_.new_path();
  Path cache_path_ = folder_.new_path();
  File writer_ = File::open_for_writing(path_);
  std::string secret_ = KeyedHash::new_secret();
};

TEST_F(DigestCacheTest, AnEditUnderTheOldSizeAndTimeShows) {
  enter();
  const auto time = std::filesystem::last_write_time(path_);
  writer_.write_at(0, "apply");
  std::filesystem::last_write_time(path_, time);
  enter();
}

TEST_F(DigestCacheTest, AYoungFileIsNeverEnteredSoEditsWithinATickShow) {
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    writer_.write_at(0, {&letter, 1});
    EXPECT_TRUE(reads(1h));
    EXPECT_TRUE(reads(1h));
  }
}

TEST_F(DigestCacheTest, AnEditThroughAMappingThatWasDirtyAlreadyShows) {
  auto* const mapped =
      static_cast<char*>(::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, writer_.descriptor(), 0));
  ASSERT_NE(mapped, MAP_FAILED);
  *mapped = 'b';
  enter();
  *mapped = 'c';
  EXPECT_TRUE(reads(0s));
  ::munmap(mapped, 1);
}

TEST_F(DigestCacheTest, AReaderEntersWhatItReadsUnderItsOwnSecret) {
  await_age();
  DigestCache cache(cache_path_);
  InputPieces pieces = open_files({path_});
  unsigned taken = 0;
  LineReaderOptions options{.take_digest = [&](const PieceDigest&) { ++taken; }, .secret = secret_};
  cache.watch(pieces, options);
  LineReader reader(pieces, options);
  std::string text(2 * kMaxKeyBytes, '\0');
  text.resize(reader.read(text.data(), text.size()));
  EXPECT_EQ(text, "apple\nfig\n");
  EXPECT_EQ(taken, 1U);
  EXPECT_EQ(reads(), !is_cached_here());
  secret_ = KeyedHash::new_secret();
  EXPECT_TRUE(reads());
}

TEST_F(DigestCacheTest, ACacheThatCannotBeWrittenOnlyCostsTheRead) {
  cache_path_ /= "no folder";
  EXPECT_TRUE(reads(0s));
  EXPECT_TRUE(reads(0s));
}

}  // namespace
}  // namespace prefixsort
