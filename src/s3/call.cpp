#include "s3/call.h"

#include <poll.h>

#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <mutex>
#include <optional>

#include "base/capped_memory.h"
#include "base/clock.h"
#include "base/error.h"

namespace prefixsort {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

constexpr auto kConnectTimeout = std::chrono::seconds(10);
constexpr auto kSilenceTimeout = std::chrono::seconds(30);
constexpr int64_t kMostIdleMs = 10'000;  // servers close idle connections after about 20 s
constexpr size_t kMostIdleConnections = 16;
constexpr size_t kBufferBytes = 64 << 10;
constexpr size_t kMostWholeBodyBytes = 16 << 20;

asio::ssl::context& tls_context() {
  static asio::ssl::context context = [] {
    asio::ssl::context made(asio::ssl::context::tls_client);
    made.set_verify_mode(asio::ssl::verify_peer);
    const std::string& bundle = S3Settings::from_environment().ca_bundle;
    beast::error_code error;
    if (bundle.empty() ? made.set_default_verify_paths(error) : made.load_verify_file(bundle, error))
      fail(Fault::kBadInput, "cannot load the certificates of AWS_CA_BUNDLE {}: {}", bundle, error.message());
    return made;
  }();
  return context;
}

class Connection {
 public:
  explicit Connection(const S3Endpoint& endpoint) : authority_(endpoint.authority) {
    beast::error_code error;
    const auto found = asio::ip::tcp::resolver(io_).resolve(endpoint.host, endpoint.port, error);
    check(error);
    await([&](auto&, auto done) { tcp_.async_connect(found, done); }, kConnectTimeout);
    check(tcp_.socket().set_option(asio::ip::tcp::no_delay(true), error));
    buffer.reserve(kBufferBytes);
    if (endpoint.tls) start_tls(endpoint.host);
  }

  // Runs one asynchronous step on the stream to its end.
  template <typename Start>
  void await(Start start, std::chrono::seconds timeout = kSilenceTimeout) {
    beast::error_code outcome;
    const auto done = [&outcome](beast::error_code error, auto&&...) { outcome = error; };
    tcp_.expires_after(timeout);
    tls_ ? start(*tls_, done) : start(tcp_, done);
    io_.restart();
    io_.run();
    if (outcome != http::error::need_buffer) check(outcome);
  }

  void write(std::string_view bytes) {
    await([&](auto& stream, auto done) { asio::async_write(stream, asio::buffer(bytes), done); });
  }

  // An idle connection has nothing to read unless the server has closed it.
  bool is_stale() {
    pollfd waiting{tcp_.socket().native_handle(), POLLIN, 0};
    return steady_ms() - used_ms > kMostIdleMs || ::poll(&waiting, 1, 0) != 0;
  }

  const std::string& authority() const { return authority_; }

  beast::flat_buffer buffer;
  int64_t used_ms = 0;

 private:
  void check(beast::error_code error) const {
    if (error) fail(Fault::kUnreachable, "{}: {}", authority_, error.message());
  }

  void start_tls(std::string host) {
    asio::ssl::stream<beast::tcp_stream&>& tls = tls_.emplace(tcp_, tls_context());
    SSL* const session = tls.native_handle();
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) != 1 &&
        (SSL_set1_host(session, host.c_str()) != 1 || SSL_set_tlsext_host_name(session, host.data()) != 1))
      fail(Fault::kBadInput, "{} is not a host name; check the node's AWS_ENDPOINT_URL", host);
    try {
      await([&](auto&, auto done) { tls.async_handshake(asio::ssl::stream_base::client, done); });
    } catch (const Error&) {
      const auto verdict = SSL_get_verify_result(session);
      if (verdict == X509_V_OK) throw;
      fail(Fault::kBadInput,
           "the certificate of {} is not trusted ({}); give the nodes its authority in AWS_CA_BUNDLE",
           authority_, X509_verify_cert_error_string(verdict));
    }
  }

  std::string authority_;
  asio::io_context io_{1};
  beast::tcp_stream tcp_{io_};
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_;
};

