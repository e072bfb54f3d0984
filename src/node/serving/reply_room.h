#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "net/network.h"

namespace prefixsort {

// Bounds the memory of replies that wait for their readers' links, however many readers there are. A reply
// that finds no room is thrown away, and made again in its turn. Thread-safe.
class ReplyRoom {
 public:
  using Call = std::shared_ptr<Incoming>;

  explicit ReplyRoom(uint64_t bytes);
  ~ReplyRoom();  // after all replies

  // Has `answer` answer the call, or a stand-in for it. It may be called twice, on any thread, and must
  // neither block nor change anything.
  void serve(const Call& call, bool is_transfer, const std::function<void(const Call&)>& answer);
  // The most that a page should have just now, so that a few slow readers leave room for the rest.
  uint32_t page_bytes() const;
  bool has_waiters() const;

 private:
  class Pool;

  // Apart, so that no kind waits for another.
  std::unique_ptr<Pool> short_replies_;
  std::unique_ptr<Pool> long_replies_;
  std::unique_ptr<Pool> long_transfers_;
};

}  // namespace prefixsort
