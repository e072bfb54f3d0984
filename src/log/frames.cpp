// file  = "PSPOSTS1" | frame... | anything
// frame = size of the body: u32 | checksum of the body: u64 | body
// body  = table: varint | flags: varint | size of the next field: varint | tombstones | lines
//
// Numbers are little-endian. Tombstones and lines are each one packed block (see format/codec.h) of text.
// Flag 1 makes the post a barrier, and a reader refuses any other.
//
// The checksum is seeded by the file's epoch and the frame's position, so a frame counts only in its own
// place.
//
// The catalogue says where a file ends, and nothing after that is ever read. So a torn tail, the frames of a
// refused post, and the zeros that a replica writes ahead all need no repair. Any fault before the end is
// damage, never a tail, and another copy is read in its place.
#include "log/frames.h"

#include <array>

#include "base/checksum.h"
#include "format/codec.h"
#include "format/fixed_record.h"

namespace prefixsort {
namespace {

constexpr uint64_t kBarrierFlag = 1;
constexpr Codec kPostCodec = Codec::kQuick;

uint64_t checksum_at(uint64_t epoch, LogPosition start, std::string_view body) {
  return checksum(body, checksum(bytes_of(std::array{epoch, start})));
}

}  // namespace

std::string encode_post(const PostContent& post) {
  if (post.lines.size() + post.tombstones.size() > kMaxPostBytes)
    fail(Fault::kBadInput, "a post to the log has {} bytes at most", kMaxPostBytes);
  std::string body;
  append_varint(body, post.table);
  append_varint(body, post.is_barrier ? kBarrierFlag : 0);
  pack_sized(post.tombstones, kPostCodec, body);
  pack(post.lines, kPostCodec, body);
  return body;
}

PostContent decode_post(std::string_view body) {
  if (FrameScanner::kHeadBytes + body.size() > FrameScanner::kMaxBytes)
    fail(Fault::kCorrupt, "a post is too long");
  ByteReader reader(body);
  PostContent post{.table = reader.varint()};
  const uint64_t flags = reader.varint();
  if ((flags & ~kBarrierFlag) != 0) fail(Fault::kCorrupt, "a post in the log is of an unknown kind");
  post.is_barrier = flags == kBarrierFlag;
  unpack(reader.sized(), kMaxPostBytes, post.tombstones);
  unpack(reader.rest(), kMaxPostBytes - post.tombstones.size(), post.lines);
  return post;
}

LogPosition append_frame(std::string& out, uint64_t epoch, LogPosition start, std::string_view body) {
  invariant(FrameScanner::kHeadBytes + body.size() <= FrameScanner::kMaxBytes, "a frame can be read back");
  out.append(bytes_of(static_cast<uint32_t>(body.size())));
  out.append(bytes_of(checksum_at(epoch, start, body)));
  out.append(body);
  return start + FrameScanner::kHeadBytes + body.size();
}

bool FrameScanner::next() {
  if (rest_.size() < kHeadBytes) return false;
  ByteReader reader(rest_);
  const auto size = take_record<uint32_t>(reader);
  const auto expected = take_record<uint64_t>(reader);
  if (size > reader.rest().size()) return false;
  body_ = reader.bytes(size);
  if (checksum_at(epoch_, position_, body_) != expected)
    fail(Fault::kCorrupt, "the log's frame at {} is damaged", position_);
  rest_ = reader.rest();
  position_ += kHeadBytes + size;
  return true;
}

}  // namespace prefixsort
