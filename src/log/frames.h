#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "log/log.pb.h"

namespace prefixsort {

// The bytes of all frames since the log began. A post's position is where its frame ends.
using LogPosition = uint64_t;

constexpr size_t kMaxPostBytes = size_t{2} << 20;  // of its lines and tombstones
constexpr std::string_view kLogFileMagic = "PSPOSTS1";

// A later file has a higher id.
struct LogFileId {
  uint64_t epoch = 0;
  uint64_t serial = 0;
  auto operator<=>(const LogFileId&) const = default;
};
inline LogFileId id_of(const wal::File& file) { return {file.epoch(), file.serial()}; }
inline uint64_t offset_in(const wal::File& file, LogPosition position) {
  return kLogFileMagic.size() + position - file.start();
}

// What one post does to its table. Both texts are lines, of which the last needs no LF.
struct PostContent {
  uint64_t table = 0;
  std::string lines{};
  std::string tombstones{};  // they act before its lines
  bool is_barrier = false;   // marks where its table is replaced or removed
};

// Calls `visit(line, is_tombstone)` in the order in which they act.
void for_each_line(const PostContent& post, auto&& visit) {
  for (const bool is_tombstone : {true, false}) {
    for (std::string_view text = is_tombstone ? post.tombstones : post.lines; !text.empty();) {
      const std::string_view line = text.substr(0, text.find('\n'));
      visit(line, is_tombstone);
      text.remove_prefix(std::min(text.size(), line.size() + 1));
    }
  }
}

// A frame's *body* does not depend on where it will lie. Throws kBadInput if the post is too large.
std::string encode_post(const PostContent& post);
// Throws kCorrupt.
PostContent decode_post(std::string_view body);

// Appends the frame that begins at `start` in a file of this epoch, and returns where it ends.
LogPosition append_frame(std::string& out, uint64_t epoch, LogPosition start, std::string_view body);

// Takes frames off the front of bytes that begin at a frame.
class FrameScanner {
 public:
  static constexpr size_t kHeadBytes = 12;
  static constexpr size_t kMaxBytes = kHeadBytes + kMaxPostBytes + 64;

  FrameScanner(std::string_view bytes, uint64_t epoch, LogPosition start)
      : rest_(bytes), epoch_(epoch), position_(start) {}

  // False if the bytes end before the next frame does. Throws kCorrupt if that is damaged.
  bool next();
  std::string_view body() const { return body_; }
  LogPosition position() const { return position_; }

 private:
  std::string_view rest_;
  std::string_view body_;
  uint64_t epoch_;
  LogPosition position_;
};

}  // namespace prefixsort
