#include <libdeflate.h>

#include <thread>

#include "input/listing/glob.h"
#include "input/listing/listing.h"
#include "input/test_support.h"
#include "input/typed_list.h"

namespace prefixsort {
namespace {

using namespace std::string_literals;

class AwkwardInputTest : public InputTest {
 protected:
  std::string match(const std::string& pattern) const {
    return read_all(Listing({folder_ / pattern}, {folder_}, folder_).shares({0}, 1));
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
  for (const std::string& start :
       {"Obj\x01\x04\x16"s, "!<arch>\n"s, "SEQ\x06"s, "-----BEGIN PRIVATE KEY-----\n"s, "ARROW1\0\0"s})
    expect_refusal("not lines of keys", [&] { read(start + "more\n"); });
}

TEST_F(AwkwardInputTest, BlocksThatEndInMidLineAreWholeOnlyIfTheLastIsShort) {
  const std::string block = std::string(65'530, '\n') + "a line";
  expect_refusal("seems cut short", [&] { read(gzip(block) + gzip(block)); });
  EXPECT_EQ(read(gzip(block) + gzip(block) + gzip("s end")), block + block + "s end\n");
  expect_refusal("seems cut short", [&] { read(gzip(block)); });
  EXPECT_EQ(read(gzip(block + "s")), block + "s\n");
}

TEST_F(AwkwardInputTest, WebArchivesAreRefusedButNotKeysThatResembleThem) {
  expect_refusal("WARC archive", [&] { read("WARC/1.1\r\nWARC-Type: warcinfo\r\n\r\n"); });
  expect_refusal("an ARC archive", [&] {
    read(
        "filedesc://a.arc 0.0.0.0 19960923142103 text/plain 76\n1 0 A\nURL IP-address Archive-date "
        "Content-type\n");
  });
  std::string comments;
  for (int line = 0; line < 1000; ++line) comments += "<!-- a key -->\n";
  for (const std::string& keys : {"WARC/1.0\nWARC/1.1\n"s, "filedesc://a.arc\nhttp://b/\n"s, comments})
    EXPECT_EQ(read(keys), keys);
}

TEST_F(AwkwardInputTest, AStrayByteDoesNotHideWideText) {
  std::string text = "\xff\xfe";
  for (const char byte : "http://example.org/\r\n"s) text += {byte, '\0'};
  for (const std::string& stray : {"\n"s, "\x1a\0"s}) expect_refusal("UTF-16LE", [&] { read(text + stray); });
}

}  // namespace
}  // namespace prefixsort
