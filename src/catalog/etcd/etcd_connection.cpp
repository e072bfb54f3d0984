#include "catalog/etcd/etcd_connection.h"

#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "base/capped_memory.h"
#include "base/error.h"
#include "catalog/config/host_port.h"
#include "catalog/config/reloading.h"

namespace prefixsort {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

namespace {

// A request may still sit in socket buffers when its last byte is written, so a large one waits longer.
constexpr size_t kSlowestBytesPerMs = 200;
constexpr size_t kMostFieldsBytes = 64 << 10;

std::shared_ptr<asio::ssl::context> load_context(const Path& authority, const Path& certificate,
                                                 const Path& key) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  try {
    // Given the choice etcd takes P-384, which costs another round trip and several milliseconds.
    SSL_CTX_set1_groups_list(context->native_handle(), "P-256");
    // The authority signs only this cluster's certificate, so host names need no check.
    context->set_verify_mode(asio::ssl::verify_peer);
    context->load_verify_file(authority);
    context->use_certificate_chain_file(certificate);
    context->use_private_key_file(key, asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    fail(Fault::kFailed, "cannot load the certificates in {} ({}): copy the cluster's secrets there",
         key.parent_path().string(), error.what());
  }
  return context;
}

}  // namespace

struct EtcdCredentials::State {
  explicit State(const std::vector<Path>& files)
      : context(files, [files] { return load_context(files[0], files[1], files[2]); }) {}

  Reloading<asio::ssl::context> context;
};

EtcdCredentials::EtcdCredentials(const ClusterFile& cluster)
    : state_(std::make_unique<State>(
          std::vector{cluster.authority_file(), cluster.certificate_file(), cluster.key_file()})) {}

EtcdCredentials::~EtcdCredentials() = default;

struct EtcdConnection::State {
  State(asio::ssl::context& context, std::string member) : address(std::move(member)), stream(io, context) {}

  // Runs one asynchronous step to its end.
  template <typename Start>
  void await(int64_t timeout_ms, Start start) {
    beast::error_code outcome;
    stream.next_layer().expires_after(std::chrono::milliseconds(timeout_ms));
    start([&outcome](beast::error_code error, auto&&...) { outcome = error; });
    io.restart();
    io.run();
    check(outcome);
  }

  void check(beast::error_code error) const {
    if (error) fail(Fault::kUnreachable, "etcd at {}: {}", address, error.message());
  }

  void connect(int64_t timeout_ms) {
    const HostPort place = HostPort::parse(address);
    beast::error_code error;
    const auto found = asio::ip::tcp::resolver(io).resolve(place.host, std::to_string(place.port),
                                                           asio::ip::tcp::resolver::numeric_service, error);
    check(error);
    await(timeout_ms, [&](auto done) { stream.next_layer().async_connect(found, done); });
    check(stream.next_layer().socket().set_option(asio::ip::tcp::no_delay(true), error));
    await(timeout_ms, [&](auto done) { stream.async_handshake(asio::ssl::stream_base::client, done); });
    connected = true;
  }

  std::string address;
  asio::io_context io{1};
  beast::ssl_stream<beast::tcp_stream> stream;
  beast::flat_buffer buffer;
  bool connected = false;
  WireBytes reported;
};

EtcdConnection::EtcdConnection(const EtcdCredentials& credentials, const std::string& address)
    : state_(std::make_unique<State>(*credentials.state_->context.get(), address)) {}

EtcdConnection::~EtcdConnection() = default;

EtcdConnection::Response EtcdConnection::ask(const std::string& target, std::string body, int64_t timeout_ms,
                                             uint32_t most_bytes) {
  State& state = *state_;
  if (!state.connected) state.connect(timeout_ms);
  timeout_ms += static_cast<int64_t>(body.size() / kSlowestBytesPerMs);
  const http::verb verb = body.empty() ? http::verb::get : http::verb::post;
  http::request<http::string_body> request(verb, target, 11, std::move(body));
  request.set(http::field::host, "etcd");
  // A member that is cut off then refuses at once, rather than hold the request.
  request.set("Grpc-Metadata-hasleader", "true");
  request.prepare_payload();
  state.await(timeout_ms, [&](auto done) { http::async_write(state.stream, request, done); });
  CappedMemory fields(kMostFieldsBytes, [&] { state.check(http::error::header_limit); });
  http::response_parser<http::string_body, std::pmr::polymorphic_allocator<char>> parser(
      std::piecewise_construct, std::tuple(), std::tuple(&fields));
  parser.body_limit(most_bytes);
  state.buffer.reserve(size_t{16} << 10);
  while (!parser.is_done())
    state.await(timeout_ms,
                [&](auto done) { http::async_read_some(state.stream, state.buffer, parser, done); });
  return {parser.get().result_int(), std::move(parser.get().body())};
}

// In asking for a client's certificate, a server names the authorities that it trusts.
bool EtcdConnection::trusts_no_other_authority() const {
  SSL* session = state_->stream.native_handle();
  const STACK_OF(X509_NAME)* names = SSL_get_client_CA_list(session);
  STACK_OF(X509_OBJECT)* own = X509_STORE_get0_objects(SSL_CTX_get_cert_store(SSL_get_SSL_CTX(session)));
  for (int at = 0; at < sk_X509_NAME_num(names); ++at)
    if (X509_OBJECT_retrieve_by_subject(own, X509_LU_X509, sk_X509_NAME_value(names, at)) == nullptr)
      return false;
  return sk_X509_NAME_num(names) > 0;
}

EtcdConnection::WireBytes EtcdConnection::take_wire_bytes() {
  SSL* session = state_->stream.native_handle();
  const WireBytes total{BIO_number_written(SSL_get_wbio(session)), BIO_number_read(SSL_get_rbio(session))};
  const WireBytes before = std::exchange(state_->reported, total);
  return {total.sent - before.sent, total.received - before.received};
}

}  // namespace prefixsort
