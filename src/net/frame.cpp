// Frames, as of the version in the hello. All numbers are varints.
//
//   request:  body size | call | counter | job | header check (2) | body | checksum (4)
//   reply:    body size | call | fault         | header check (2) | body | checksum (4)
//
// The header has a check of its own because a damaged size would leave the reader waiting for bytes that
// never come. The checksum covers header and body. Under TLS both are left out.

#include "net/frame.h"

#include <utility>

#include "base/checksum.h"
#include "base/varint.h"
#include "net/network.h"

namespace prefixsort {
namespace {

constexpr size_t kHeaderCheckBytes = 2;
constexpr size_t kChecksumBytes = 4;

std::string low_bytes(uint64_t value, size_t count) {
  std::string bytes;
  for (; bytes.size() < count; value >>= 8) bytes.push_back(static_cast<char>(value));
  return bytes;
}

}  // namespace

Error oversized(size_t message_bytes) {
  return {Fault::kFailed,
          fmt::format("a message of {} bytes is over the limit of {}", message_bytes, kMaxMessageBytes)};
}

bool fill_to(std::string& buffer, size_t size, std::string_view& input) {
  if (buffer.size() >= size) return true;
  const std::string_view piece = input.substr(0, size - buffer.size());
  buffer.append(piece);
  input.remove_prefix(piece.size());
  return buffer.size() == size;
}

Envelope make_envelope(const Frame& frame, FrameFormat format) {
  const bool is_request = format.kind == FrameKind::kRequest;
  std::string header;
  append_varint(header, frame.body.size());
  append_varint(header, frame.call);
  append_varint(header, is_request ? frame.charge.tag() : frame.fault);
  if (is_request) append_varint(header, frame.charge.job);
  if (!format.checksums) return {header};
  const uint64_t header_checksum = checksum(header);
  return {header + low_bytes(header_checksum, kHeaderCheckBytes),
          low_bytes(checksum(frame.body, header_checksum), kChecksumBytes)};
}

std::optional<Frame> FrameParser::feed(std::string_view& input) {
  if (!frame_) feed_header(input);
  if (!frame_ || !fill_to(frame_->body, rest_bytes_, input)) return std::nullopt;
  if (format_.checksums) {
    const std::string trailer = frame_->body.substr(rest_bytes_ - kChecksumBytes);
    frame_->body.resize(rest_bytes_ - kChecksumBytes);
    if (trailer != low_bytes(checksum(frame_->body, checksum(header_)), kChecksumBytes))
      fail(Fault::kCorrupt, "a message was damaged on the way");
  }
  header_.clear();
  return std::exchange(frame_, std::nullopt);
}

void FrameParser::feed_header(std::string_view& input) {
  const bool is_request = format_.kind == FrameKind::kRequest;
  size_t size = 0;
  for (int varints = is_request ? 4 : 3; varints > 0;) {
    if (size == 4 * kMaxVarintBytes) fail(Fault::kCorrupt, "a message's header is too long");
    if (!fill_to(header_, ++size, input)) return;
    if (static_cast<uint8_t>(header_[size - 1]) < 0x80) --varints;
  }
  if (format_.checksums) {
    if (!fill_to(header_, size + kHeaderCheckBytes, input)) return;
    if (!header_.ends_with(low_bytes(checksum({header_.data(), size}), kHeaderCheckBytes)))
      fail(Fault::kCorrupt, "a message's header was damaged on the way");
    header_.resize(size);
  }
  ByteReader reader(header_);
  const uint64_t body_bytes = reader.varint();
  if (body_bytes > kMaxMessageBytes) throw Error(Fault::kCorrupt, oversized(body_bytes).what());
  const uint64_t call = reader.varint();
  const uint64_t tag = reader.varint();
  if (tag > UINT8_MAX) fail(Fault::kCorrupt, "a message names the unknown counter or fault {}", tag);
  frame_ = is_request ? Frame{call, Charge::of_tag(reader.varint(), tag)}
                      : Frame{call, {}, static_cast<uint8_t>(tag)};
  rest_bytes_ = body_bytes + (format_.checksums ? kChecksumBytes : 0);
  frame_->body.reserve(rest_bytes_);
}

}  // namespace prefixsort
