#include "input/line_reader.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>
#include <sstream>
#include <thread>

#include "input/cdx_headers.h"
#include "input/test_support.h"

namespace prefixsort {
namespace {

using LineReaderTest = InputTest;

InputPieces cut_at(const Path& path, std::vector<uint64_t> borders) {
  return [path, borders = std::move(borders), next = size_t{1}]() mutable -> std::optional<InputPiece> {
    if (next == borders.size()) return std::nullopt;
    ++next;
    return InputPiece{File::open(path), borders[next - 2], borders[next - 1]};
  };
}

std::multiset<std::string> lines_of(const std::string& text) {
  std::multiset<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.insert(line);
  return lines;
}

TEST_F(LineReaderTest, PiecesCutAnywhereHoldEachLineOnce) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const std::string text = random_lines(random, random() % (seed < 6 ? 5'000'000 : 2 + seed * seed));
    std::vector<uint64_t> borders = {0, seed % 2 == 0 ? UINT64_MAX : text.size()};
    for (uint64_t cuts = random() % 20; cuts > 0; --cuts) borders.push_back(random() % (text.size() + 1));
    std::ranges::sort(borders);
    ASSERT_TRUE(read_all(cut_at(write("keys", text), borders)) == with_last_line_end(text))
        << "seed " << seed;
  }
}