class ConnectionPool {
 public:
  std::unique_ptr<Connection> take(const S3Endpoint& endpoint) {
    {
      const std::lock_guard lock(mutex_);
      std::erase_if(idle_, [](const auto& one) { return one->is_stale(); });
      const auto found = std::ranges::find(idle_, endpoint.authority, &Connection::authority);
      if (found != idle_.end()) {
        std::unique_ptr<Connection> connection = std::move(*found);
        idle_.erase(found);
        return connection;
      }
    }
    return std::make_unique<Connection>(endpoint);
  }

  void give_back(std::unique_ptr<Connection> connection) {
    connection->used_ms = steady_ms();
    const std::lock_guard lock(mutex_);
    if (idle_.size() < kMostIdleConnections) idle_.push_back(std::move(connection));
  }

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_;
};

ConnectionPool& pool() {
  static ConnectionPool connections;
  return connections;
}

}  // namespace

struct S3Call::State {
  std::string region;
  std::unique_ptr<Connection> connection;
  CappedMemory fields{
      64 << 10, [this] { fail(Fault::kUnreachable, "{} sends too many headers", connection->authority()); }};
  http::response_parser<http::buffer_body, std::pmr::polymorphic_allocator<char>> parser{
      std::piecewise_construct, std::tuple(), std::tuple(&fields)};
};

S3Call::S3Call(const S3Request& request) : state_(std::make_unique<State>()) {
  // They have endpoints and signatures of their own, and do not list keys in order.
  if (request.url.bucket.ends_with("--x-s3") || request.url.bucket.ends_with("--xa-s3"))
    fail(Fault::kBadInput,
         "s3://{} is a directory bucket (S3 Express One Zone), and those are not supported; use a general "
         "purpose bucket",
         request.url.bucket);
  const S3Settings settings = current_settings(request.url.bucket);
  state_->region = settings.region;
  const S3Endpoint endpoint = settings.endpoint_of(request.url.bucket);
  http::request<http::empty_body> head(http::string_to_verb(request.method), request.target(endpoint), 11);
  for (const auto& [name, value] : request.signed_headers(settings, endpoint, std::time(nullptr)))
    head.set(name, value);
  if (request.method == "PUT" || request.method == "POST") head.content_length(request.body_bytes());
  Connection& connection = *(state_->connection = pool().take(endpoint));
  connection.await([&](auto& stream, auto done) { http::async_write(stream, head, done); });
  request.for_each_body_piece([&](std::string_view piece) {
    if (!piece.empty()) connection.write(piece);
  });
  auto& parser = state_->parser;
  parser.body_limit(UINT64_MAX);
  parser.skip(request.method == "HEAD");
  connection.await(
      [&](auto& stream, auto done) { http::async_read_header(stream, connection.buffer, parser, done); });
}

S3Call::~S3Call() {
  if (state_->parser.is_done() && state_->parser.keep_alive())
    pool().give_back(std::move(state_->connection));
}

const std::string& S3Call::region() const { return state_->region; }

unsigned S3Call::status() const { return state_->parser.get().result_int(); }

std::string S3Call::header(const char* name) const { return std::string(state_->parser.get()[name]); }

size_t S3Call::read(char* out, size_t size) {
  auto& parser = state_->parser;
  Connection& connection = *state_->connection;
  http::buffer_body::value_type& room = parser.get().body();
  room.data = out;
  room.size = size;
  while (room.size == size && !parser.is_done())
    connection.await(
        [&](auto& stream, auto done) { http::async_read_some(stream, connection.buffer, parser, done); });
  return size - room.size;
}

std::string S3Call::read_all() {
  std::string body;
  std::string piece(kBufferBytes, '\0');
  while (const size_t got = read(piece.data(), piece.size())) {
    body.append(piece, 0, got);
    if (body.size() > kMostWholeBodyBytes)
      fail(Fault::kBadInput, "{} does not answer as S3 does; check the node's AWS_ENDPOINT_URL",
           state_->connection->authority());
  }
  return body;
}

}  // namespace prefixsort
