#pragma once

#include <cstdint>
#include <string>

namespace prefixsort {

// An address of the cluster file: `host:port`, or `[host]:port` for IPv6.
struct HostPort {
  std::string host;
  uint16_t port = 0;

  static HostPort parse(const std::string& address);  // throws kUsage
  std::string text() const;
  bool is_number() const;  // an IP address, not a name
  bool is_loopback() const;
};

}  // namespace prefixsort
