#include "catalog/config/host_port.h"

#include <arpa/inet.h>

#include <algorithm>

#include "base/error.h"
#include "net/socket.h"

namespace prefixsort {
namespace {

bool is_host_name(const std::string& host) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  return !host.empty() && host.size() <= 253 && host[0] != '-' && std::ranges::all_of(host, allowed);
}

bool is_ipv6(const std::string& host) {
  in6_addr ignored{};
  return inet_pton(AF_INET6, host.c_str(), &ignored) == 1;
}

}  // namespace

HostPort HostPort::parse(const std::string& address) {
  const auto [host, port] = split_address(address);
  if (port == 0 || !(address.starts_with('[') ? is_ipv6(host) : is_host_name(host)))
    fail(Fault::kUsage, "'{}' is not an address: write host:port, or [host]:port for IPv6", address);
  return {host, port};
}

bool HostPort::is_number() const {
  in_addr ignored{};
  return inet_pton(AF_INET, host.c_str(), &ignored) == 1 || is_ipv6(host);
}

std::string HostPort::text() const {
  return is_ipv6(host) ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

bool HostPort::is_loopback() const { return names_loopback(host); }

}  // namespace prefixsort
