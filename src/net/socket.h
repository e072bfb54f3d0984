#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <cstdint>
#include <optional>
#include <string>

namespace prefixsort {

using Socket = boost::asio::ip::tcp::socket;
using Endpoint = boost::asio::ip::tcp::endpoint;
using Resolver = boost::asio::ip::tcp::resolver;

// How long a peer may leave data unacknowledged, or a handshake or a message half sent.
constexpr int kSilenceLimitMs = 30'000;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};
// Takes host:port or [IPv6]:port. Throws kUsage.
HostAndPort split_address(const std::string& address);
// Whether it means loopback on every machine, whatever their /etc/hosts say.
bool names_loopback(const std::string& host);
// Listeners and dialers both take a name's first IPv4 address, if it has one, so that they meet.
Endpoint choose_endpoint(const Resolver::results_type& results);

// Sockets are made here and not by Asio, which would leak them into child processes. None of them blocks.
void open_socket(Socket& socket, const Endpoint& endpoint);
// Opens a listening socket, on all addresses if this machine takes its own name for loopback. Throws if
// the address is taken.
void listen_on(Socket& listener, const std::string& address);
// The next connection, if one waits. Throws if the process is out of files.
std::optional<Socket> accept_from(Socket& listener);

void close_socket(Socket& socket);
// Closing it will then send a reset, and drop what is unsent.
void forgo_orderly_close(Socket& socket);

void tune_connection(Socket& socket);
// The kernel ends the connection once data or probes have been unacknowledged for so long.
void limit_silence(Socket& socket, int limit_ms);
// The socket counts as readable only once it holds so many bytes, or has ended. A read still takes fewer.
void wake_for_bytes(Socket& socket, size_t bytes);
// Probes the path often while a reply is awaited, and seldom otherwise: one machine may hold a million
// idle connections.
void probe_path(Socket& socket, int64_t gap_ms);
constexpr int64_t kIdleProbeGapMs = 300'000;

struct PathState {
  int64_t silent_ms = 0;  // since the peer's kernel last sent anything
  int64_t round_trip_ms = 0;
  unsigned resends = 0;     // of one segment, so far in vain
  unsigned keepalives = 0;  // unanswered
  int64_t idle_ms = 0;      // since this end sent data, if all of that has arrived
};
PathState path_state(Socket& socket);

}  // namespace prefixsort
