#include "http/http_server.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <list>
#include <thread>

#include "base/clock.h"
#include "base/log.h"
#include "catalog/config/reloading.h"
#include "http/http_error.h"
#include "http/routes.h"
#include "net/socket.h"

namespace prefixsort {
namespace {

// The kernel holds a connection back until it sends something, or for this long.
constexpr int kDeferSeconds = 10;
constexpr int kTidyEveryMs = 1'000;
// A new connection has this long to show its token before it can lose its place.
constexpr int64_t kGraceMs = 250;
constexpr int64_t kNeverIdle = INT64_MAX;

// One connection and its thread.
class Session {
 public:
  Session(File socket, const TlsContext& tls, Gateway& gateway, const std::vector<Route>& routes,
          const std::atomic<bool>& crowded)
      : socket_(std::move(socket)),
        routes_(routes),
        crowded_(crowded),
        thread_([this, tls, &gateway] { run(tls, gateway); }) {}
  ~Session() { hang_up(); }

  bool has_ended() const { return ended_; }
  int64_t idle_since_ms() const { return idle_since_ms_; }
  void hang_up() const { ::shutdown(socket_.descriptor(), SHUT_RDWR); }
  // The first call lets the session close in good order.
  void evict() { ::shutdown(socket_.descriptor(), std::exchange(evicted_, true) ? SHUT_RDWR : SHUT_RD); }

 private:
  void serve(Gateway& gateway, HttpConnection& connection) {
    const auto on_authorized = [&] {
      idle_since_ms_ = kNeverIdle;
      if (crowded_) connection.end_after_response();
    };
    do {
      serve_request(gateway, routes_, connection, on_authorized);
      if (idle_since_ms_ == kNeverIdle) idle_since_ms_ = steady_ms();
    } while (connection.is_reusable());
  }

  void run(const TlsContext& tls, Gateway& gateway) {
    try {
      HttpConnection connection(socket_, tls);
      try {
        serve(gateway, connection);
      } catch (const ClientGone&) {
        idle_since_ms_ = 0;
      }
      connection.close();
    } catch (const ClientGone&) {
      // Nobody is left to tell.
    } catch (const std::exception& error) {
      log("http_failed", "{}", error.what());
    }
    hang_up();
    ended_ = true;
  }

  File socket_;
  const std::vector<Route>& routes_;
  const std::atomic<bool>& crowded_;
  bool evicted_ = false;
  std::atomic<int64_t> idle_since_ms_ = steady_ms();  // with no authorized request in progress
  std::atomic<bool> ended_ = false;
  std::jthread thread_;
};

}  // namespace

class HttpServer::Listener {
 public:
  Listener(const ClusterFile& cluster, const HostNode& host, std::vector<Route> routes)
      : gateway_(cluster, host),
        routes_(std::move(routes)),
        tls_({cluster.certificate_file(), cluster.key_file()},
             [cluster] { return load_tls_context(cluster); }) {
    listen_on(socket_, cluster.nodes.at(host.self).http_address);
    ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &kDeferSeconds,
                 sizeof kDeferSeconds);
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  ~Listener() {
    thread_.request_stop();
    ::shutdown(socket_.native_handle(), SHUT_RDWR);
  }

 private:
  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "http");
    while (!stop.stop_requested()) {
      const bool is_quiet = gateway_.tidy() && sessions_.empty();
      pollfd waiting{socket_.native_handle(), POLLIN, 0};
      const bool has_caller = ::poll(&waiting, 1, is_quiet ? -1 : kTidyEveryMs) > 0;
      sessions_.remove_if([](const Session& session) { return session.has_ended(); });
      crowded_ = sessions_.size() > gateway_.max_connections() * 7 / 8;
      if (!has_caller || stop.stop_requested()) continue;
      sessions_.size() < gateway_.max_connections() ? accept() : make_room();
    }
  }

  void accept() {
    try {
      if (std::optional<Socket> socket = accept_from(socket_)) {
        sessions_.emplace_back(File(socket->release(), "a connection"), tls_.get(), gateway_, routes_,
                               crowded_);
      }
    } catch (const std::exception& error) {
      log("http_accept_failed", "{}", error.what());
      std::this_thread::sleep_for(std::chrono::milliseconds(kTidyEveryMs));
    }
  }

  // Silent or unauthorized connections give way. Behind busy ones, callers wait in the kernel's queue.
  void make_room() {
    Session& idlest = *std::ranges::min_element(sessions_, {}, &Session::idle_since_ms);
    if (idlest.idle_since_ms() < steady_ms() - kGraceMs) idlest.evict();
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  }

  Gateway gateway_;
  const std::vector<Route> routes_;
  Reloading<SSL_CTX> tls_;
  boost::asio::io_context io_{1};
  Socket socket_{io_};
  // While it is set, connections are not kept alive, so that callers in the queue get their turn.
  std::atomic<bool> crowded_ = false;
  std::list<Session> sessions_;
  std::jthread thread_;
};

HttpServer::HttpServer(const ClusterFile& cluster, const HostNode& host, std::vector<Route> more_routes) {
  if (!cluster.nodes.at(host.self).http_address.empty())
    listener_ = std::make_unique<Listener>(cluster, host, routes_with(std::move(more_routes)));
}

HttpServer::~HttpServer() = default;

}  // namespace prefixsort
