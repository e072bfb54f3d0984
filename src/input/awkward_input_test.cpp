#include <libdeflate.h>

#include <thread>

#include "input/listing/glob.h"
#include "input/listing/late_arrivals.h"
#include "input/test_support.h"
#include "input/typed_list.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;
using namespace std::string_literals;

class AwkwardInputTest : public InputTest {
 protected:
  std::string match(const std::string& pattern, const ListingCutoff& cutoff = {}) const {
    return read_all(Listing({folder_ / pattern}, {folder_}, folder_, cutoff).shares({0}, 1));
  }
  std::string read(const std::string& bytes) const { return read_all(open_files({write("file", bytes)})); }
};

std::string gzip(std::string_view text) {
  libdeflate_compressor* const packer = libdeflate_alloc_compressor(1);
  std::string packed(text.size() + 100, '\0');
  packed.resize(libdeflate_gzip_compress(packer, text.data(), text.size(), packed.data(), packed.size()));
  libdeflate_free_compressor(packer);
  return packed;
}

TEST_F(AwkwardInputTest, WildcardsMatchCharacters) {
  write("a", "ascii");
  write("é", "utf8");
  write("\xe9", "latin1");
  EXPECT_EQ(match("?"), "ascii\nutf8\nlatin1\n");
  EXPECT_EQ(match("[aé]"), "ascii\nutf8\n");
}

TEST_F(AwkwardInputTest, AnEscapedPathMatchesOnlyItself) {
  const std::vector<std::string> names = {"a1", "a[1]", "a?", "a*", "a\\1", "**", "{node}"};
  for (const std::string& name : names) write(name + "/keys", name);
  for (const std::string& name : names) EXPECT_EQ(match(escape_pattern(name) + "/k*"), name + "\n");
  EXPECT_EQ(escape_pattern("{node}").find("{node}"), std::string::npos);
}

TEST_F(AwkwardInputTest, OldFilesThatAreMovedOrLinkedInLateAreLeftOut) {
  write("in/day1/keys", "1");
  write("stage/keys", "2");
  const Path linked = write("elsewhere/keys", "3");
  await_next_tick(*state_of(linked));
  const uint64_t cutoff_ns = state_of(write("now", ""))->changed_ns;
  await_next_tick(*state_of(folder_ / "now"));
  fs::rename(folder_ / "stage", folder_ / "in/day2");
  fs::create_symlink(linked, folder_ / "in/day1/link");
  EXPECT_EQ(match("in/*/*", {.files_ns = cutoff_ns, .skips_moved = true}), "1\n");
}

TEST_F(AwkwardInputTest, LateFoldersAreToldFromOldOnesThatHaveNewEntries) {
  for (int day = 0; day < 1000; ++day)
    write(fmt::format("{}/day{}/keys", day % 2 == 0 ? "in" : "stage", day), "1");
  const auto list = [&] { return Listing({folder_ / "in/*/*"}, {folder_}, folder_); };
  const Listing before = list();
  const uint64_t began_ns = state_of(write("now", ""))->changed_ns + 20'000'000;
  std::this_thread::sleep_for(std::chrono::milliseconds(30));
  std::set<Path> late = {write("in/day0/more", "2")};
  for (int day = 0; day < 1000; ++day) {
    const Path place = folder_ / fmt::format("in/day{}", day);
    if (day % 2 == 1) fs::rename(folder_ / "stage" / place.filename(), *late.insert(place).first);
    write(place / "_SUCCESS", "");
  }
  EXPECT_EQ(find_late_arrivals(list(), before.members(), began_ns), late);
  EXPECT_EQ(match("in/*/*", {.late = late}), read_all(before.shares({0}, 1)));
  fs::remove(folder_ / "in/day2/keys");
  EXPECT_TRUE(find_late_arrivals(list(), before.members(), began_ns).empty());
}

TEST_F(AwkwardInputTest, LongListsMayHaveAnyLineEnds) {
  for (const std::string end : {"\r", "\r\n"}) {
    std::string text;
    for (int line = 1; line <= 400'000; ++line) text += std::to_string(line) + end;
    uint64_t right = 0;
    for_each_typed_line(File::open(write("list", text)), [&](std::string_view line, uint64_t number) {
      right += static_cast<uint64_t>(line == std::to_string(number));
    });
    EXPECT_EQ(right, 400'000);
  }
}

TEST_F(AwkwardInputTest, OtherContainersAreRefused) {
  for (const std::string& start : {"Obj\x01\x04\x16"s, "!<arch>\n"s, "SEQ\x06"s, "ARROW1\0\0"s})
    expect_refusal("not lines of keys", [&] { read(start + "more\n"); });
}

TEST_F(AwkwardInputTest, BlocksThatEndInMidLineAreWholeOnlyIfTheLastIsShort) {
  const std::string block = std::string(65'530, '\n') + "a line";
  expect_refusal("seems cut short", [&] { read(gzip(block) + gzip(block)); });
  EXPECT_EQ(read(gzip(block) + gzip(block) + gzip("s end")), block + block + "s end\n");
}

}  // namespace
}  // namespace prefixsort