TEST_F(LineReaderTest, SiblingsShareALargeFileAndGiveOneDigest) {
  std::mt19937_64 random(1);
  std::string text;
  while (text.size() < 13'000'000) text += fmt::format("{:{}}\n", random(), 1 + (random() % 2000));
  const Path path = write("keys", text);
  for (const std::vector<uint64_t>& borders : {std::vector{0UL, UINT64_MAX}, {70'001, 12'345'678}}) {
    std::vector<PieceDigest> digests;
    const LineReaderOptions options{.take_digest = [&](const PieceDigest& one) { digests.push_back(one); },
                                    .secret = KeyedHash::new_secret()};
    const std::string expected = read_all(cut_at(path, borders), options);
    LineReader first(cut_at(path, borders), options);
    if (borders[0] == 0) first.peek();
    LineReader second(LineReader::SiblingOf{first});
    std::string buffer(kMaxKeyBytes + 1, '\0');
    std::array<std::string, 2> read;
    const auto step = [&](LineReader& reader, std::string& all) {
      const size_t size = reader.read(buffer.data(), buffer.size());
      all.append(buffer, 0, size);
      return size;
    };
    while (step(first, read[0]) + step(second, read[1]) > 0) continue;
    EXPECT_FALSE(read[0].empty() || read[1].empty());
    EXPECT_TRUE(lines_of(read[0] + read[1]) == lines_of(expected));
    ASSERT_EQ(digests.size(), 2);
    EXPECT_TRUE(digests[0].digest == digests[1].digest && digests[0].is_whole == digests[1].is_whole);
    EXPECT_EQ(digests[0].text_bytes, digests[1].text_bytes);
  }
}

TEST_F(LineReaderTest, FilesWithoutALastLineEndStayApart) {
  EXPECT_EQ(read_all(open_files({write("a", "1\n2"), write("b", ""), write("c", "3\r")})), "1\n2\n3\r\n");
}

TEST_F(LineReaderTest, TheLongestKeyFitsTheSmallestBuffer) {
  const std::string key(kMaxKeyBytes, 'k');
  const std::string text = "a\n" + key + "\n" + key + "\nb\n" + key;
  EXPECT_TRUE(read_all(cut_at(write("keys", text), {0, 3, kMaxKeyBytes + 4, text.size()})) == text + "\n");
}

TEST_F(LineReaderTest, ALongerKeyIsNamedByFileAndLine) {
  const Path path = write("keys", "a\nb\nc\n" + std::string(kMaxKeyBytes + 1, 'k') + "\nd\n");
  expect_refusal("keys, line 4:", [&] { read_all(open_files({path})); });
  expect_refusal("keys, line 4:", [&] { read_all(cut_at(path, {3, 7})); });
  std::string roomy(8 * kMaxKeyBytes, '\0');
  expect_refusal("keys, line 4:", [&] { LineReader(open_files({path})).read(roomy.data(), roomy.size()); });
}

TEST_F(LineReaderTest, AnEndlessKeyIsNotReadWhole) {
  expect_refusal("/dev/zero, line 1:", [] { read_all(open_files({"/dev/zero"})); });
}

TEST_F(LineReaderTest, ReadsAPipeThatTrickles) {
  const Path pipe = folder_ / "pipe";
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  const std::string text = "first line\nsecond\n\nlast";
  const std::jthread writer([&] {
    std::ofstream out(pipe);
    for (const char byte : text) out << byte << std::flush;
  });
  EXPECT_EQ(read_all(open_files({pipe})), text + "\n");
}

TEST_F(LineReaderTest, StandardInputIsReadOnceFromWhereItStands) {
  const File saved(::dup(STDIN_FILENO), "saved");
  ::dup2(File::open(write("keys", "title\na\nb\n")).descriptor(), STDIN_FILENO);
  ::lseek(STDIN_FILENO, 6, SEEK_SET);
  EXPECT_EQ(read_all(open_files({"-", "-"})), "a\nb\n");
  ::dup2(saved.descriptor(), STDIN_FILENO);
}

TEST_F(LineReaderTest, BadNamesAreRefusedBeforeAnyIsRead) {
  expect_refusal("absent", [&] { open_files({write("a", "1\n"), folder_ / "absent"}); });
  expect_refusal("is a folder", [&] { open_files({folder_}); });
}

TEST_F(LineReaderTest, TheSameHeadersAreTakenWhereverTheFileIsCut) {
  const std::string mark = "\xef\xbb\xbf";
  const std::string key(600, 'k');
  const std::vector<std::pair<std::string, bool>> lines = {
      {mark + "\r", false},   {"", false},
      {" CDX N b a", true},   {mark + "!any", true},
      {"!other", true},       {key, false},
      {"!a key", false},      {mark + " CDX N\r", true},
      {"!meta 0 {}", true},   {"!also a key", false},
      {" CDXs", false},       {" CDX N\rkey\r", false},
      {key + " CDX ", false}, {" CDX a", true},
      {mark + "k", false},    {"!OpenWayback-CDXJ 1.0", true}};
  std::string text;
  std::string keys;
  std::string headers;
  for (const auto& [line, is_header] : lines) {
    text += line + "\n";
    (is_header ? headers : keys) += line + "\n";
  }
  const Path path = write("index.cdx", text.substr(0, text.size() - 1));
  EXPECT_EQ(read_all(open_files({path})), text);
  for (uint64_t cut = 0; cut <= text.size(); ++cut) {
    std::string taken;
    const auto take = [&](std::string_view line) { taken.append(line).append("\n"); };
    ASSERT_EQ(read_all(cut_at(path, {0, cut, UINT64_MAX}), {take}), keys) << cut;
    ASSERT_EQ(taken, headers) << cut;
  }
}

TEST_F(LineReaderTest, ThePreambleEndsAtTheSameLineWhereverTheFileIsCut) {
  constexpr uint64_t kEnd = CdxHeaders::kPreambleBytes;
  const std::string blanks(kEnd - 4, '\n');
  const Path path = write("index.cdxj", blanks + "!a\n!b\n!c\n!meta 1\n");
  for (uint64_t cut = kEnd - 6; cut < kEnd + 8; ++cut)
    ASSERT_TRUE(read_all(cut_at(path, {0, cut, UINT64_MAX}), {[](std::string_view) {}}) == blanks + "!c\n")
        << cut;
}

}  // namespace
}  // namespace prefixsort
