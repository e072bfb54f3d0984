#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <string>

#include "net/frame.h"
#include "net/tls_session.h"

namespace prefixsort {

// What one connection has yet to write. Every byte keeps its frame's charge until the socket takes it,
// and no TLS record holds parts of two frames.
class Outbox {
 public:
  using Written = std::function<void(uint64_t call, Charge charge, uint64_t bytes)>;

  // Frames wait until `open`. Handshake bytes go out as they are, at once.
  void add(Frame frame);
  void add_handshake(std::string bytes, uint64_t call, Charge charge);
  void open(FrameFormat format, TlsSession* session);
  // Drops the call's frame, unless it is on its way already.
  bool withdraw(uint64_t call);

  // Encodes the next few frames, and says whether there is anything to write.
  bool prepare();
  size_t staged_bytes() const { return staged_bytes_; }
  // Makes one write and reports whose bytes it took. False if the socket is full. Throws if it failed.
  bool write_to(int socket, size_t most_bytes, const Written& written);

 private:
  // Bytes as they go on the wire.
  struct Piece {
    std::string bytes;
    uint64_t call;
    Charge charge;
  };

  void stage(std::string bytes, const Frame& frame);
  void stage_plain(Frame frame);
  void begin_sealing(Frame frame);
  void seal_more(std::string_view header);
  void consume(size_t bytes, const Written& written);

  std::optional<FrameFormat> format_;
  TlsSession* session_ = nullptr;
  std::list<Frame> small_frames_;  // lists, because an empty deque holds half a kilobyte
  std::list<Frame> large_frames_;
  std::optional<Frame> sealing_;
  size_t sealed_bytes_ = 0;  // of its body
  std::list<Piece> pieces_;
  size_t written_bytes_ = 0;  // of the first piece
  size_t staged_bytes_ = 0;   // in all pieces, and not yet written
};

}  // namespace prefixsort
