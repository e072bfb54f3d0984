#include "http/http_connection.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "base/capped_memory.h"
#include "base/clock.h"
#include "base/size.h"
#include "http/http_error.h"

namespace prefixsort {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Code = boost::system::error_code;
using Tcp = asio::ip::tcp;

constexpr uint32_t kMaxHeadBytes = 64 << 10;
// Beast takes about 64 bytes more for each field, so this allows 500 even in the longest head.
constexpr size_t kMaxFieldsBytes = kMaxHeadBytes + (32 << 10);
constexpr size_t kBodyPieceBytes = 64 << 10;
constexpr int64_t kHeadLimitMs = 10'000;
constexpr int64_t kStallLimitMs = 60'000;
constexpr int64_t kLookEveryMs = 1'000;
constexpr int64_t kLingerMs = 2'000;
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";

[[noreturn]] void refuse_head() {
  throw HttpError(431,
                  "the request's line and headers are over " + format_size(kMaxHeadBytes) + ", or too many");
}

void check_parsed(const Code& code) {
  if (code == http::error::header_limit || code == http::error::buffer_overflow) refuse_head();
  const bool ended = code == http::error::end_of_stream || code == http::error::partial_message;
  if (code.category() == Code(http::error::bad_method).category() && !ended) {
    throw HttpError(400, "this is not valid HTTP: " + code.message());
  }
  if (code) throw ClientGone(code.message());
}

}  // namespace

struct TlsCertificate : asio::ssl::context {
  using context::context;
};

TlsContext load_tls_context(const ClusterFile& cluster) {
  if (!cluster.tls) return nullptr;
  auto context = std::make_shared<TlsCertificate>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_session_cache_mode(context->native_handle(), SSL_SESS_CACHE_OFF);
  Code code;
  context->use_certificate_chain_file(cluster.certificate_file(), code);
  if (!code) context->use_private_key_file(cluster.key_file(), asio::ssl::context::pem, code);
  if (code) {
    fail(Fault::kFailed, "cannot serve HTTPS with {} and {}: {}", cluster.certificate_file().string(),
         cluster.key_file().string(), code.message());
  }
  return context;
}

struct HttpConnection::State {
  // A number that changes whenever bytes move.
  using Progress = std::function<size_t()>;

  // Runs one operation, which `start` begins with the handler that it is given. Any progress renews the
  // limit.
  template <typename Start>
  Code wait(int64_t limit_ms, Start start, const Progress& progress = nullptr) {
    Code result;
    start([&result](Code code, auto... /*bytes*/) { result = code; });
    io.restart();
    std::optional<size_t> seen;
    for (int64_t end_ms = steady_ms() + limit_ms; steady_ms() < end_ms;) {
      io.run_for(std::chrono::milliseconds(kLookEveryMs));
      if (io.stopped()) return result;
      if (!progress || (is_allowed && !is_allowed())) continue;
      if (const size_t now = progress(); std::exchange(seen, now) != now) end_ms = steady_ms() + limit_ms;
    }
    // An operation of several steps may have begun the next one by the time that it is cancelled.
    for (Code ignored; !io.stopped(); io.poll()) socket.cancel(ignored);
    throw ClientGone("timed out");
  }

  // As `wait`, and `start` also gets the stream, plain or TLS.
  template <typename Start>
  Code wait_on_stream(int64_t limit_ms, Start start, const Progress& progress = nullptr) {
    return wait(limit_ms, [&](auto done) { tls ? start(*tls, done) : start(socket, done); }, progress);
  }

  // The kernel takes more only when a third of its buffer is free, which may be over a megabyte.
  size_t unsent_bytes() {
    int bytes = 0;
    ::ioctl(socket.native_handle(), SIOCOUTQ, &bytes);
    return static_cast<size_t>(bytes);
  }

  // The body moves only once a record, of up to 16 KiB, is whole.
  size_t tls_bytes_read() { return BIO_number_read(SSL_get_rbio(tls->native_handle())); }

  template <typename Buffers>
  void write(const Buffers& buffers) {
    writing = true;
    const Code code = wait_on_stream(
        kStallLimitMs, [&](auto& stream, auto done) { asio::async_write(stream, buffers, done); },
        [this] { return unsent_bytes(); });
    if (code) throw ClientGone(code.message());
    writing = false;
  }

