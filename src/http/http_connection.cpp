#include "http/http_connection.h"

#include <fmt/chrono.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/read_size.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/capped_memory.h"
#include "base/clock.h"
#include "base/size.h"
#include "http/http_error.h"

namespace prefixsort {
namespace {

namespace http = boost::beast::http;
using Code = boost::system::error_code;

constexpr uint32_t kMaxHeadBytes = 64 << 10;
// Beast takes about 64 bytes more for each field, so this allows 500 even in the longest head.
constexpr size_t kMaxFieldsBytes = kMaxHeadBytes + (32 << 10);
constexpr size_t kBodyPieceBytes = 64 << 10;
constexpr int64_t kHeadLimitMs = 10'000;
constexpr int64_t kStallLimitMs = 60'000;
constexpr std::string_view kResponseStart = "HTTP/1.1 ";
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";

[[noreturn]] void refuse_head() {
  throw HttpError(431,
                  "the request's line and headers are over " + format_size(kMaxHeadBytes) + ", or too many");
}

// Or when it was connected, if it has sent nothing.
int64_t last_received_ms(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return steady_ms() - info.tcpi_last_data_recv;
}

const std::string& date_now() {
  thread_local std::time_t second = 0;
  thread_local std::string date;
  if (const std::time_t now = std::time(nullptr); std::exchange(second, now) != now)
    date = fmt::format("{:%a, %d %b %Y %T} GMT", fmt::gmtime(now));
  return date;
}

}  // namespace

struct HttpConnection::State {
  // Gives the parser input until it has taken some, or has no room for more of the body. Returns how much.
  size_t parse_more() {
    for (size_t bytes = 0;; input.commit(socket.read(room()))) {
      if (input.size() == 0) continue;
      Code code;
      const size_t taken_bytes = parser->put(input.data(), code);
      input.consume(taken_bytes);
      bytes += taken_bytes;
      if (!code || code == http::error::need_buffer) return bytes;
      if (code == http::error::header_limit) refuse_head();
      if (code != http::error::need_more) throw HttpError(400, "this is not valid HTTP: " + code.message());
    }
  }

  std::span<char> room() {
    const size_t bytes = boost::beast::read_size(input, kBodyPieceBytes);
    if (bytes == 0) refuse_head();
    return {static_cast<char*>(input.prepare(bytes).data()), bytes};
  }

  void write(std::string_view head, std::string_view body = {}, std::string_view tail = {}) {
    quiet_since_ms = steady_ms();
    end_ms ? socket.set_limit(*end_ms - steady_ms()) : socket.set_limit(kStallLimitMs, &is_allowed);
    socket.write(head, body, tail);
  }

  void check_allowed() const {
    if (is_allowed && !is_allowed()) throw ClientGone("its token has ended");
  }

  bool may_keep_alive() const { return !ending && parser && parser->is_done() && parser->keep_alive(); }
  bool omits_body() const { return request.method == "HEAD"; }

  // Without a size, the body is chunked.
  std::string format_head(const ResponseHead& head, std::optional<size_t> body_bytes) {
    if (check) check();
    responded = true;
    std::string text;
    text.reserve(320);
    const auto add = [&](std::string_view name, std::string_view value) {
      text.append(name).append(": ").append(value).append("\r\n");
    };
    const std::string_view reason = http::obsolete_reason(http::int_to_status(head.status));
    text.append("HTTP/1.1 ").append(std::to_string(head.status)).append(" ").append(reason).append("\r\n");
    add("Date", date_now());
    text += "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n";
    for (const auto& [name, value] : head.fields) add(name, value);
    if (!may_keep_alive()) add("Connection", "close");
    if (head.status != 304) {
      add("Content-Type", head.content_type);
      body_bytes ? add("Content-Length", std::to_string(*body_bytes)) : add("Transfer-Encoding", "chunked");
    }
    text += "\r\n";
    return text.erase(0, std::exchange(early_bytes, 0));
  }

  // Draws a reset from a client that has gone, by one of the bytes that every answer starts with. An unasked
  // `100 Continue` would break Node's fetch and nginx.
  void probe() {
    if (early_bytes == kResponseStart.size())
      throw HttpError(503, "the request has been put off too often; send it again");
    write(kResponseStart.substr(early_bytes++, 1));
  }

  bool has_stopped_sending() const {
    pollfd closed{descriptor, POLLRDHUP, 0};
    return ::poll(&closed, 1, 0) > 0;
  }

  bool is_reset_within(int patience_ms) const {
    pollfd reset{descriptor, 0, 0};
    return ::poll(&reset, 1, patience_ms) > 0;
  }

