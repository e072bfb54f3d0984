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
constexpr size_t kMaxHeaderBytes = (4 * kMaxVarintBytes) + kHeaderCheckBytes;

std::string low_bytes(uint64_t value, size_t count) {
  std::string bytes;
  for (; bytes.size() < count; value >>= 8) bytes.push_back(static_cast<char>(value));
  return bytes;
}

}  // namespace

bool fill_to(std::string& buffer, size_t size, std::string_view& input) {
  if (buffer.size() >= size) return true;
  const std::string_view piece = input.substr(0, size - buffer.size());
  buffer.append(piece);
  input.remove_prefix(piece.size());
  return buffer.size() == size;
}

Envelope make_envelope(const Frame& frame, FrameFormat format) {
  Envelope envelope;
  append_varint(envelope.header, frame.body.size());
  append_varint(envelope.header, frame.call);
  if (format.kind == FrameKind::kRequest) {
    append_varint(envelope.header, frame.charge.tag());
    append_varint(envelope.header, frame.charge.job);
  } else {
    append_varint(envelope.header, frame.fault);
  }
  if (format.checksums) {
    const uint64_t header_checksum = checksum(envelope.header);
    envelope.header += low_bytes(header_checksum, kHeaderCheckBytes);
    envelope.trailer = low_bytes(checksum(frame.body, header_checksum), kChecksumBytes);
  }
  return envelope;
}

void FrameParser::feed(std::string_view& input) {
  if (stage_ == Stage::kHeader) feed_header(input);
  if (stage_ == Stage::kBody && fill_to(frame_.body, body_bytes_, input))
    stage_ = format_.checksums ? Stage::kTrailer : Stage::kComplete;
  if (stage_ == Stage::kTrailer) feed_trailer(input);
}

void FrameParser::feed_header(std::string_view& input) {
  const size_t varints = format_.kind == FrameKind::kRequest ? 4 : 3;
  const size_t check_bytes = format_.checksums ? kHeaderCheckBytes : 0;
  while (varints_seen_ < varints || check_bytes_seen_ < check_bytes) {
    if (edge_.size() == kMaxHeaderBytes) fail(Fault::kCorrupt, "a message's header is too long");
    if (!fill_to(edge_, edge_.size() + 1, input)) return;
    if (varints_seen_ == varints) {
      ++check_bytes_seen_;
    } else if (static_cast<uint8_t>(edge_.back()) < 0x80) {
      ++varints_seen_;
    }
  }
  parse_header();
  edge_.clear();
  frame_.body.reserve(body_bytes_);
  stage_ = Stage::kBody;
}

void FrameParser::parse_header() {
  const std::string_view fields(edge_.data(), edge_.size() - check_bytes_seen_);
  if (format_.checksums) {
    header_checksum_ = checksum(fields);
    if (!edge_.ends_with(low_bytes(header_checksum_, kHeaderCheckBytes)))
      fail(Fault::kCorrupt, "a message's header was damaged on the way");
  }
  ByteReader reader(fields);
  body_bytes_ = reader.varint();
  if (body_bytes_ > kMaxMessageBytes)
    fail(Fault::kCorrupt, "a message of {} bytes is over the limit of {}", body_bytes_, kMaxMessageBytes);
  frame_.call = reader.varint();
  const uint64_t tag = reader.varint();
  if (format_.kind == FrameKind::kRequest) {
    frame_.charge = Charge::of_tag(reader.varint(), tag);
  } else {
    if (tag > UINT8_MAX) fail(Fault::kCorrupt, "a reply names the unknown fault {}", tag);
    frame_.fault = static_cast<uint8_t>(tag);
  }
}

void FrameParser::feed_trailer(std::string_view& input) {
  if (!fill_to(edge_, kChecksumBytes, input)) return;
  if (edge_ != low_bytes(checksum(frame_.body, header_checksum_), kChecksumBytes))
    fail(Fault::kCorrupt, "a message was damaged on the way");
  stage_ = Stage::kComplete;
}

Frame FrameParser::take() { return std::exchange(*this, FrameParser(format_)).frame_; }

}  // namespace prefixsort