  void check_allowed() const {
    if (is_allowed && !is_allowed()) throw ClientGone("its token has ended");
  }

  bool may_keep_alive() const { return !ending && parser && parser->is_done() && parser->keep_alive(); }
  bool omits_body() const { return request.method == "HEAD"; }

  // Without a size, the body is chunked.
  std::string format_head(const ResponseHead& head, std::optional<size_t> body_bytes) {
    responded = true;
    http::response<http::empty_body> response(http::int_to_status(head.status), 11);
    response.set(http::field::date, fmt::format("{:%a, %d %b %Y %T} GMT", fmt::gmtime(std::time(nullptr))));
    response.set(http::field::cache_control, "no-store");
    response.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : head.fields) response.set(name, value);
    response.keep_alive(may_keep_alive());
    if (head.status != 304) {
      response.set(http::field::content_type, head.content_type);
      body_bytes ? response.content_length(*body_bytes) : response.chunked(true);
    }
    std::ostringstream text;
    text << response.base();
    return text.str();
  }

  asio::io_context io{1};
  Tcp::socket socket{io};
  std::optional<asio::ssl::stream<Tcp::socket&>> tls;
  boost::beast::flat_buffer input{kMaxHeadBytes + kBodyPieceBytes};
  CappedMemory fields_memory{kMaxFieldsBytes, refuse_head};
  std::optional<http::request_parser<http::buffer_body, std::pmr::polymorphic_allocator<char>>> parser;
  RequestHead request;
  std::function<bool()> is_allowed;
  bool ending = false;
  bool responded = false;
  bool probed = false;
  bool streaming = false;
  bool writing = false;  // stays set if that fails
};

HttpConnection::HttpConnection(const File& socket, const TlsContext& tls)
    : state_(std::make_unique<State>()) {
  State& state = *state_;
  // The family only matters for addresses, which are never asked for.
  state.socket.assign(Tcp::v4(), ::fcntl(socket.descriptor(), F_DUPFD_CLOEXEC, 0));
  state.socket.set_option(Tcp::no_delay(true));
  if (!tls) return;
  state.tls.emplace(state.socket, *tls);
  const Code code = state.wait(
      kHeadLimitMs, [&](auto done) { state.tls->async_handshake(asio::ssl::stream_base::server, done); });
  if (code) throw ClientGone(code.message());
}

HttpConnection::~HttpConnection() = default;

const RequestHead& HttpConnection::read_head() {
  State& state = *state_;
  state.responded = false;
  state.request = {};
  state.is_allowed = nullptr;
  state.ending = true;  // unless it is clear where the next request starts
  auto& parser =
      state.parser.emplace(std::piecewise_construct, std::tuple(), std::tuple(&state.fields_memory));
  parser.header_limit(kMaxHeadBytes);
  parser.body_limit(UINT64_MAX);
  size_t head_bytes = 0;
  check_parsed(state.wait_on_stream(kHeadLimitMs, [&](auto& stream, auto done) {
    http::async_read_header(stream, state.input, parser, [&head_bytes, done](Code code, size_t bytes) {
      head_bytes = bytes;
      done(code);
    });
  }));
  if (head_bytes > kMaxHeadBytes) refuse_head();
  const auto& request = parser.get();
  state.request = {std::string(request.method_string()), std::string(request.target()), request.version()};
  for (const auto& field : request) state.request.add_field(field.name_string(), field.value());
  state.request.check_framing();
  state.ending = false;
  return state.request;
}

const RequestHead& HttpConnection::request() const { return state_->request; }

void HttpConnection::go_on_while(std::function<bool()> is_allowed) {
  state_->is_allowed = std::move(is_allowed);
}

