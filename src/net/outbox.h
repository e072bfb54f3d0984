#pragma once

#include <functional>
#include <list>

#include "net/frame.h"
#include "net/record_layer.h"

namespace prefixsort {

// What one connection has yet to write. Every byte keeps its frame's charge until the socket takes it.
class Outbox {
 public:
  explicit Outbox(Role writer) : writer_(writer) {}

  // Frames wait until `open`. Handshake bytes go out as they are, at once.
  void add(Frame frame);
  void add_handshake(std::string_view bytes, uint64_t call, Charge charge);
  void open(RecordLayer& records) { records_ = &records; }
  // Drops the call's frame, unless it is on its way already.
  bool withdraw(uint64_t call);

  bool has_frames() const { return !small_frames_.empty() || !large_frames_.empty(); }
  bool has_small_frames() const { return !small_frames_.empty(); }
  bool has_unsent_bytes() const { return has_frames() || written_bytes_ < staged_.size(); }
  // The bytes to write next. Once those before have all gone, it encodes all small frames and a large one.
  std::string_view next();
  // The socket has taken so many of them. Reports whose they were.
  void consume(size_t bytes, const std::function<void(uint64_t call, Charge, uint64_t bytes)>& written);

 private:
  struct Share {
    size_t end;  // in `staged_`
    uint64_t call;
    Charge charge;
    std::shared_ptr<const void> kept_until_sent;
  };

  void stage_first(std::list<Frame>& frames);

  Role writer_;
  RecordLayer* records_ = nullptr;
  std::list<Frame> small_frames_;  // lists, because an empty deque holds half a kilobyte
  std::list<Frame> large_frames_;
  std::string staged_;  // as it goes on the wire
  std::list<Share> shares_;
  size_t written_bytes_ = 0;
};

}  // namespace prefixsort
