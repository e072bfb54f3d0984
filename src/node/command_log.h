#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "protocol/rpc.h"

namespace prefixsort {

// The leader's numbered commands. One that comes again, because its connection failed, is not carried out
// twice: it gets the answer of the first. Thread-safe.
class CommandLog {
 public:
  explicit CommandLog(Peer self) : self_(self) {}

  // Returns the call to answer, or null if the command has come before. Throws if that cannot be known.
  std::shared_ptr<Incoming> admit(const pb::Request& request, const std::shared_ptr<Incoming>& call);

 private:
  using Number = std::pair<uint64_t, uint64_t>;  // the epoch, and the serial within it
  struct Order {
    std::shared_ptr<Incoming> call;  // the latest; null once it has ended
    Reply reply;
  };
  void end(Number number, Reply reply);

  Peer self_;
  std::mutex mutex_;
  std::map<Number, Order> orders_;
  std::deque<Number> ended_;
  Number forgotten_;  // the highest
};

}  // namespace prefixsort
