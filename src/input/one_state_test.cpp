#include <sys/mman.h>

#include "input/file_digest.h"
#include "input/file_source.h"
#include "input/listing/listing.h"
#include "input/test_support.h"
#include "input/typed_list.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

class OneStateTest : public InputTest {
 protected:
  Listing list(const std::vector<std::string>& patterns) const {
    std::vector<std::string> whole;
    whole.reserve(patterns.size());
    for (const std::string& pattern : patterns) whole.push_back(folder_ / pattern);
    return {whole, {folder_}, folder_};
  }

  // Rewrites the file once it is open, under its old size and time.
  InputPieces rewriting(const Path& path, InputPieces pieces) const {
    return [=, this] {
      std::optional<InputPiece> piece = pieces();
      const auto time = fs::last_write_time(path);
      if (piece) fs::last_write_time(write(path.filename(), "new\n"), time);
      return piece;
    };
  }
};

TEST_F(OneStateTest, AFileThatIsRewrittenWhileItIsReadIsRefused) {
  const Path path = write("a", "old\n");
  expect_refusal("a changed", [&] { read_all(rewriting(path, open_fixed(fix_files({path})))); });
  expect_refusal("a changed", [&] { read_all(rewriting(path, list({"a"}).shares({0}, 1))); });
  write("a", std::string(3 << 20, '\n').insert(0, "first"));
  expect_refusal("a changed", [&] {
    for_each_typed_line(File::open(path), [&](std::string_view, uint64_t) { write("a", "cut\n"); });
  });
}

TEST(FileTimes, ARoundedOneIsTrustedOnlyOnceItsStepHasPassed) {
  using std::chrono::nanoseconds;
  const auto now = [] { return nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count(); };
  for (const int64_t step_ns : {10'000'000, 1'000'000'000, 2'000'000'000}) {
    const int64_t time_ns = now() / step_ns * step_ns;
    await_next_tick({.changed_ns = static_cast<uint64_t>(time_ns)});
    EXPECT_GE(now(), time_ns + step_ns);
  }
}

TEST_F(OneStateTest, AClientsFileIsDigestedAndStoredInOneState) {
  const std::vector<FixedFile> files = fix_files({write("a", "old\n")});
  const InputFile open = files[0].open();
  write("a", "new\n");
  expect_refusal("a changed", [&] { FileDigester(open, KeyedHash::new_secret()).finish(); });
  expect_refusal("a changed", [&] { read_all(open_fixed(files)); });
}

TEST_F(OneStateTest, WritesThroughAMappingOnTmpfsAreRefused) {
  const File writer(::memfd_create("keys", 0), "keys");
  writer.write_at(0, "old\n");
  const Path path = fmt::format("/proc/self/fd/{}", writer.descriptor());
  InputFile foreign = File::open(path);
  const File second = File::open_for_writing(path);
  auto* const mapped = static_cast<char*>(::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, second.descriptor(), 0));
  *mapped = 'a';
  expect_refusal("mapped for writing", [&] { read_all(open_fixed(fix_files({path}))); });

  constexpr uid_t kNobody = 65534;
  if (::seteuid(kNobody) != 0) GTEST_SKIP() << "the rest needs root";
  expect_refusal("changed", [&] {
    foreign.fix_state();
    FileSource source(std::move(foreign));
    std::array<char, 4> bytes{};
    while (source.read(bytes.data(), bytes.size()) > 0) *mapped = 'b';
  });
  ASSERT_EQ(::seteuid(0), 0);
  ::munmap(mapped, 1);
}

TEST_F(OneStateTest, ALargeFileOnTmpfsIsWatchedInsteadOfReadTwice) {
  const Path path = fmt::format("/dev/shm/prefixsort-test-{}", ::getpid());
  File::create(path).write_at(16 << 20, "\n");
  InputFile file = File::open(path);
  fs::remove(path);
  file.fix_state();
  if (!file.may_change_unseen() || file.needs_second_read()) GTEST_SKIP() << "no tmpfs, lease or watch";
  const InputFile twin = file.duplicate();
  twin.check_unchanged();

  const Path link = fmt::format("/proc/self/fd/{}", file.descriptor());
  void* const mapped =
      ::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, File::open_for_writing(link).descriptor(), 0);
  expect_refusal("opened for writing", [&] { twin.check_unchanged(); });
  ::munmap(mapped, 1);
  expect_refusal("opened for writing", [&] { twin.check_unchanged(); });
}

TEST_F(OneStateTest, AnUnwatchedFileOnTmpfsIsStillBoundToItsListedState) {
  const Path path = fmt::format("/dev/shm/prefixsort-test-unwatched-{}", ::getpid());
  File::create(path).write_at(16 << 20, "\n");
  const Listing files({path.native()}, {path.parent_path()}, folder_);
  files.for_each([&](const ListedFile& listed) {
    const InputFile file = files.open_unwatched(listed);
    EXPECT_EQ(file.needs_second_read(), file.may_change_unseen());
    fs::resize_file(path, 17 << 20);
    expect_refusal("changed", [&] { files.open_unwatched(listed); });
  });
  EXPECT_EQ(files.files(), 1);
  fs::remove(path);
}

TEST_F(OneStateTest, AFileIsListedOnceUnderAllItsNames) {
  fs::create_hard_link(write("day/a", "a\n"), folder_ / "day/b");
  write("day/copy", "a\n");
  fs::create_directory_symlink("day", folder_ / "latest");
  const Listing listing = list({"*/*", "day/../day/a"});
  EXPECT_EQ(listing.files(), 2);
  EXPECT_EQ(read_all(listing.shares({0}, 1)), "a\na\n");
}

}  // namespace
}  // namespace prefixsort
