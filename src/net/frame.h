#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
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

  // Takes bytes off `input`, up to the end of the current frame, and returns that once it is whole. Throws
  // kCorrupt.
  std::optional<Frame> feed(std::string_view& input);

  // The frame that is arriving, with what there is of its body. Null until its header is in.
  const Frame* frame() const { return frame_ ? &*frame_ : nullptr; }
  // At least so many bytes of it are still to come.
  size_t missing_bytes() const { return frame_ ? rest_bytes_ - frame_->body.size() : 0; }

 private:
  void feed_header(std::string_view& input);

  FrameFormat format_;
  std::string header_;
  size_t rest_bytes_ = 0;  // of body and trailer
  std::optional<Frame> frame_;
};

Error oversized(size_t message_bytes);

// Moves bytes from `input` to `buffer` until that holds `size`, and says whether it does.
bool fill_to(std::string& buffer, size_t size, std::string_view& input);

}  // namespace prefixsort
