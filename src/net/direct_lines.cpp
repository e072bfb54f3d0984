#include "net/direct_lines.h"

#include <poll.h>

#include "base/clock.h"
#include "base/file.h"
#include "net/handshake.h"
#include "net/socket.h"

namespace prefixsort {
namespace {

constexpr int64_t kSuspectMs = 1'000;
constexpr int64_t kUnusedMs = 10'000;

File dial(const std::string& address) {
  const auto [host, port] = split_address(address);
  boost::asio::io_context io(1);
  boost::system::error_code error;
  const auto found = Resolver(io).resolve(host, std::to_string(port), Resolver::numeric_service, error);
  if (error) throw Error(Fault::kUnreachable, error.message());
  const Endpoint endpoint = choose_endpoint(found);
  Socket socket(io);
  open_socket(socket, endpoint);
  tune_connection(socket);
  if (::connect(socket.native_handle(), endpoint.data(), static_cast<socklen_t>(endpoint.size())) != 0 &&
      errno != EINPROGRESS)
    throw Error(Fault::kUnreachable, describe_errno(errno));
  return {socket.release(), address};
}

// What a call on a socket that does not block has moved.
size_t moved_by(ssize_t result) {
  if (result == 0) throw Error(Fault::kUnreachable, "it closed the connection");
  if (result < 0 && errno != EAGAIN && errno != EINTR)
    throw Error(Fault::kUnreachable, describe_errno(errno));
  return static_cast<size_t>(std::max<ssize_t>(result, 0));
}

}  // namespace

// One connection. A call that was given up may leave it in its handshake, or with a reply still to come, and
// the next call goes on from there. So a slow peer is not dialled again and again.
class DirectLines::Line {
 public:
  Line(const NetworkOptions& options, NodeId peer)
      : socket_(dial(options.address_of(peer))),
        handshake_(std::make_unique<Handshake>(options, peer, Charge())) {
    std::string_view nothing;
    handshake_->advance(nothing, output_);
  }

  void start(const std::string& request) {
    used_ms_ = steady_ms();
    if (!owes()) heard_ms_ = used_ms_;
    ++call_;
    if (!handshake_) seal(request);
    flush();
  }

  // Moves what bytes it can, and returns the reply to the last call once that is whole.
  std::optional<Frame> advance(const std::string& request) {
    std::array<char, kRecordBytes / 2> buffer;  // NOLINT(*-member-init)
    std::string_view input(buffer.data(),
                           moved_by(::recv(socket_.descriptor(), buffer.data(), buffer.size(), 0)));
    if (!input.empty()) heard_ms_ = steady_ms();
    if (handshake_ && !input.empty() && handshake_->advance(input, output_)) {
      records_ = std::exchange(handshake_, nullptr)->make_records();
      if (!request.empty()) seal(request);
    }
    flush();
    std::optional<Frame> reply;
    while (!handshake_ && !input.empty()) {
      std::optional<Frame> frame = parser_.feed(records_.open(input));
      if (frame && frame->call == kPingCall) {
        records_.seal(header_of(*frame, Role::kDialer), {}, output_);
        flush();
        continue;
      }
      unanswered_ -= frame ? 1 : 0;
      if (frame && frame->call == call_) reply = std::move(frame);
    }
    return reply;
  }

  pollfd wanted() const {
    return {socket_.descriptor(), static_cast<short>(POLLIN | (output_.empty() ? 0 : POLLOUT))};
  }
  bool owes() const { return handshake_ || unanswered_ > 0; }
  bool is_inside_frame() const { return parser_.frame() != nullptr; }
  int64_t heard_ms() const { return heard_ms_; }
  int64_t used_ms() const { return used_ms_; }

 private:
  void seal(const std::string& request) {
    records_.seal(header_of({.call = call_, .body = request}, Role::kDialer), request, output_);
    ++unanswered_;
  }
  void flush() {
    if (output_.empty()) return;
    output_.erase(0, moved_by(::send(socket_.descriptor(), output_.data(), output_.size(), MSG_NOSIGNAL)));
    if (output_.capacity() > kRecordBytes / 16) output_.shrink_to_fit();
  }

