#include "node/remote_slices.h"

#include <algorithm>

#include "base/workers.h"
#include "exchange/slice_budget.h"

namespace prefixsort {
namespace {

// What a link that damages bytes is likely to let through.
constexpr uint64_t kPieceBytes = 2 << 10;

}  // namespace

RemoteSlices::RemoteSlices(NodeContext& node, const Task& task, uint64_t job, Ids source_set,
                           pb::SliceRequest opening, Accounting books, Counter copy_counter)
    : node_(node),
      task_(task),
      job_(job),
      source_set_(std::move(source_set)),
      opening_(std::move(opening)),
      budget_(books.budget),
      outcome_(books.outcome),
      longest_reply_bytes_(longest_piece_bytes(books.packet_bytes)),
      copy_counter_(copy_counter),
      patient_(books.patient),
      origins_(source_set_.size()),
      calls_(node.network, [this] { check(); }) {}

RemoteSlices::~RemoteSlices() {
  for (const auto& [position, turn] : turns_) {
    if (!turn.ticket) continue;
    budget_.settle(*turn.ticket, 0, call_cost_bytes(turn.need.request_bytes + worst_reply_bytes(turn)));
  }
  for (size_t position = 0; position < origins_.size(); ++position) close(position);
}

// While a job runs, the next range's first call to that origin says so, which saves a quarter of an update's
// calls. The job's end closes the rest.
void RemoteSlices::close(size_t position) {
  Origin& origin = origins_[position];
  if (!std::exchange(origin.open, false)) return;
  if (opening_.plan_epoch() != 0 && !local(position) && !turns_.contains(position)) {
    const auto unclosed = node_.unclosed_sessions.of(job_);
    const std::lock_guard lock(unclosed->mutex);
    unclosed->value.emplace(peer(position), first_session_ + position);
    return;
  }
  pb::Request request;
  request.mutable_slice()->set_step(pb::SliceRequest::CLOSE);
  request.mutable_slice()->set_session(first_session_ + position);
  node_.network.call(peer(position), request.SerializeAsString(), {{job_, origin.counter}, 10'000},
                     [](const Reply&) {});
  if (!local(position) && origin.counter == Counter::kSort)
    budget_.count((node_.network.relay_for(peer(position)) == kNoNode ? 1 : 2) * call_cost_bytes(0));
}

uint64_t RemoteSlices::worst_reply_bytes(const Request& turn) const {
  const uint64_t most_bytes = turn.request.most_bytes();
  return most_bytes == 0 ? longest_reply_bytes_ : std::min(most_bytes, longest_reply_bytes_);
}

void RemoteSlices::start(size_t position, pb::SliceRequest request, Counter counter) {
  Origin& origin = origins_[position];
  if (origin.turns == 0) {
    request.MergeFrom(opening_);
    request.set_source(source_set_[position]);
    const auto unclosed = node_.unclosed_sessions.of(job_);
    const std::lock_guard lock(unclosed->mutex);
    while (const auto session = unclosed->value.extract(peer(position))) request.add_closes(session.mapped());
  }
  request.set_session(first_session_ + position);
  request.set_turn(origin.turns++);
  const bool copies = counter == Counter::kReplication;
  const bool round = request.step() == pb::SliceRequest::MORE;
  Request& turn = turns_[position] = {std::move(request), copies};
  turn.need = {.counter = copies ? copy_counter_ : counter,
               .repeat = origin.reopened && !copies,
               .fee_bytes = round ? round_cost_bytes(origin.rounds++) : 0};
  if (!call(position, turn)) held_.push_back(position);
}

bool RemoteSlices::call(size_t position, Request& turn) {
  Origin& origin = origins_[position];
  turn.need.request_bytes = turn.request.asks().size() + turn.request.bounds().ByteSizeLong() +
                            (kMaxVarintBytes * turn.request.closes().size());
  turn.need.most_reply_bytes = origin.fragile ? kPieceBytes : 0;
  const NodeId relay = node_.network.relay_for(peer(position));
  turn.need.relayed = relay != kNoNode;
  turn.resumptions = task_.resumptions();
  if (!local(position)) {
    if (task_.suspended() && !turn.copies) return false;
    turn.ticket = budget_.draw(turn.need);
    if (!turn.ticket) return false;
    turn.need.fee_bytes = 0;
    turn.request.set_most_bytes(static_cast<uint32_t>(turn.ticket->most_reply_bytes));
  }
  origin.open = true;
  origin.counter = turn.need.counter;
  pb::Request wrapped;
  *wrapped.mutable_slice() = turn.request;
  const CallOptions options{
      {job_, origin.counter, false, turn.need.repeat || budget_.repeats(origin.counter)},
      0,
      Lane::kMain,
      relay};
  if (local(position)) {
    calls_.start(position, peer(position), wrapped, options);
  } else {
    calls_.start(position, peer(position), wrapped, options, node_.window,
                 {first_session_, turn.request.step()});
  }
  return true;
}

void RemoteSlices::call_held() {
  if (held_.empty()) return;
  const int64_t now_ms = steady_ms();
  bool resting = false;
  std::erase_if(held_, [&](size_t position) {
    Request& turn = turns_.at(position);
    resting = resting || turn.due_ms > now_ms;
    return turn.due_ms <= now_ms && call(position, turn);
  });
  if (held_.empty() || resting || task_.suspended()) {
    starved_since_ms_ = 0;
  } else if (calls_.in_flight() == (asked_bytes_ > 0 ? 1 : 0)) {
    ask_for_funds();
  }
}

// Giving up would cost the job all that the other origins have sent, so only an attempt that the job can do
// without gives up by itself.
void RemoteSlices::ask_for_funds() {
  const int64_t now_ms = steady_ms();
  if (starved_since_ms_ == 0) starved_since_ms_ = now_ms;
  if (!patient_ && now_ms - starved_since_ms_ > funds_patience_ms(node_.cluster.get()->nodes.size()))
    fail(Fault::kCancelled, "the range has no sorting bytes left to go on with");
  if (asked_bytes_ > 0 || now_ms < next_ask_ms_) return;
  pb::Request request;
  request.mutable_ask_funds()->set_attempt(task_.id());
  request.mutable_ask_funds()->set_bytes(asked_bytes_ = budget_.wanted_bytes());
  calls_.start(funds_tag(), node_.commander, request, {{job_, Counter::kSort}, 0, Lane::kControl});
}

void RemoteSlices::take_funds(const Reply& reply) {
  const uint64_t call_bytes = reply.request_wire_bytes + reply.reply_wire_bytes;
  const uint64_t asked_bytes = std::exchange(asked_bytes_, 0);
  budget_.count(call_bytes);
  if (reply.error) {
    next_ask_ms_ = steady_ms() + (int64_t{200} << std::min(failed_asks_++, 7U));
    return;
  }
  starved_since_ms_ = 0;
  budget_.add(asked_bytes - call_bytes);
}

SliceChannel::Answer RemoteSlices::next() {
  constexpr int64_t kTickMs = 50;
  const int64_t patience_ms = link_patience_ms(node_.cluster.get()->nodes.size());
  std::optional<Workers::Waiting> waiting;
  for (const int64_t since_ms = steady_ms();;) {
    // The wait may last for all of the job's patience, and other jobs and repairs need the threads.
    if (!waiting && steady_ms() - since_ms > patience_ms) waiting.emplace();
    call_held();
    const std::optional<Calls::Finished> finished = calls_.next_within(kTickMs);
    if (!finished) continue;
    if (finished->tag == funds_tag()) {
      take_funds(finished->reply);
    } else if (finished->reply.error) {
      take_failure(finished->tag, finished->reply);
    } else if (std::optional<Answer> answer = take_reply(finished->tag, finished->reply)) {
      return std::move(*answer);
    }
  }
}

void RemoteSlices::give_up(size_t position, const Error& error) {
  outcome_.set_culprit(peer(position));
  throw Error(error);
}

void RemoteSlices::take_failure(size_t position, const Reply& reply) {
  Request& turn = turns_.at(position);
  // A request that never left has cost nothing, and goes again as if for the first time.
  const bool lost = reply.from.node == kNoNode && reply.request_wire_bytes > 0;
  if (const std::optional<AttemptBudget::Ticket> ticket = std::exchange(turn.ticket, std::nullopt)) {
    budget_.settle(*ticket, reply.request_wire_bytes + reply.reply_wire_bytes,
                   lost ? call_cost_bytes(worst_reply_bytes(turn)) : 0);
    if (lost && !turn.need.repeat && !turn.copies) turn.guessed_bytes = worst_reply_bytes(turn);
  }
  const Error error = reply.error.value_or(Error(Fault::kFailed, ""));
  const int64_t now_ms = steady_ms();
  if (turn.failures++ == 0) turn.failing_since_ms = now_ms;
  // An origin that could not fetch the plan has opened nothing. Any other error of its own is final.
  constexpr unsigned kMostRefusals = 8;
  const bool answered = reply.from.node != kNoNode;
  const bool passing = turn.request.turn() == 0 && turn.failures < kMostRefusals &&
                       (error.fault() == Fault::kUnreachable || error.fault() == Fault::kStale);
  // A firewall refuses connections too, so that proves no more than silence does.
  const bool hopeless = reply.outage == Outage::kNone ||
                        now_ms - turn.failing_since_ms > link_patience_ms(node_.cluster.get()->nodes.size());
  if ((answered && !passing) || (!patient_ && hopeless)) give_up(position, error);

  if (std::ranges::count(outcome_.troubled(), peer(position)) == 0) outcome_.add_troubled(peer(position));
  turn.due_ms = now_ms + (turn.failures == 1 ? 0 : 25 << std::min(turn.failures, 6U));
  if (lost) {
    turn.need.repeat = true;
    turn.need.fee_bytes = kHandshakeBytes;  // whichever call opens the next connection
    budget_.count(kHandshakeBytes);
    origins_[position].fragile |= reply.outage == Outage::kBreak;
  }
  held_.push_back(position);
}

std::optional<SliceChannel::Answer> RemoteSlices::take_reply(size_t position, const Reply& reply) {
  Origin& origin = origins_[position];
  Request& turn = turns_.at(position);
  if (const std::optional<AttemptBudget::Ticket> ticket = std::exchange(turn.ticket, std::nullopt))
    budget_.settle(*ticket, reply.request_wire_bytes + reply.reply_wire_bytes);
  if (std::exchange(last_position_, position) != position) last_change_ms_ = steady_ms();
  Answer answer{position, parse<pb::SliceReply>(reply.body)};
  pb::SliceReply& piece = answer.reply;
  if (piece.fenced()) {
    if (!patient_) fail(Fault::kCancelled, "the leader counts this node as down");
    // Unless a leader has taken the attempt on again since the call went.
    if (turn.resumptions == task_.resumptions()) task_.suspend();
    held_.push_back(position);
    return std::nullopt;
  }
  if (!local(position)) node_.window.note_held(piece.held_ms());
  if (piece.held_ms() >= longest_hold_.ms) longest_hold_ = {peer(position), piece.held_ms()};
  origin.open = piece.kept();
  turn.failures = 0;

  if (const uint64_t guessed_bytes = std::exchange(turn.guessed_bytes, 0)) {
    // An origin keeps no slice that fits one reply, so that one may have been sent in another form.
    const bool anew = !piece.again() && turn.request.turn() == 0;
    const uint64_t lost_bytes = anew ? guessed_bytes : piece.packet().size() + piece.bytes_left();
    budget_.uncount(guessed_bytes - std::min(guessed_bytes, lost_bytes));
    origin.reopened |= anew && !piece.whole();
  }
  if (piece.bytes_left() > 0 || !turn.packet.empty()) {
    turn.packet += piece.packet();
    if (piece.bytes_left() > 0) {
      pb::SliceRequest rest;
      rest.set_session(turn.request.session());
      rest.set_turn(turn.request.turn());
      rest.set_from_byte(static_cast<uint32_t>(turn.packet.size()));
      turn.request = std::move(rest);
      // A budget pays for one call a packet.
      if (origin.fragile && !turn.need.repeat && !turn.copies) turn.need.fee_bytes = call_cost_bytes(0);
      held_.push_back(position);
      return std::nullopt;
    }
    piece.set_packet(std::move(turn.packet));
  }
  origin.finished = !piece.kept() || ((turn.copies || piece.whole()) && !piece.more());
  if (origin.finished) close(position);
  turns_.erase(position);
  return answer;
}

void RemoteSlices::check() {
  task_.check();
  node_.window.pump();
  for (const NodeId abandoned : task_.abandoned_peers(patient_)) {
    for (size_t at = 0; at < source_set_.size(); ++at) {
      if (peer(at) == abandoned && !origins_[at].finished) task_.check(abandoned);
    }
  }
  for (const auto& [position, turn] : turns_) {
    if (turn.failures > 1 || (turn.failures > 0 && !origins_[position].fragile))
      node_.cut_from = peer(position);
  }
  // If most owners name the same origin for a while, the leader has its input sorted elsewhere.
  constexpr int64_t kHeldUpMs = 700;
  if (turns_.size() != 1 || steady_ms() - last_change_ms_ <= kHeldUpMs) return;
  if (const size_t at = turns_.begin()->first; !origins_[at].fragile) node_.waiting_on = peer(at);
}

}  // namespace prefixsort
