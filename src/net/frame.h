#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "net/meter.h"

namespace prefixsort {

// Which end of a connection this is. Requests flow from the dialer and replies flow back, so a frame need not
// say which it is.
enum class Role : uint8_t { kDialer, kListener };

struct Frame {
  uint64_t call = 0;
  Charge charge;      // on the wire in requests only
  uint8_t fault = 0;  // replies only: 0, or the Fault whose message is the body
  std::string body;
  std::shared_ptr<const void> kept_until_sent;
  bool is_control = false;  // its connection is not the main lane; on the wire in requests only
};

// A listener sends a client an empty frame of this call, and the client sends it back if its process runs.
constexpr uint64_t kPingCall = UINT64_MAX;

// What goes before the body.
std::string header_of(const Frame& frame, Role writer);

// Joins the texts of records into frames. Holds no memory between frames.
class FrameParser {
 public:
  explicit FrameParser(Role reader) : reader_(reader) {}

  // Returns the frame once it is whole. Throws kCorrupt.
  std::optional<Frame> feed(std::string_view text);

  // The frame that is arriving, with what there is of its body, or null.
  const Frame* frame() const { return frame_ ? &*frame_ : nullptr; }
  size_t missing_bytes() const { return frame_ ? body_bytes_ - frame_->body.size() : 0; }

 private:
  Role reader_;
  size_t body_bytes_ = 0;
  std::optional<Frame> frame_;
};

Error oversized(size_t message_bytes);

}  // namespace prefixsort