  File socket_;
  std::unique_ptr<Handshake> handshake_;
  RecordLayer records_{{}, {}};
  FrameParser parser_{Role::kDialer};
  std::string output_;
  uint64_t call_ = 0;
  int64_t unanswered_ = 0;
  int64_t heard_ms_ = steady_ms();
  int64_t used_ms_ = 0;
};

DirectLines::DirectLines(NetworkOptions options) : options_(std::move(options)) {
  invariant(options_.self.node == kNoNode, "only a client's bytes go unmetered");
}

DirectLines::~DirectLines() = default;

bool DirectLines::is_suspect(NodeId peer) {
  const std::lock_guard lock(mutex_);
  return steady_ms() < peers_[peer].suspect_until_ms;
}

int64_t DirectLines::hedge_ms() { return std::clamp<int64_t>(4 * usual_us_ / 1000, 10, 50); }

void DirectLines::note_wait(int64_t us) {
  const int64_t usual_us = usual_us_.load(std::memory_order_relaxed);
  usual_us_.store(usual_us + ((us - usual_us) / 16), std::memory_order_relaxed);
}

std::unique_ptr<DirectLines::Line> DirectLines::take(NodeId peer) {
  const std::lock_guard lock(mutex_);
  auto& idle = peers_[peer].idle;
  if (idle.empty()) return nullptr;
  std::unique_ptr<Line> line = std::move(idle.back());
  idle.pop_back();
  return line;
}

void DirectLines::give_back(NodeId peer, std::unique_ptr<Line> line, bool is_suspect) {
  const std::lock_guard lock(mutex_);
  if (is_suspect) peers_[peer].suspect_until_ms = steady_ms() + kSuspectMs;
  if (line && !line->is_inside_frame()) peers_[peer].idle.push_back(std::move(line));
}

// A long reply that nobody reads would keep its room at the peer.
void DirectLines::tidy() {
  const std::lock_guard lock(mutex_);
  for (auto& [peer, lines] : peers_) {
    const Line* last = lines.idle.empty() ? nullptr : lines.idle.back().get();
    std::erase_if(lines.idle, [&](const std::unique_ptr<Line>& line) {
      try {
        for (int reads = 0; reads < 3 && line->owes(); ++reads) line->advance({});
      } catch (const Error&) {
        return true;
      }
      if (line->owes()) return line->is_inside_frame() || steady_ms() - line->heard_ms() > kUnusedMs;
      return line.get() != last && steady_ms() - line->used_ms() > kUnusedMs;
    });
  }
}

struct DirectCalls::Call {
  NodeId peer;
  std::string request;
  std::unique_ptr<DirectLines::Line> line;
  bool may_dial = true;  // an old line may have been closed meanwhile
  bool has_started = false;
  int64_t started_us = steady_us();
  std::optional<Reply> reply{};
};

DirectCalls::DirectCalls(DirectLines& lines) : lines_(lines) {}

DirectCalls::~DirectCalls() {
  for (Call& call : calls_) {
    const bool is_late = steady_us() - call.started_us >= 900 * lines_.hedge_ms();
    lines_.give_back(call.peer, std::move(call.line), is_late);
  }
}

void DirectCalls::start(NodeId peer, std::string request) {
  advance(calls_.emplace_back(peer, std::move(request), lines_.take(peer)));
}

void DirectCalls::advance(Call& call) try {
  if (!call.line) {
    call.may_dial = false;
    call.line = std::make_unique<DirectLines::Line>(lines_.options_, call.peer);
  }
  if (!std::exchange(call.has_started, true)) return call.line->start(call.request);
  if (std::optional<Frame> frame = call.line->advance(call.request)) {
    call.reply = frame->fault == 0 ? Reply{.body = std::move(frame->body)}
                                   : Reply{Error(static_cast<Fault>(frame->fault), frame->body)};
    lines_.note_wait(steady_us() - call.started_us);
  } else if (steady_ms() - call.line->heard_ms() > kSilenceLimitMs) {
    fail(Fault::kUnreachable, "no reply within {} ms", kSilenceLimitMs);
  }
} catch (const std::exception& error) {
  call.line.reset();
  call.has_started = false;
  if (call.may_dial) return advance(call);
  call.reply =
      Reply{Error(Fault::kUnreachable, fmt::format("cannot reach node {}: {}", call.peer, error.what()))};
}

std::optional<Reply> DirectCalls::next_within(int64_t wait_ms) {
  const int64_t end_ms = steady_ms() + wait_ms;
  for (bool is_over = false;; is_over = (wait_ms = end_ms - steady_ms()) <= 0) {
    const auto done = std::ranges::find_if(calls_, [](const Call& call) { return call.reply.has_value(); });
    if (done != calls_.end()) {
      Reply reply = std::move(done->reply).value_or(Reply());
      reply.from.node = done->peer;
      const bool has_failed = !done->line;
      lines_.give_back(done->peer, std::move(done->line), has_failed);
      calls_.erase(done);
      return reply;
    }
    if (is_over) return std::nullopt;
    std::vector<pollfd> sockets;
    sockets.reserve(calls_.size());
    for (const Call& call : calls_) sockets.push_back(call.line->wanted());
    ::poll(sockets.data(), sockets.size(), static_cast<int>(wait_ms));
    for (Call& call : calls_) advance(call);
  }
}

}  // namespace prefixsort
