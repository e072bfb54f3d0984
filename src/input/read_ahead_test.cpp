#include "input/read_ahead.h"

#include <fcntl.h>

#include <array>

#include "input/test_support.h"

namespace prefixsort {
namespace {

using ReadAheadTest = InputTest;

InputPieces pieces_of(const std::vector<Path>& paths, uint64_t piece_bytes, size_t& opened) {
  return [&paths, piece_bytes, &opened, file = size_t{0},
          begin = uint64_t{0}]() mutable -> std::optional<InputPiece> {
    if (file == paths.size()) return std::nullopt;
    ++opened;
    InputPiece piece{File::open(paths[file]), begin, begin + piece_bytes};
    begin = piece.end >= piece.file.size() ? 0 : piece.end;
    if (begin == 0) ++file;
    return piece;
  };
}

TEST_F(ReadAheadTest, GivesTheSameLines) {
  std::mt19937_64 random(1);
  std::vector<Path> paths;
  std::string expected;
  for (int i = 0; i < 60; ++i) {
    const std::string text = random_lines(random, i == 7 ? 9 << 20 : i * i * 10);
    paths.push_back(write(std::to_string(i), text));
    expected += with_last_line_end(text);
  }
  for (const uint64_t distance_bytes : {0, 1000, 5 << 20, 1 << 30}) {
    for (const uint64_t piece_bytes : {20'000, 1 << 30}) {
      size_t opened = 0;
      EXPECT_TRUE(read_all(read_ahead(pieces_of(paths, piece_bytes, opened), {distance_bytes, true, true})) ==
                  expected);
    }
  }
}

TEST_F(ReadAheadTest, OpensFilesAheadButFewAtOnce) {
  const std::vector<Path> paths(1000, write("small", "a line of twenty bytes\n"));
  size_t opened = 0;
  const InputPieces pieces = read_ahead(pieces_of(paths, 1 << 30, opened), {1 << 30, false, true});
  pieces().value().note_read(1);
  EXPECT_GT(opened, 10U);
  EXPECT_LT(opened, 50U);
}

TEST_F(ReadAheadTest, LeavesAPipeToItsReader) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
  const std::string text = "more than the first ten bytes\n";
  ASSERT_EQ(::write(ends[1], text.data(), text.size()), std::ssize(text));
  ::close(ends[1]);
  const InputPieces once = [&, given = false]() mutable -> std::optional<InputPiece> {
    if (std::exchange(given, true)) return std::nullopt;
    return InputPiece{File(ends[0], "a pipe")};
  };
  EXPECT_EQ(read_all(read_ahead(once, {1 << 20, true, true})), text);
}

}  // namespace
}  // namespace prefixsort
