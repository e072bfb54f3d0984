#pragma once

#include <array>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "net/socket.h"

namespace prefixsort {

inline Endpoint loopback(uint16_t port) { return {boost::asio::ip::address_v4::loopback(), port}; }

// Relays one connection on loopback and records it, so that tests see the wire from outside.
class TestProxy {
 public:
  struct Direction {
    std::atomic<uint64_t> bytes = 0;
    std::atomic<uint64_t> flip_at = UINT64_MAX;  // the byte to damage
    std::atomic<uint64_t> cut_at = UINT64_MAX;   // later bytes are counted but not passed on
    std::atomic<int> pause_ms = 0;               // after each read, as on a thin link
    std::string record;                          // to be read after `join`
  };

  explicit TestProxy(uint16_t target_port) {
    thread_ = std::thread([this, target_port] {
      Socket dialer = acceptor_.accept();
      Socket listener(io_);
      listener.connect(loopback(target_port));
      const std::jthread back([&] { relay(listener, dialer, replies); });
      relay(dialer, listener, requests);
    });
  }
  TestProxy(const TestProxy&) = delete;
  TestProxy& operator=(const TestProxy&) = delete;
  ~TestProxy() { join(); }

  uint16_t port() const { return acceptor_.local_endpoint().port(); }
  // Waits until both ends have closed.
  void join() {
    if (thread_.joinable()) thread_.join();
  }

  Direction requests;
  Direction replies;

 private:
  static void relay(Socket& from, Socket& to, Direction& direction) {
    std::array<char, 65536> buffer{};
    boost::system::error_code error;
    while (const size_t size = from.read_some(boost::asio::buffer(buffer), error)) {
      const uint64_t start = direction.bytes.fetch_add(size);
      direction.record.append(buffer.data(), size);
      if (direction.flip_at >= start && direction.flip_at < start + size)
        buffer[direction.flip_at - start] ^= 4;
      if (direction.cut_at > start)
        boost::asio::write(to, boost::asio::buffer(buffer, std::min(size, direction.cut_at - start)), error);
      if (direction.cut_at < start + size) shutdown(to.native_handle(), SHUT_WR);
      std::this_thread::sleep_for(std::chrono::milliseconds(direction.pause_ms));
    }
    shutdown(to.native_handle(), SHUT_WR);
  }

  boost::asio::io_context io_;
  boost::asio::ip::tcp::acceptor acceptor_{io_, loopback(0)};
  std::thread thread_;
};

}  // namespace prefixsort
