#include "log/frames.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "gen/dice.h"

namespace prefixsort {
namespace {

using namespace std::string_literals;
using Lines = std::vector<std::pair<std::string, bool>>;

Lines lines_of(const PostContent& post) {
  Lines lines;
  for_each_line(post,
                [&](std::string_view line, bool is_tombstone) { lines.emplace_back(line, is_tombstone); });
  return lines;
}

bool is_read(std::string_view bytes, uint64_t epoch, LogPosition start) try {
  return FrameScanner(bytes, epoch, start).next();
} catch (const Error&) {
  return false;
}

TEST(LogFrames, KeepEveryByteOfALineAndPutTombstonesFirst) {
  const PostContent post = decode_post(encode_post({UINT64_MAX, "a\0\r\n\nlast"s, "gone\n", true}));
  EXPECT_EQ(post.table, UINT64_MAX);
  EXPECT_TRUE(post.is_barrier);
  EXPECT_EQ(lines_of(post), (Lines{{"gone", true}, {"a\0\r"s, false}, {"", false}, {"last", false}}));
}

// These bytes are stored, so a change to them needs a new magic number.
TEST(LogFrames, HaveTheDrawnForm) {
  std::string frame;
  const LogPosition end = append_frame(frame, 3, 100, encode_post({7, "b\n", "a\n"}));
  EXPECT_EQ(end, 100 + frame.size());
  EXPECT_EQ(frame, "\x09\0\0\0"s + "\x13\xc0\xa4\xe7\x76\x3a\x09\xdb" + "\x07\0\x03"s + "\0a\n"s + "\0b\n"s);
}

TEST(LogFrames, AreNotReadIfCutShortChangedOrMoved) {
  std::string frame;
  append_frame(frame, 3, 100, encode_post({7, "some\nlines\n"}));
  ASSERT_TRUE(is_read(frame, 3, 100));
  EXPECT_FALSE(is_read(frame, 4, 100));
  EXPECT_FALSE(is_read(frame, 3, 101));
  EXPECT_FALSE(is_read(std::string(100, '\0'), 3, 100));
  for (size_t size = 0; size < frame.size(); ++size) EXPECT_FALSE(is_read(frame.substr(0, size), 3, 100));
  for (size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    std::string changed = frame + std::string(300, '\0');
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_FALSE(is_read(changed, 3, 100)) << bit;
  }
}

TEST(LogFrames, HoldTheLargestPostThoughItDoesNotPack) {
  Dice dice(1, 0);
  PostContent post;
  while (post.lines.size() < kMaxPostBytes) post.lines += static_cast<char>(dice.next());
  std::string frame;
  append_frame(frame, 1, 0, encode_post(post));
  FrameScanner frames(frame, 1, 0);
  ASSERT_TRUE(frames.next());
  EXPECT_TRUE(decode_post(frames.body()).lines == post.lines);
  post.tombstones = "x";
  EXPECT_THROW(encode_post(post), Error);
}

TEST(LogFrames, OfALaterKindAreRefused) {
  std::string body = encode_post({7, "a\n"});
  body[1] = 2;
  EXPECT_THROW(decode_post(body), Error);
}

}  // namespace
}  // namespace prefixsort
