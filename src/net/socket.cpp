#include "net/socket.h"

#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace prefixsort {
namespace {

// What the kernel has taken can no longer be overtaken by a small message.
constexpr int kUnsentBytes = 128 << 10;

// A failure means that the connection is gone, which the next read or write reports.
void set_option(Socket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

// IPv6's takes IPv4 too, but a kernel may be without it.
boost::asio::ip::address any_address() {
  if (::access("/proc/net/if_inet6", F_OK) == 0) return boost::asio::ip::address_v6::any();
  return boost::asio::ip::address_v4::any();
}

}  // namespace

bool names_loopback(const std::string& host) {
  boost::system::error_code not_a_number;
  const auto address = boost::asio::ip::make_address(host, not_a_number);
  return not_a_number ? host == "localhost" : address.is_loopback();
}

HostAndPort split_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  HostAndPort parts{address.substr(0, colon)};
  const char* end = address.data() + address.size();
  const auto [stop, error] = std::from_chars(address.data() + (colon + 1), end, parts.port);
  if (colon == std::string::npos || colon == 0 || error != std::errc() || stop != end)
    fail(Fault::kUsage, "the address '{}' is not of the form host:port", address);
  if (parts.host.starts_with('[') && parts.host.ends_with(']'))
    parts.host = parts.host.substr(1, parts.host.size() - 2);
  return parts;
}

Endpoint choose_endpoint(const Resolver::results_type& results) {
  for (const auto& result : results)
    if (result.endpoint().address().is_v4()) return result.endpoint();
  return results.begin()->endpoint();
}

void open_socket(Socket& socket, const Endpoint& endpoint) {
  const int descriptor =
      ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) fail(Fault::kUnreachable, "cannot open a socket: {}", describe_errno(errno));
  socket.assign(endpoint.protocol(), descriptor);
  // Dialers too, or the port that one is dealt could keep a restarted node from listening.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
}

void listen_on(Socket& listener, const std::string& address) {
  const HostAndPort parts = split_address(address);
  boost::system::error_code error;
  const auto results = Resolver(listener.get_executor())
                           .resolve(parts.host, std::to_string(parts.port), Resolver::numeric_service, error);
  // Not wrong usage, after which the unit would give up: the name server may only be starting.
  if (error) fail(Fault::kFailed, "cannot listen on {}: {}; check the host name", address, error.message());
  Endpoint endpoint = choose_endpoint(results);
  // Installers map a host's own name to 127.0.1.1 or 127.0.0.1. The others know it by another address.
  if (endpoint.address().is_loopback() && !names_loopback(parts.host)) endpoint.address(any_address());
  open_socket(listener, endpoint);
  if (endpoint.address().is_v6()) set_option(listener, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (bind(listener.native_handle(), endpoint.data(), static_cast<socklen_t>(endpoint.size())) != 0 ||
      listen(listener.native_handle(), INT_MAX) != 0) {  // the kernel lowers that to net.core.somaxconn
    const int number = errno;
    close_socket(listener);
    fail(Fault::kFailed, "cannot listen on {}: {}; check that the address is this machine's, and free",
         address, describe_errno(number));
  }
}

std::optional<Socket> accept_from(Socket& listener) {
  Endpoint remote;
  auto size = static_cast<socklen_t>(remote.capacity());
  const int descriptor =
      accept4(listener.native_handle(), remote.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor >= 0) return Socket(listener.get_executor(), remote.protocol(), descriptor);
  if (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED) return std::nullopt;
  fail(Fault::kFailed, "cannot accept a connection: {}", describe_errno(errno));
}

// The moved-to socket's destructor closes it, and never throws.
void close_socket(Socket& socket) { const Socket closing(std::move(socket)); }

void forgo_orderly_close(Socket& socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

void tune_connection(Socket& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytes);
  limit_silence(socket, kSilenceLimitMs);
  probe_path(socket, kIdleProbeGapMs);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void limit_silence(Socket& socket, int limit_ms) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, limit_ms);
}

void wake_for_bytes(Socket& socket, size_t bytes) {
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(bytes));
}

void probe_path(Socket& socket, int64_t gap_ms) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(std::max<int64_t>(1, gap_ms / 1000)));
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(std::clamp<int64_t>(gap_ms / 4000, 1, 4)));
}

PathState path_state(Socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return {std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv), info.tcpi_rtt / 1000,
          info.tcpi_retransmits, info.tcpi_probes, info.tcpi_unacked == 0 ? info.tcpi_last_data_sent : 0};
}

}  // namespace prefixsort
