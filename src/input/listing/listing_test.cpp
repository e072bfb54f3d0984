#include "input/listing/listing.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <set>
#include <thread>

#include "input/file_digest.h"
#include "input/file_status.h"
#include "input/listing/file_list.h"
#include "input/test_support.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

class ListingTest : public InputTest {
 protected:
  Listing list(const std::string& pattern) const {
    return {{folder_ / pattern}, {folder_ / "root"}, folder_};
  }
  std::string read(const std::string& pattern) const { return read_all(list(pattern).shares({0}, 1)); }
};

TEST_F(ListingTest, SharesHoldEachLineOnceInNameOrder) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    std::string expected;
    for (uint64_t file = 0, files = 1 + random() % (seed < 3 ? 900 : 12); file < files; ++file) {
      const std::string text = random_lines(random, random() % 4 == 0 ? 0 : random() % 20'000);
      write(fmt::format("root/{}/{:04}", seed, file), text);
      expected += with_last_line_end(text);
    }
    const Listing listing = list(fmt::format("root/{}/*", seed));
    const auto count = static_cast<uint32_t>(1 + random() % 200);
    std::string whole;
    std::string some;
    std::vector<uint32_t> chosen;
    for (uint32_t number = 0; number < count; ++number) {
      const std::string share = read_all(listing.shares({number}, count));
      whole += share;
      if (random() % 2 == 0) continue;
      chosen.push_back(number);
      some += share;
    }
    ASSERT_TRUE(whole == expected) << "seed " << seed;
    ASSERT_TRUE(read_all(listing.shares(chosen, count)) == some) << "seed " << seed;
  }
}

TEST_F(ListingTest, SharesAreEvenByBytesAndByFiles) {
  write("root/big/keys", std::string(4'000'000, '\n'));
  for (int file = 0; file < 400; ++file)
    write(fmt::format("root/small/{}", file), file < 100 ? "\n\n" : "\n");
  for (uint32_t number = 0; number < 4; ++number)
    EXPECT_NEAR(read_all(list("root/big/*").shares({number}, 4)).size(), 1'000'000, 5000);
  size_t files = 0;
  for (const InputPieces pieces = list("root/small/*").shares({2}, 4); pieces();) ++files;
  EXPECT_NEAR(files, 100, 1);
}

