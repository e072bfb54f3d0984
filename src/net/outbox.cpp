#include "net/outbox.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/error.h"

namespace prefixsort {
namespace {

constexpr size_t kSmallBodyBytes = size_t{16} << 10;
// Staged bytes can no longer be overtaken, and under TLS they are a copy, so there are few.
constexpr size_t kStagedBytes = size_t{64} << 10;
constexpr size_t kPiecesPerWrite = 64;

}  // namespace

void Outbox::add(Frame frame) {
  (frame.body.size() <= kSmallBodyBytes ? small_frames_ : large_frames_).push_back(std::move(frame));
}

void Outbox::add_handshake(std::string bytes, uint64_t call, Charge charge) {
  stage(std::move(bytes), {call, charge});
}

void Outbox::open(FrameFormat format, TlsSession* session) {
  format_ = format;
  session_ = session;
}

bool Outbox::withdraw(uint64_t call) {
  const auto matches = [call](const Frame& frame) { return frame.call == call; };
  return small_frames_.remove_if(matches) + large_frames_.remove_if(matches) > 0;
}

bool Outbox::prepare() {
  while (format_ && staged_bytes_ < kStagedBytes && pieces_.size() < kPiecesPerWrite) {
    if (sealing_) {
      seal_more({});
      continue;
    }
    std::list<Frame>& frames = small_frames_.empty() ? large_frames_ : small_frames_;
    if (frames.empty()) break;
    Frame frame = std::move(frames.front());
    frames.pop_front();
    if (session_ != nullptr) {
      begin_sealing(std::move(frame));
    } else {
      stage_plain(std::move(frame));
    }
  }
  return !pieces_.empty();
}

void Outbox::stage(std::string bytes, const Frame& frame) {
  if (bytes.empty()) return;
  staged_bytes_ += bytes.size();
  pieces_.push_back({std::move(bytes), frame.call, frame.charge});
}

void Outbox::stage_plain(Frame frame) {
  Envelope envelope = make_envelope(frame, *format_);
  stage(std::move(envelope.header), frame);
  stage(std::move(frame.body), frame);
  stage(std::move(envelope.trailer), frame);
}

void Outbox::begin_sealing(Frame frame) {
  const Envelope envelope = make_envelope(frame, *format_);
  sealing_ = std::move(frame);
  sealed_bytes_ = 0;
  seal_more(envelope.header);
}

void Outbox::seal_more(std::string_view header) {
  std::string_view body =
      std::string_view(sealing_->body).substr(sealed_bytes_, kStagedBytes - header.size());
  sealed_bytes_ += body.size();
  std::string records;
  records.reserve(header.size() + body.size() + (kStagedBytes / kRecordBytes * kRecordOverheadBytes));
  if (!header.empty()) {
    std::string first(header);
    fill_to(first, kRecordBytes, body);
    session_->seal(first, records);
  }
  for (size_t at = 0; at < body.size(); at += kRecordBytes)
    session_->seal(body.substr(at, kRecordBytes), records);
  stage(std::move(records), *sealing_);
  if (sealed_bytes_ == sealing_->body.size()) sealing_.reset();
}

bool Outbox::write_to(int socket, size_t most_bytes, const Written& written) {
  std::array<iovec, kPiecesPerWrite> vectors{};
  msghdr message{.msg_iov = vectors.data()};
  size_t offered_bytes = 0;
  for (Piece& piece : pieces_) {
    if (message.msg_iovlen == vectors.size() || offered_bytes == most_bytes) break;
    const size_t skip = message.msg_iovlen == 0 ? written_bytes_ : 0;
    const size_t bytes = std::min(piece.bytes.size() - skip, most_bytes - offered_bytes);
    vectors[message.msg_iovlen++] = {piece.bytes.data() + skip, bytes};
    offered_bytes += bytes;
  }
  const ssize_t result = sendmsg(socket, &message, MSG_NOSIGNAL);
  if (result < 0 && errno != EAGAIN && errno != EINTR)
    throw Error(Fault::kUnreachable, describe_errno(errno));
  const auto taken_bytes = static_cast<size_t>(std::max<ssize_t>(result, 0));
  consume(taken_bytes, written);
  return taken_bytes == offered_bytes;
}

void Outbox::consume(size_t bytes, const Written& written) {
  staged_bytes_ -= bytes;
  while (bytes > 0) {
    const Piece& piece = pieces_.front();
    const size_t share = std::min(bytes, piece.bytes.size() - written_bytes_);
    written(piece.call, piece.charge, share);
    bytes -= share;
    written_bytes_ += share;
    if (written_bytes_ < piece.bytes.size()) break;
    pieces_.pop_front();
    written_bytes_ = 0;
  }
}

}  // namespace prefixsort
