#include "net/connection.h"

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>

#include "base/clock.h"

namespace prefixsort {
namespace {

constexpr size_t kReadBytes = size_t{256} << 10;
// One busy connection gives way to the others after this many writes.
constexpr int kWritesPerTurn = 8;

FrameFormat format_from(Role writer, const NetworkOptions& options) {
  return {writer == Role::kDialer ? FrameKind::kRequest : FrameKind::kReply, !options.tls};
}

Role opposite(Role role) { return role == Role::kDialer ? Role::kListener : Role::kDialer; }

}  // namespace

Connection::Connection(NetworkContext& context, Socket socket, Role role,
                       std::unique_ptr<Handshake> handshake)
    : context_(context),
      socket_(std::move(socket)),
      role_(role),
      handshake_(std::move(handshake)),
      parser_(format_from(opposite(role), context.options)) {}

void Connection::enlist(int64_t connect_limit_ms) {
  deadline_ms_ = steady_ms() + connect_limit_ms;
  context_.connections.insert(shared_from_this());
  ++context_.connection_count;
}

void Connection::begin() {
  begun_ = true;
  deadline_ms_ = steady_ms() + kSilenceLimitMs;
  tune_connection(socket_);
  round_trip_ms_ = path_state(socket_).round_trip_ms;
  std::string_view nothing;
  shake_hands(nothing);
  await_input();
}

void Connection::watch(int64_t now_ms) {
  const auto overdue = [&] { return !closed_ && (handshake_ || inside_frame_) && now_ms > deadline_ms_; };
  // Bytes may be waiting: too few to wake this thread, or because it was this process that stood still.
  if ((wake_bytes_ > 1 || overdue()) && begun_) guarded(&Connection::read);
  if (!overdue()) return;
  if (!begun_) return close("it did not accept the connection in time", Outage::kSilence);
  close(handshake_ ? "it did not finish the handshake in time" : "it stopped in the middle of a message",
        Outage::kSilence);
}

void Connection::guarded(void (Connection::*step)()) {
  if (closed_) return;
  try {
    (this->*step)();
  } catch (const Error& error) {
    shut(error.what(), Outage::kBreak, error.fault() == Fault::kCorrupt);
  }
}

void Connection::close(const std::string& reason, Outage outage) { shut(reason, outage, false); }

void Connection::shut(const std::string& reason, Outage outage, bool damaged) {
  if (closed_) return;
  closed_ = true;
  const auto self = shared_from_this();
  count_received(kOpeningCall, handshake_ ? handshake_->charge() : frame_charge_, uncounted_bytes_);
  context_.throttle.forget(socket_.native_handle());
  close_socket(socket_);
  outbox_ = {};
  context_.connections.erase(self);
  --context_.connection_count;
  on_closed(reason, outage, damaged);
}

bool Connection::metered() const { return context_.options.self.node != kNoNode && peer().node != kNoNode; }

void Connection::await_input() {
  if (closed_) return;
  socket_.async_wait(Socket::wait_read, [self = shared_from_this()](boost::system::error_code /*error*/) {
    self->guarded(&Connection::read);
    self->await_input();
  });
}

void Connection::read() {
  // Not zeroed, so that a short-lived client touches only the pages that it needs.
  thread_local const auto buffer = std::make_unique_for_overwrite<std::array<char, kReadBytes>>();
  const ssize_t result = recv(socket_.native_handle(), buffer->data(), buffer->size(), 0);
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (result < 0) throw Error(Fault::kUnreachable, describe_errno(errno));
  if (result == 0) throw Error(Fault::kUnreachable, "it closed the connection");
  std::string_view input(buffer->data(), static_cast<size_t>(result));
  uncounted_bytes_ += input.size();
  if (handshake_) shake_hands(input);
  if (handshake_) return;
  take_frames(input);
  deadline_ms_ = (context_.heard_ms[peer_.node] = steady_ms()) + kSilenceLimitMs;
  expect_rest_of_frame();
}

// Waking for each packet costs more than its bytes do: on one core it is two thread switches.
void Connection::expect_rest_of_frame() {
  const size_t text_bytes = parser_.missing_bytes();
  const size_t missing_bytes = session_ ? session_->missing_bytes(text_bytes) : text_bytes;
  const size_t bytes = std::clamp<size_t>(missing_bytes, 1, kReadBytes / 2);
  if (!closed_ && std::exchange(wake_bytes_, bytes) != bytes) wake_for_bytes(socket_, bytes);
}

void Connection::shake_hands(std::string_view& input) {
  std::string output;
  bool finished = false;
  try {
    finished = handshake_->advance(input, output);
  } catch (const Error&) {
    outbox_.add_handshake(std::move(output), kOpeningCall, handshake_->charge());
    if (outbox_.prepare()) write_once();
    throw;
  }
  outbox_.add_handshake(std::move(output), kOpeningCall, handshake_->charge());
  schedule_write();
  if (!finished) return;
  peer_ = handshake_->peer();
  const Charge charge = handshake_->charge();
  session_ = handshake_->make_session();
  handshake_.reset();
  outbox_.open(format_from(role_, context_.options), session_.get());
  count_received(kOpeningCall, charge, uncounted_bytes_ - input.size());
}

void Connection::take_frames(std::string_view input) {
  while (!input.empty()) {
    inside_frame_ = true;
    if (session_) {
      std::string_view plain = session_->open(input);
      parser_.feed(plain);
      if (!plain.empty()) fail(Fault::kCorrupt, "a TLS record holds parts of two messages");
    } else {
      parser_.feed(input);
    }
    if (!parser_.has_header()) continue;
    frame_charge_ = charge_of(parser_.frame());
    if (!parser_.complete() && !input.empty()) continue;
    count_received(parser_.frame().call, frame_charge_, uncounted_bytes_ - input.size());
    if (!parser_.complete()) continue;
    inside_frame_ = false;
    frame_charge_ = {};
    on_frame(parser_.take());
  }
}

void Connection::count_received(uint64_t call, Charge charge, uint64_t bytes) {
  if (bytes == 0) return;
  uncounted_bytes_ -= bytes;
  if (metered()) context_.meter.count_received(charge, peer(), bytes);
  on_received(call, bytes);
}

void Connection::send(Frame frame) {
  if (closed_) return;
  ++context_.messages_sent;
  outbox_.add(std::move(frame));
  if (!handshake_) schedule_write();
}

// Writing waits its turn, so that the frames of one turn share a system call.
void Connection::schedule_write() {
  if (std::exchange(write_scheduled_, true)) return;
  boost::asio::post(*context_.io, [self = shared_from_this()] { self->guarded(&Connection::write); });
}

void Connection::write() {
  write_scheduled_ = false;
  for (int turn = 0; outbox_.prepare(); ++turn) {
    if (turn == kWritesPerTurn) return schedule_write();
    const size_t staged_bytes = outbox_.staged_bytes();
    const bool small = staged_bytes <= Throttle::kSmallBytes;
    const size_t room = small ? staged_bytes : context_.throttle.room(socket_.native_handle());
    if (room == 0) return await_room();
    const bool taken = write_once(room);
    if (!small)
      context_.throttle.note_written(socket_.native_handle(), staged_bytes - outbox_.staged_bytes(),
                                     round_trip_ms_);
    if (!taken) return write_later();
  }
}

void Connection::await_room() {
  write_scheduled_ = true;
  context_.throttle.wait([self = shared_from_this()] { self->guarded(&Connection::write); });
}

void Connection::write_later() {
  write_scheduled_ = true;
  socket_.async_wait(Socket::wait_write, [self = shared_from_this()](boost::system::error_code /*error*/) {
    self->guarded(&Connection::write);
  });
}

bool Connection::write_once(size_t most_bytes) {
  const auto hold = context_.meter.hold();
  return outbox_.write_to(socket_.native_handle(), most_bytes,
                          [this](uint64_t call, Charge charge, uint64_t bytes) {
                            if (metered()) context_.meter.count_sent(charge, bytes, peer().node);
                            on_sent(call, bytes);
                          });
}

}  // namespace prefixsort
