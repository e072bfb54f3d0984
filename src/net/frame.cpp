// Frames, as of the version in the hello. All numbers are varints.
//
//   request:  body size | call | 2 x counter + is control | job | body
//   reply:    body size | call | fault                          | body
//
// A frame starts a record (record_layer.h) and ends one, so it is plain on both ends who pays for every byte.

#include "net/frame.h"

#include <utility>

#include "base/varint.h"
#include "net/network.h"

namespace prefixsort {

Error oversized(size_t message_bytes) {
  return {Fault::kFailed,
          fmt::format("a message of {} bytes is over the limit of {}", message_bytes, kMaxMessageBytes)};
}

std::string header_of(const Frame& frame, Role writer) {
  std::string header;
  append_varint(header, frame.body.size());
  append_varint(header, frame.call);
  append_varint(
      header, writer == Role::kDialer ? (2 * frame.charge.tag()) + (frame.is_control ? 1 : 0) : frame.fault);
  if (writer == Role::kDialer) append_varint(header, frame.charge.job);
  return header;
}

std::optional<Frame> FrameParser::feed(std::string_view text) {
  if (text.empty()) return std::nullopt;
  ByteReader fields(text);
  if (!frame_) {
    body_bytes_ = fields.varint();
    if (body_bytes_ > kMaxMessageBytes) throw Error(Fault::kCorrupt, oversized(body_bytes_).what());
    const uint64_t call = fields.varint();
    const uint64_t tag = fields.varint();
    if (tag > UINT8_MAX) fail(Fault::kCorrupt, "a message names the unknown counter or fault {}", tag);
    frame_ = reader_ == Role::kListener ? Frame{call, Charge::of_tag(fields.varint(), tag / 2)}
                                        : Frame{call, {}, static_cast<uint8_t>(tag)};
    frame_->is_control = reader_ == Role::kListener && tag % 2 == 1;
    frame_->body.reserve(body_bytes_);
  }
  if (fields.rest().size() > missing_bytes()) fail(Fault::kCorrupt, "a record holds parts of two messages");
  frame_->body += fields.rest();
  return missing_bytes() > 0 ? std::nullopt : std::exchange(frame_, std::nullopt);
}

}  // namespace prefixsort