  int descriptor;
  int64_t quiet_since_ms;  // the next request arrives no earlier
  ClientSocket socket;
  boost::beast::flat_buffer input{kMaxHeadBytes + kBodyPieceBytes};
  CappedMemory fields_memory{kMaxFieldsBytes, refuse_head};
  std::optional<http::request_parser<http::buffer_body, std::pmr::polymorphic_allocator<char>>> parser;
  RequestHead request;
  int64_t began_ms = 0;
  std::function<bool()> is_allowed;
  std::function<void()> check;
  std::optional<int64_t> end_ms;
  bool ending = false;
  bool responded = false;
  bool probed = false;
  size_t early_bytes = 0;  // of the response, which were sent as probes
  bool streaming = false;
};

HttpConnection::HttpConnection(const File& socket, const TlsContext& tls)
    : state_(new State{socket.descriptor(),
                       last_received_ms(socket.descriptor()),
                       {socket.descriptor(), tls, kHeadLimitMs}}) {}

HttpConnection::~HttpConnection() = default;

const RequestHead& HttpConnection::read_head() {
  State& state = *state_;
  state.began_ms = state.quiet_since_ms;
  state.responded = false;
  state.probed = false;
  state.request = {};
  state.is_allowed = nullptr;
  state.check = nullptr;
  state.end_ms.reset();
  state.ending = true;  // unless it is clear where the next request starts
  auto& parser =
      state.parser.emplace(std::piecewise_construct, std::tuple(), std::tuple(&state.fields_memory));
  parser.header_limit(kMaxHeadBytes);
  parser.body_limit(UINT64_MAX);
  size_t head_bytes = 0;
  state.socket.set_limit(kHeadLimitMs);
  while (!parser.is_header_done()) head_bytes += state.parse_more();
  if (head_bytes > kMaxHeadBytes) refuse_head();
  const auto& request = parser.get();
  state.request = {std::string(request.method_string()), std::string(request.target()), request.version()};
  for (const auto& field : request) state.request.add_field(field.name_string(), field.value());
  state.request.check_framing();
  state.ending = false;
  return state.request;
}

const RequestHead& HttpConnection::request() const { return state_->request; }

int64_t HttpConnection::began_ms() const { return state_->began_ms; }

void HttpConnection::go_on_while(std::function<bool()> is_allowed) {
  state_->is_allowed = std::move(is_allowed);
}

void HttpConnection::before_response(std::function<void()> check) { state_->check = std::move(check); }

void HttpConnection::respond_within(int64_t limit_ms) { state_->end_ms = steady_ms() + limit_ms; }

void HttpConnection::read_body(uint64_t max_bytes, const std::function<void(std::string_view)>& take) {
  State& state = *state_;
  auto& parser = *state.parser;
  const auto check_size = [&](uint64_t bytes) {
    if (bytes > max_bytes) throw HttpError(413, "the request's body is over " + format_size(max_bytes));
  };
  BodyCheck body(state.request);
  check_size(parser.content_length().value_or(0));
  if (state.request.field("expect") && state.request.version >= 11) {
    state.write(kContinue.substr(std::exchange(state.early_bytes, 0)));
  }
  state.input.reserve(kBodyPieceBytes);  // Beast reads no more at a time than there is room for
  std::string piece(kBodyPieceBytes, '\0');
  for (uint64_t bytes = 0; !parser.is_done();) {
    parser.get().body().data = piece.data();
    parser.get().body().size = piece.size();
    state.socket.set_limit(kStallLimitMs, &state.is_allowed);
    while (!parser.is_done() && parser.get().body().size > 0) state.parse_more();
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
  state_->write(text, body);
}

void HttpConnection::respond(const ResponseHead& head, const AnswerSpool& body) {
  const std::string text = state_->format_head(head, body.bytes());
  state_->streaming = true;
  state_->write(text);
  if (!state_->omits_body())
    body.read([&](std::string_view piece) {
      state_->check_allowed();
      state_->write({}, piece);
    });
  state_->streaming = false;
}

void HttpConnection::start_stream(const ResponseHead& head) {
  if (state_->request.version < 11) {
    throw HttpError(505, "a long answer needs HTTP/1.1: in 1.0 a broken stream looks like a whole one");
  }
  const std::string text = state_->format_head(head, std::nullopt);
  state_->streaming = true;
  state_->write(text);
}

void HttpConnection::write_chunk(std::string_view bytes) {
  state_->check_allowed();
  if (!bytes.empty() && !state_->omits_body())
    state_->write(fmt::format("{:x}\r\n", bytes.size()), bytes, "\r\n");
}

void HttpConnection::end_stream() {
  if (!state_->omits_body()) state_->write("0\r\n\r\n");
  state_->streaming = false;
}

void HttpConnection::end_after_response() { state_->ending = true; }

bool HttpConnection::has_client_left() {
  State& state = *state_;
  if (!state.has_stopped_sending()) return false;
  if (state.responded || state.is_reset_within(0)) return true;
  // A change may take effect anyway, so it gets the benefit of the doubt, and its answer in one piece.
  if (state.request.version < 11) return state.request.is_read();
  if (!std::exchange(state.probed, true)) state.probe();
  return state.is_reset_within(0);
}

bool HttpConnection::is_client_there() {
  constexpr int64_t kFreshMs = 1'000;
  constexpr int kRoundTripMs = 500;
  constexpr int64_t kMostSilenceMs = 3'000;
  constexpr int kLookEveryMs = 5;
  State& state = *state_;
  const bool has_stopped = state.has_stopped_sending();
  if (!has_stopped && steady_ms() - last_received_ms(state.descriptor) < kFreshMs) return true;
  state.probe();
  // A relay may acknowledge the probe before it learns of the reset.
  if (has_stopped && state.is_reset_within(kRoundTripMs)) return false;
  for (const int64_t end_ms = steady_ms() + kMostSilenceMs;;) {
    const bool is_late = steady_ms() > end_ms;
    int unacknowledged_bytes = 0;
    ::ioctl(state.descriptor, SIOCOUTQ, &unacknowledged_bytes);
    if (state.is_reset_within(unacknowledged_bytes == 0 ? 0 : kLookEveryMs)) return false;
    if (unacknowledged_bytes == 0 || is_late) return unacknowledged_bytes == 0;
  }
}

bool HttpConnection::has_responded() const { return state_->responded; }

bool HttpConnection::is_reusable() const { return state_->may_keep_alive() && !state_->streaming; }

void HttpConnection::close() { state_->socket.close(!state_->streaming); }

}  // namespace prefixsort
