#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "net/meter.h"

namespace prefixsort {

// Requests flow from the end that dialled and replies flow back, so a frame need not say which it is.
enum class FrameKind : uint8_t { kRequest, kReply };

struct FrameFormat {
  FrameKind kind = FrameKind::kRequest;
  bool checksums = true;  // off under TLS, whose own tags find damage
};

struct Frame {
  uint64_t call = 0;
  Charge charge;      // on the wire in requests only
  uint8_t fault = 0;  // replies only: 0, or the Fault whose message is the body
  std::string body;
};

// What goes before and after a frame's body.
struct Envelope {
  std::string header;
  std::string trailer;
};
Envelope make_envelope(const Frame& frame, FrameFormat format);

// Finds frames in a stream that arrives in pieces. Holds no memory between frames.
class FrameParser {
 public:
  explicit FrameParser(FrameFormat format) : format_(format) {}

  // Takes bytes off `input`, up to the end of the current frame. Throws kCorrupt.
  void feed(std::string_view& input);

  bool has_header() const { return stage_ != Stage::kHeader; }
  bool complete() const { return stage_ == Stage::kComplete; }
  // At least so many bytes of the frame are still to come.
  size_t missing_bytes() const { return stage_ == Stage::kBody ? body_bytes_ - frame_.body.size() : 0; }
  // Valid but for its body once the header is in.
  const Frame& frame() const { return frame_; }
  // Hands over the complete frame and starts on the next.
  Frame take();

 private:
  enum class Stage : uint8_t { kHeader, kBody, kTrailer, kComplete };

  void feed_header(std::string_view& input);
  void parse_header();
  void feed_trailer(std::string_view& input);

  FrameFormat format_;
  Stage stage_ = Stage::kHeader;
  uint8_t varints_seen_ = 0;
  uint8_t check_bytes_seen_ = 0;
  uint64_t body_bytes_ = 0;
  uint64_t header_checksum_ = 0;
  std::string edge_;  // the header or the trailer, so far
  Frame frame_;
};

// Moves bytes from `input` to `buffer` until that holds `size`, and says whether it does.
bool fill_to(std::string& buffer, size_t size, std::string_view& input);

}  // namespace prefixsort
