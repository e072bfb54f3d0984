#include "catalog/host_port.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"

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
  const size_t colon = std::min(address.rfind(':'), address.size());
  HostPort result{address.substr(0, colon)};
  const bool bracketed = result.host.starts_with('[') && result.host.ends_with(']');
  if (bracketed) result.host = result.host.substr(1, result.host.size() - 2);
  const char* end = address.data() + address.size();
  const auto [stop, problem] =
      std::from_chars(address.data() + std::min(colon + 1, address.size()), end, result.port);
  const bool host_is_valid = bracketed ? is_ipv6(result.host) : is_host_name(result.host);
  if (!host_is_valid || problem != std::errc() || stop != end || result.port == 0)
    fail(Fault::kUsage, "'{}' is not an address: write host:port, or [host]:port for IPv6", address);
  return result;
}

std::string HostPort::text() const {
  return is_ipv6(host) ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

bool HostPort::is_loopback() const {
  in_addr number{};
  if (inet_pton(AF_INET, host.c_str(), &number) == 1) return ntohl(number.s_addr) >> 24 == IN_LOOPBACKNET;
  return host == "localhost" || host == "::1";
}

}  // namespace prefixsort