TEST_F(ListingTest, SnappedSharesHoldEachByteOnceAndCutNoCompressedFile) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    for (uint64_t file = 0, files = 1 + random() % (seed < 2 ? 600 : 12); file < files; ++file) {
      write(fmt::format("root/{}/{:04}{}", seed, file, random() % 2 == 0 ? ".gz" : ""),
            std::string(random() % 3 * (random() % 20'000), 'x'));
    }
    const auto count = static_cast<uint32_t>(1 + random() % 200);
    const Listing listing = list(fmt::format("root/{}/*", seed)).snapped(count);
    std::pair<uint64_t, uint64_t> next;  // a file's position, and an offset in it
    for (uint32_t number = 0; number < count; ++number) {
      const ListedPieces pieces = listing.pieces({number}, count);
      while (const auto piece = pieces()) {
        ASSERT_EQ(std::pair(piece->file.position, piece->begin), next) << "seed " << seed;
        ASSERT_TRUE(piece->is_whole() || !piece->file.path.ends_with(".gz"));
        next = piece->end == UINT64_MAX ? std::pair(next.first + 1, 0UL) : std::pair(next.first, piece->end);
      }
    }
    EXPECT_EQ(next, std::pair(listing.files(), 0UL));
  }
}

TEST_F(ListingTest, AsManyCompressedFilesAsSharesGiveEachShareOne) {
  for (size_t file = 0; file < 8; ++file)
    write(fmt::format("root/{}.gz", file), std::string(50'000 + (file * file * 37 % 500), 'x'));
  for (uint32_t number = 0; number < 8; ++number) {
    const ListedPieces pieces = list("root/*").snapped(8).pieces({number}, 8);
    EXPECT_TRUE(pieces() && !pieces());
  }
}

TEST_F(ListingTest, PatternsMatchAsInTheShell) {
  for (const std::string name : {"a.cdx", "b.txt", ".hidden", "x/c.cdx", "x/y/d.cdx", "z [1]/e"})
    write("root/" + name, name);
  fs::create_directory_symlink(folder_ / "root", folder_ / "root/x/loop");
  EXPECT_EQ(read("root/*"), "a.cdx\nb.txt\n");
  EXPECT_EQ(read("r*/[b-z].???"), "b.txt\n");
  EXPECT_EQ(read("root/*/*.cdx"), "x/c.cdx\n");
  EXPECT_EQ(read("root/**/*.cdx"), "a.cdx\nx/c.cdx\nx/y/d.cdx\n");
  EXPECT_EQ(read("root/x/**"), "x/c.cdx\nx/y/d.cdx\n");
  EXPECT_EQ(read("root/z [1]/*"), "z [1]/e\n");
  EXPECT_EQ(read("root/x/../.h*"), ".hidden\n");
  EXPECT_EQ(read("root/absent/*"), "");
  EXPECT_EQ(list("root/absent").files(), 0);
  EXPECT_TRUE(list("root/**").describe().ends_with("root/x/c.cdx and 2 more"));
  expect_refusal("is a folder", [&] { list("root/x"); });
}

TEST_F(ListingTest, NothingOutsideTheRootsIsListed) {
  const Path other = write("root-other/keys", "k\n");
  fs::create_symlink(write("root/real", "r\n"), folder_ / "root/inner");
  fs::create_symlink(other, folder_ / "root/file");
  fs::create_directory_symlink(other.parent_path(), folder_ / "root/folder");
  EXPECT_EQ(read("root/in*"), "r\n");
  for (const char* pattern : {"root-other/*", "root/../root-other/keys", "root/fi*", "root/folder/*",
                              "*/keys", "root/f*/k*", "absent/*"})
    expect_refusal("--input-root", [&] { list(pattern); });
}

TEST_F(ListingTest, ALinkSwappedInAfterListingIsNotFollowed) {
  write("root/day/keys", "k\n");
  const Listing listing = list("root/day/*");
  fs::rename(folder_ / "root/day", folder_ / "moved");
  fs::create_directory_symlink(folder_ / "moved", folder_ / "root/day");
  expect_refusal("--input-root", [&] { read_all(listing.shares({0}, 1)); });
}

TEST_F(ListingTest, MatchesThatCannotBeReadAreNamed) {
  write("root/keys", "k\n");
  fs::create_symlink("nowhere", folder_ / "root/dangling");
  ASSERT_EQ(::mkfifo((folder_ / "root/pipe").c_str(), 0600), 0);
  expect_refusal("root/dangling", [&] { list("root/d*"); });
  expect_refusal("pipe is not a regular file", [&] { list("root/p*"); });
}

TEST_F(ListingTest, AChangedFileIsNoticedEvenIfItWasEmpty) {
  write("root/a", "");
  const Path second = write("root/b", "k\n");
  const Listing listing = list("root/*");
  EXPECT_EQ(listing.fingerprint(), list("root/*").fingerprint());
  fs::last_write_time(second, fs::last_write_time(second) + std::chrono::seconds(1));
  EXPECT_NE(listing.fingerprint(), list("root/*").fingerprint());
  listing.check_unchanged({0}, 4);
  expect_refusal("root/b changed", [&] { read_all(listing.shares({0}, 1)); });
  write("root/a", "late\n");
  expect_refusal("root/a changed", [&] { listing.check_unchanged({0}, 4); });
}

TEST_F(ListingTest, WildcardsSkipWhatSparkLeavesBesideItsOutput) {
  for (const std::string name : {"part-0", "_SUCCESS", "_temporary/0/part-1", "_committed_7", "_keys"})
    write("root/" + name, name);
  EXPECT_EQ(read("root/*"), "_keys\npart-0\n");
  EXPECT_EQ(read("root/**"), "_keys\npart-0\n");
  EXPECT_EQ(read("root/*/*/*"), "");
  EXPECT_EQ(read("root/_t*/**"), "_temporary/0/part-1\n");
}

// Kernels before 6.13 take a file's times from a clock that ticks every few milliseconds.
void await_tick() { std::this_thread::sleep_for(std::chrono::milliseconds(20)); }

TEST_F(ListingTest, AnEditUnderTheOldSizeAndTimeIsNoticed) {
  const Path path = write("root/a", "old\n");
  const auto time = fs::last_write_time(path);
  const Listing listing = list("root/*");
  await_tick();
  fs::last_write_time(write("root/a", "new\n"), time);
  expect_refusal("root/a changed", [&] { listing.check_unchanged({0}, 1); });
}

TEST_F(ListingTest, AnEditThroughAMappingThatWasDirtyAlreadyIsNoticed) {
  const File writer = File::open_for_writing(write("root/a", "old\n"));
  struct stat status{};
  ::fstat(writer.descriptor(), &status);
  if (mount_of(status.st_dev).empty()) GTEST_SKIP() << "this file system may set no times for a mapping";
  auto* const mapped = static_cast<char*>(::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, writer.descriptor(), 0));
  *mapped = 'a';
  const Listing listing = list("root/*");
  EXPECT_EQ(read_all(listing.shares({0}, 1)), "ald\n");
  await_tick();
  *mapped = 'b';
  ::munmap(mapped, 1);
  expect_refusal("root/a changed", [&] { listing.check_unchanged({0}, 1); });
}

// Whatever the file's times say, a version must not claim a file unless it has exactly that file's lines.
TEST_F(ListingTest, SharesDigestsMatchAFileOnlyIfTheyReadItsLines) {
  const std::string secret = KeyedHash::new_secret();
  unsigned blends = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const std::string before = random_lines(random, 200'000);
    const uint64_t border = (64 << 10) - 100 + (random() % 200);
    std::string after = before;
    if (seed % 10 > 0) after[border - 50 + (random() % 200)] = "x\n"[random() % 2];
    Hash128 sum = 0;
    const auto read_piece = [&](const std::string& text, uint64_t begin, uint64_t end) {
      std::optional piece = InputPiece{File::open(write("a", text)), begin, end};
      return read_all(
          [&] { return std::exchange(piece, std::nullopt); },
          {.take_digest = [&](const PieceDigest& part) { sum += part.digest; }, .secret = secret});
    };
    const std::string lines = read_piece(before, 0, border) + read_piece(after, border, UINT64_MAX);
    for (const std::string& text : {before, after}) {
      const bool matches = FileDigester(File::open(write("a", text)), secret).finish() == sum;
      EXPECT_TRUE(matches ? lines == with_last_line_end(text) : before != after) << "seed " << seed;
    }
    blends += static_cast<unsigned>(lines != with_last_line_end(after));
  }
  EXPECT_GT(blends, 50);
}

TEST_F(ListingTest, LongListsAreSortedOnDisk) {
  std::mt19937_64 random(1);
  std::set<ListedFile> expected;
  FileSorter sorter(folder_);
  for (int i = 0; i < 100'000; ++i) {
    const uint64_t number = random() % 80'000;
    const ListedFile file{fmt::format("/{}/{}", number, std::string(number % 150, 'n')), number, ~number};
    expected.insert(file);
    sorter.add(file);
  }
  std::vector<ListedFile> sorted;
  sorter.finish([&](const ListedFile& file) { sorted.push_back(file); });
  EXPECT_TRUE(std::ranges::equal(sorted, expected));
}

}  // namespace
}  // namespace prefixsort