void HttpConnection::read_body(uint64_t max_bytes, const std::function<void(std::string_view)>& take) {
  State& state = *state_;
  auto& parser = *state.parser;
  const auto check_size = [&](uint64_t bytes) {
    if (bytes > max_bytes) throw HttpError(413, "the request's body is over " + format_size(max_bytes));
  };
  BodyCheck body(state.request);
  check_size(parser.content_length().value_or(0));
  if (state.request.field("expect") && state.request.version >= 11) {
    state.write(asio::buffer(kContinue));
  }
  state.input.reserve(kBodyPieceBytes);  // Beast reads no more at a time than there is room for
  std::string piece(kBodyPieceBytes, '\0');
  for (uint64_t bytes = 0; !parser.is_done();) {
    parser.get().body().data = piece.data();
    parser.get().body().size = piece.size();
    const Code code = state.wait_on_stream(
        kStallLimitMs, [&](auto& stream, auto done) { http::async_read(stream, state.input, parser, done); },
        [&] { return state.tls ? state.tls_bytes_read() : parser.get().body().size; });
    if (code != http::error::need_buffer) check_parsed(code);
    state.check_allowed();
    const size_t size = piece.size() - parser.get().body().size;
    check_size(bytes += size);
    body.add({piece.data(), size});
    take({piece.data(), size});
  }
  body.finish();
}

std::optional<uint64_t> HttpConnection::stated_body_bytes() const {
  const auto bytes = state_->parser->content_length();
  return bytes ? std::optional(*bytes) : std::nullopt;
}

void HttpConnection::respond(const ResponseHead& head, std::string_view body) {
  const std::string text = state_->format_head(head, body.size());
  if (state_->omits_body()) body = {};
  state_->write(std::array{asio::buffer(text), asio::buffer(body)});
}

void HttpConnection::respond(const ResponseHead& head, const AnswerSpool& body) {
  state_->streaming = true;
  state_->write(asio::buffer(state_->format_head(head, body.bytes())));
  if (!state_->omits_body())
    body.read([&](std::string_view piece) {
      state_->check_allowed();
      state_->write(asio::buffer(piece));
    });
  state_->streaming = false;
}

void HttpConnection::start_stream(const ResponseHead& head) {
  if (state_->request.version < 11) {
    throw HttpError(505, "a long answer needs HTTP/1.1: in 1.0 a broken stream looks like a whole one");
  }
  state_->streaming = true;
  state_->write(asio::buffer(state_->format_head(head, std::nullopt)));
}

void HttpConnection::write_chunk(std::string_view bytes) {
  state_->check_allowed();
  if (!bytes.empty() && !state_->omits_body()) state_->write(http::make_chunk(asio::buffer(bytes)));
}

void HttpConnection::end_stream() {
  if (!state_->omits_body()) state_->write(http::make_chunk_last());
  state_->streaming = false;
}

void HttpConnection::end_after_response() { state_->ending = true; }

bool HttpConnection::has_client_left() {
  State& state = *state_;
  pollfd closed{state.socket.native_handle(), POLLRDHUP, 0};
  if (::poll(&closed, 1, 0) <= 0) return false;
  if (closed.revents != POLLRDHUP || state.responded || state.request.version < 11) return true;
  // It may only have stopped sending. If it has gone, this draws a reset.
  if (!std::exchange(state.probed, true)) state.write(asio::buffer(kContinue));
  return false;
}

bool HttpConnection::has_responded() const { return state_->responded; }

bool HttpConnection::is_reusable() const { return state_->may_keep_alive() && !state_->streaming; }

// Closing on unread input would reset the connection, and could take the response with it.
void HttpConnection::close() {
  State& state = *state_;
  // TLS tells a whole response from a cut one by this alert, so a broken stream gets none.
  if (state.tls && !state.streaming && !state.writing) {
    SSL_set_shutdown(state.tls->native_handle(), SSL_RECEIVED_SHUTDOWN);  // the client's is not awaited
    state.wait(kLingerMs, [&](auto done) { state.tls->async_shutdown(done); });
  }
  Code code;
  state.socket.shutdown(Tcp::socket::shutdown_send, code);
  std::string ignored(kBodyPieceBytes, '\0');
  for (const int64_t end_ms = steady_ms() + kLingerMs; !code && steady_ms() < end_ms;) {
    code =
        state.wait(kLingerMs, [&](auto done) { state.socket.async_read_some(asio::buffer(ignored), done); });
  }
}

}  // namespace prefixsort
