#include "net/connection.h"

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>

#include "base/clock.h"
#include "base/log.h"

namespace prefixsort {

Connection::Connection(NetworkContext& context, Socket socket, Role role,
                       std::unique_ptr<Handshake> handshake)
    : context_(context),
      socket_(std::move(socket)),
      role_(role),
      peer_(context.options.self),
      handshake_(std::move(handshake)) {}

void Connection::enlist(int64_t connect_limit_ms) {
  deadline_ms_ = steady_ms() + connect_limit_ms;
  context_.connections.insert(shared_from_this());
  context_.connection_count = context_.connections.size();
  note_busy();
}

void Connection::note_busy() {
  if (!std::exchange(is_listed_busy_, true)) context_.busy.push_back(weak_from_this());
}

void Connection::rest() {
  is_listed_busy_ = false;
  if (!closed_ && !is_idle()) note_busy();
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

void Connection::require_secret(const std::vector<std::string>& valid) {
  if (established() && std::ranges::count(valid, secret_) == 0)
    close("its token has been ended", Outage::kBreak);
}

void Connection::add_unsent(uint64_t job, bool with_copies, Traffic& unsent) {
  if (closed_ || !begun_ || !metered()) return;
  for (const auto& [charge, bytes] : written_.unsent(socket_)) {
    const bool is_exchange = charge.counter == Counter::kSort || charge.counter == Counter::kReplication;
    if (charge.job != job || charge.bookkeeping || !(is_exchange || with_copies)) continue;
    unsent.sent[index_of(charge.counter)] += bytes;
    if (charge.repeated) unsent.repeated += bytes;
  }
}

bool Connection::has_stuck_bytes(uint64_t job, bool is_over) {
  constexpr int64_t kStallMs = 1000;
  if (closed_ || !begun_ || !metered()) return false;
  const auto is_of_job = [&](const WriteLog::Write& write) { return write.charge.job == job; };
  if (std::ranges::none_of(written_.unsent(socket_), is_of_job)) return false;
  const PathState path = path_state(socket_);
  Traffic exchange;
  if (is_over) add_unsent(job, false, exchange);
  return std::max(path.resends, path.keepalives) >= 2 || (path.idle_ms >= kStallMs && exchange != Traffic());
}

void Connection::guarded(void (Connection::*step)()) {
  if (closed_) return;
  try {
    (this->*step)();
  } catch (const Error& error) {
    // Strangers are not logged: they could fill the disk.
    if (error.fault() == Fault::kCorrupt && peer().node != kNoNode)
      log("connection_damaged", "closed a connection with node {}: {}", peer().node, error.what());
    const auto* refusal = dynamic_cast<const HandshakeRefused*>(&error);
    was_refused_ = refusal != nullptr;
    has_ended_secret_ = was_refused_ && refusal->has_ended_secret;
    close(error.what(), Outage::kBreak);
  }
}

void Connection::close(const std::string& reason, Outage outage) {
  if (closed_) return;
  closed_ = true;
  const auto self = shared_from_this();
  count_received(kOpeningCall, handshake_ ? handshake_->charge() : frame_charge_, uncounted_bytes_);
  context_.connections.erase(self);
  context_.connection_count = context_.connections.size();
  on_closed(reason, outage);
  throttle().forget(socket_.native_handle());
  if (metered() && outage == Outage::kBreak) ++context_.breaks;
  // A reset keeps what is unsent off the wire and the meter. A failed handshake still says why.
  if (metered() && !context_.stopping && !(handshake_ && outage == Outage::kBreak)) {
    forgo_orderly_close(socket_);
    for (const auto& [charge, bytes] : written_.unsent(socket_))
      context_.meter.count_unsent(charge, bytes, peer().node);
  }
  close_socket(socket_);
  outbox_ = Outbox(role_);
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
  constexpr size_t kReadBytes = size_t{256} << 10;
  // Not zeroed, so that a short-lived client touches only the pages that it needs.
  thread_local const auto buffer = std::make_unique_for_overwrite<std::array<char, kReadBytes>>();
  const ssize_t result = recv(socket_.native_handle(), buffer->data(), buffer->size(), 0);
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (result < 0) throw Error(Fault::kUnreachable, describe_errno(errno));
  if (result == 0) throw Error(Fault::kUnreachable, "it closed the connection");
  std::string_view input(buffer->data(), static_cast<size_t>(result));
  uncounted_bytes_ += input.size();
  note_busy();
  if (handshake_) shake_hands(input);
  if (handshake_) return;
  take_frames(input);
  deadline_ms_ = (context_.heard_ms[peer_.node] = steady_ms()) + kSilenceLimitMs;

  // Waking for each packet costs more than its bytes do: on one core it is two thread switches.
  const size_t bytes = std::clamp<size_t>(records_.missing_bytes(parser_.missing_bytes()), 1, kReadBytes / 2);
  if (!closed_ && std::exchange(wake_bytes_, bytes) != bytes) wake_for_bytes(socket_, bytes);
}

void Connection::shake_hands(std::string_view& input) {
  std::string output;
  const auto send_output = [&] { outbox_.add_handshake(output, kOpeningCall, handshake_->charge()); };
  bool finished = false;
  try {
    finished = handshake_->advance(input, output);
  } catch (const Error&) {
    send_output();
    write_once(outbox_.next());
    throw;
  }
  send_output();
  schedule_write();
  constexpr size_t kMaxHandshakeBytes = 2048;
  if (!finished && uncounted_bytes_ > kMaxHandshakeBytes) fail(Fault::kCorrupt, "the handshake is too long");
  if (!finished) return;
  peer_ = handshake_->peer();
  if (role_ == Role::kListener && peer_.node == kNoNode) {
    throttle().forget(socket_.native_handle());
    boost::system::error_code gone;  // the next read tells
    client_host_ = socket_.remote_endpoint(gone).address();
  }
  secret_ = handshake_->secret();
  const Charge charge = handshake_->charge();
  records_ = handshake_->make_records();
  handshake_.reset();
  outbox_.open(records_);
  count_received(kOpeningCall, charge, uncounted_bytes_ - input.size());
}

void Connection::take_frames(std::string_view input) {
  while (!input.empty()) {
    std::optional<Frame> whole = parser_.feed(records_.open(input));
    inside_frame_ = !whole;
    const Frame* frame = whole ? &*whole : parser_.frame();
    if (frame == nullptr) continue;
    frame_charge_ = charge_of(*frame);
    if (whole || input.empty()) count_received(frame->call, frame_charge_, uncounted_bytes_ - input.size());
    if (!whole) continue;
    frame_charge_ = {};
    is_control_ |= whole->is_control;
    on_frame(std::move(*whole));
  }
}

void Connection::count_received(uint64_t call, Charge charge, uint64_t bytes) {
  if (bytes == 0) return;
  uncounted_bytes_ -= bytes;
  if (metered()) context_.meter.count_received(charge, peer(), bytes);
  if (Reply* reply = reply_to(call)) reply->reply_wire_bytes += bytes;
}

void Connection::send(Frame frame) {
  if (closed_) return;
  ++context_.messages_sent;
  note_busy();
  is_control_ |= frame.is_control;
  // Look-ups share the main lane with keys.
  const bool is_look_up = frame.charge.counter == Counter::kUpkeep && frame.body.size() <= kRecordBytes;
  if ((is_control_ || is_look_up) && !std::exchange(is_urgent_, true))
    throttle().hurry(socket_.native_handle());
  outbox_.add(std::move(frame));
  if (!handshake_) schedule_write();
}

// Writing waits its turn, so that the frames of one turn share a system call.
void Connection::schedule_write() {
  if (std::exchange(write_scheduled_, true)) return;
  boost::asio::post(*context_.io, [self = shared_from_this()] { self->guarded(&Connection::write); });
}

// After each write, a busy connection gives way to the others.
void Connection::write() {
  write_scheduled_ = false;
  const std::string_view bytes = outbox_.next();
  if (bytes.empty()) return;
  const bool small = bytes.size() <= Throttle::kSmallBytes;
  const std::string_view offered = small ? bytes : bytes.substr(0, throttle().room(socket_.native_handle()));
  const size_t taken_bytes = offered.empty() ? 0 : write_once(offered);
  if (!small && taken_bytes > 0)
    throttle().note_written(socket_.native_handle(), taken_bytes, round_trip_ms_);
  if (taken_bytes == bytes.size()) {
    is_urgent_ = is_urgent_ && (is_control_ || outbox_.has_small_frames());
    return outbox_.has_frames() ? schedule_write() : void();
  }
  write_scheduled_ = true;
  const auto resume = [self = shared_from_this()](auto...) { self->guarded(&Connection::write); };
  taken_bytes < offered.size() ? socket_.async_wait(Socket::wait_write, resume)
                               : throttle().wait({socket_.native_handle(), is_urgent_, resume});
}

size_t Connection::write_once(std::string_view bytes) {
  const auto hold = context_.meter.hold();
  const ssize_t result = ::send(socket_.native_handle(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  if (result < 0) throw Error(Fault::kUnreachable, describe_errno(errno));
  outbox_.consume(result, [this](uint64_t call, Charge charge, uint64_t share) {
    if (metered()) {
      context_.meter.count_sent(charge, share, peer().node);
      written_.add(charge, share);
    }
    if (Reply* reply = reply_to(call)) reply->request_wire_bytes += share;
  });
  written_.trim(socket_);
  return result;
}

}  // namespace prefixsort
