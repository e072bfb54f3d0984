#include "http/http_server.h"

#include <poll.h>

#include <list>
#include <thread>

#include "base/clock.h"
#include "base/log.h"
#include "http/http_error.h"
#include "http/routes.h"
#include "net/socket.h"

namespace prefixsort {
namespace {

constexpr size_t kMaxConnections = 64;
constexpr int kTidyEveryMs = 1'000;
// A new connection has this long to show its token before it can lose its place.
constexpr int64_t kGraceMs = 250;
constexpr int64_t kNeverIdle = INT64_MAX;

// One connection and its thread.
class Session {
 public:
  Session(File socket, const TlsContext& tls, Gateway& gateway)
      : socket_(std::move(socket)), thread_([this, &tls, &gateway] { run(tls, gateway); }) {}
  ~Session() { hang_up(); }

  bool has_ended() const { return ended_; }
  int64_t idle_since_ms() const { return idle_since_ms_; }
  void hang_up() const { ::shutdown(socket_.descriptor(), SHUT_RDWR); }

 private:
  void run(const TlsContext& tls, Gateway& gateway) {
    try {
      HttpConnection connection(socket_, tls);
      do {
        serve_request(gateway, connection, [this] { idle_since_ms_ = kNeverIdle; });
        if (idle_since_ms_ == kNeverIdle) idle_since_ms_ = steady_ms();
      } while (connection.is_reusable());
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
  std::atomic<int64_t> idle_since_ms_ = steady_ms();  // with no authorized request in progress
  std::atomic<bool> ended_ = false;
  std::jthread thread_;
};

}  // namespace

class HttpServer::Listener {
 public:
  Listener(const ClusterFile& cluster, NodeId self)
      : gateway_(cluster, self), tls_(load_tls_context(cluster)) {
    listen_on(socket_, cluster.nodes.at(self).http_address);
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
      const bool is_quiet = sessions_.empty() && gateway_.drop_idle_client();
      pollfd waiting{socket_.native_handle(), POLLIN, 0};
      const bool has_caller = ::poll(&waiting, 1, is_quiet ? -1 : kTidyEveryMs) > 0;
      sessions_.remove_if([](const Session& session) { return session.has_ended(); });
      if (!has_caller || stop.stop_requested()) continue;
      sessions_.size() < kMaxConnections ? accept() : make_room();
    }
  }

  void accept() {
    try {
      if (std::optional<Socket> socket = accept_from(socket_)) {
        sessions_.emplace_back(File(socket->release(), "a connection"), tls_, gateway_);
      }
    } catch (const std::exception& error) {
      log("http_accept_failed", "{}", error.what());
      std::this_thread::sleep_for(std::chrono::milliseconds(kTidyEveryMs));
    }
  }

  // Silent or unauthorized connections give way. Behind busy ones, callers wait in the kernel's queue.
  void make_room() {
    const Session& idlest = *std::ranges::min_element(sessions_, {}, &Session::idle_since_ms);
    if (idlest.idle_since_ms() < steady_ms() - kGraceMs) idlest.hang_up();
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }

  Gateway gateway_;
  TlsContext tls_;
  boost::asio::io_context io_{1};
  Socket socket_{io_};
  std::list<Session> sessions_;
  std::jthread thread_;
};

HttpServer::HttpServer(const ClusterFile& cluster, NodeId self) {
  if (!cluster.nodes.at(self).http_address.empty()) listener_ = std::make_unique<Listener>(cluster, self);
}

HttpServer::~HttpServer() = default;

}  // namespace prefixsort
