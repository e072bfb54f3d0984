#pragma once

#include <vector>

#include "net/meter.h"
#include "net/socket.h"

namespace prefixsort {

// Who pays for the latest bytes that were written to a socket. If it is reset, some of those never leave.
class WriteLog {
 public:
  struct Write {
    Charge charge;
    uint64_t bytes = 0;
  };

  void add(Charge charge, uint64_t bytes);
  // Now and then, forgets what has left. Every byte that the socket has taken must have been added.
  void trim(Socket& socket);
  // What the kernel has yet to send for the first time.
  std::vector<Write> unsent(Socket& socket) const;

 private:
  static constexpr size_t kLeastLimit = 8;

  std::vector<Write> writes_;  // oldest first
  size_t limit_ = kLeastLimit;
};

}  // namespace prefixsort
