#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <memory>

#include "net/network.h"

namespace prefixsort {

// The calls to one peer that have had no reply yet. Each callback runs exactly once.
class OpenCalls {
 public:
  struct Call {
    Charge charge;
    Network::Callback done;  // empty once it has run
    Reply reply;
    std::unique_ptr<boost::asio::steady_timer> timer;
    bool stays = false;  // when its link falls silent
  };

  // Returns the call's number. They count from 0.
  uint64_t add(Charge charge, Network::Callback done);
  // `expire` runs after the time given, unless the call has ended.
  void set_timeout(uint64_t number, boost::asio::io_context& io, int64_t timeout_ms,
                   std::function<void()> expire);
  Call* find(uint64_t number);
  std::vector<uint64_t> numbers() const;
  bool empty() const { return calls_.empty(); }

  // Ends the call with a reply frame's fault and body.
  void finish(uint64_t number, Peer from, uint8_t fault, std::string body);
  // Fails the call but remembers it, because its late reply must still be charged.
  void give_up(uint64_t number, const Error& error, Outage outage = Outage::kNone);
  void forget(uint64_t number) { calls_.erase(number); }
  void fail_all(const Error& error, Outage outage = Outage::kNone);

 private:
  uint64_t next_number_ = 0;
  std::map<uint64_t, Call> calls_;
};

}  // namespace prefixsort
