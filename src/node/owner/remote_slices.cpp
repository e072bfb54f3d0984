#include "node/owner/remote_slices.h"

#include <algorithm>

#include "exchange/slice_budget.h"

namespace prefixsort {
namespace {

// What a link that damages bytes is likely to let through.
constexpr uint64_t kPieceBytes = 2 << 10;
constexpr int64_t kTickMs = 50;
// Only long bounds reach this.
constexpr uint64_t kMostOpeningBytes = 1 << 20;

}  // namespace

RemoteSlices::RemoteSlices(NodeContext& node, const Task& task, uint64_t job, Ids source_set,
                           pb::SliceRequest opening, Accounting books, Counter copy_counter)
    : node_(node),
      task_(task),
      job_(job),
      source_set_(std::move(source_set)),
      opening_(std::move(opening)),
      longest_reply_bytes_(longest_piece_bytes(books.packet_bytes)),
      copy_counter_(copy_counter),
      patient_(books.patient),
      update_(books.update),
      unclosed_(opening_.plan_epoch() != 0 ? node.unclosed_sessions.of(job) : nullptr),
      budget_(books.budget),
      outcome_(books.outcome),
      slices_(source_set_.size()) {
  const auto lock = node_.puller.lock();
  node_.puller.join(*this, &task);
}

RemoteSlices::~RemoteSlices() {
  const auto lock = node_.puller.lock();
  stop({Fault::kCancelled, "the attempt has ended"});
  node_.puller.leave(*this);
  for (size_t position = 0; position < slices_.size(); ++position) close(position);
  if (waiting_) --node_.waiting_ranges;
}

// While a job runs, its next call to that origin says so, and its end closes the rest.
void RemoteSlices::close(size_t position) {
  if (!std::exchange(slices_[position].open, false)) return;
  if (unclosed_ && !local(position)) {
    unclosed_->value.emplace(peer(position), first_session_ + position);
    return;
  }
  pb::Request request;
  request.mutable_slices()->add_closes(first_session_ + position);
  node_.network.call(peer(position), request.SerializeAsString(), {{job_, copy_counter_}, 10'000},
                     [](const Reply&) {});
}

void RemoteSlices::start(size_t position, pb::SliceRequest request, Counter counter) {
  core_.reset();
  const auto lock = node_.puller.lock();
  Slice& slice = slices_[position];
  if (slice.turns == 0) request.set_source(source_set_[position]);
  request.set_session(first_session_ + position);
  request.set_turn(slice.turns++);
  const bool copies = counter == Counter::kReplication;
  const bool round = request.step() == pb::SliceRequest::MORE;
  turns_[position] = {.request = std::move(request),
                      .copies = copies,
                      .need = {.counter = copies ? copy_counter_ : counter,
                               .repeat = slice.reopened && !copies,
                               .fee_bytes = round ? round_cost_bytes(slice.rounds++) : 0}};
  if (update_ != nullptr) update_->hold_back(*this);
  ask(position);
}

// Nothing once the request is for a later turn, or for the rest of a packet.
const pb::SliceRequest& RemoteSlices::opening_of(size_t position) const {
  const pb::SliceRequest& request = turns_.at(position).request;
  if (request.turn() != 0 || request.from_byte() != 0) return pb::SliceRequest::default_instance();
  const size_t first = slices_.size() - last_openings_.size();
  return position < first ? opening_ : last_openings_[position - first];
}

// Replies that the attempt's thread has yet to take are in no budget, and nor are the openings under way.
bool RemoteSlices::has_room() const {
  return !error_ && answer_bytes_ < 8 * longest_reply_bytes_ && opening_bytes_ < kMostOpeningBytes;
}

Charge RemoteSlices::charge_of(size_t position) const {
  const AttemptBudget::Need& need = turns_.at(position).need;
  return {job_, need.counter, false, need.repeat || budget_.repeats(need.counter)};
}

bool RemoteSlices::pay(size_t position, const Puller::Way& way, pb::SliceCall& call) {
  Turn& turn = turns_.at(position);
  const pb::SliceRequest& opening = opening_of(position);
  if (!local(position)) {
    // Keys pay for their own requests only once, and a tight budget is not spent on what waiting may cure.
    if (!turn.copies && (task_.suspended() || (way.rides && !budget_.prepaid()) ||
                         (way.relayed && way.may_heal && !budget_.ample())))
      return false;
    const size_t closes = unclosed_ ? unclosed_->value.count(peer(position)) : 0;
    turn.need.request_bytes =
        turn.request.asks().size() + opening.bounds().ByteSizeLong() +
        (opening.has_segments() ? kMaxVarintBytes + opening.segments().ByteSizeLong() : 0) +
        (kMaxVarintBytes * closes);
    turn.need.most_reply_bytes = slices_[position].fragile               ? kPieceBytes
                                 : way.most_bytes < longest_reply_bytes_ ? way.most_bytes
                                                                         : 0;
    turn.need.likely_reply_bytes = turn.left_bytes > 0 ? turn.left_bytes : 4 * way.expected_bytes;
    turn.need.relayed = way.relayed;
    const std::optional<AttemptBudget::Ticket> ticket = budget_.draw(turn.need);
    unpaid_ |= !ticket;
    if (!ticket) return false;
    turn.ticket = *ticket;
    turn.need.fee_bytes = 0;
    turn.request.set_most_bytes(static_cast<uint32_t>(ticket->most_reply_bytes));
    for (size_t left = closes; left > 0; --left)
      call.add_closes(unclosed_->value.extract(peer(position)).mapped());
  }
  (*call.add_slices() = turn.request).MergeFrom(opening);
  opening_bytes_ += turn.opening_bytes = opening.ByteSizeLong();
  turn.resumptions = task_.resumptions();
  turn.moving = slices_[position].open = true;
  return true;
}

// Where bytes are short the call stays open, so that a cut discards nothing.
bool RemoteSlices::gives_up(size_t position) {
  Turn& turn = turns_.at(position);
  turn.moving = false;
  return turn.copies || budget_.ample();
}

void RemoteSlices::settle(size_t position, const Puller::Result& result) {
  Turn& turn = turns_.at(position);
  const uint64_t most_bytes = turn.ticket.most_reply_bytes;
  const uint64_t worst_bytes =
      most_bytes == 0 ? longest_reply_bytes_ : std::min(most_bytes, longest_reply_bytes_);
  const uint64_t unseen_bytes =
      worst_bytes + (result.wire_bytes == 0 ? turn.request.ByteSizeLong() + turn.opening_bytes : 0);
  opening_bytes_ -= std::exchange(turn.opening_bytes, 0);
  if (!local(position))
    budget_.settle(turn.ticket, result.wire_bytes, result.lost ? call_cost_bytes(unseen_bytes) : 0);
  unpaid_ = turn.moving = false;
  // A request that never left has cost nothing, and goes again as if for the first time.
  if (result.lost && !std::exchange(turn.need.repeat, true) && !turn.copies) turn.guessed_bytes = worst_bytes;
  if (result.error) {
    take_failure(position, result);
  } else if (result.fenced) {
    if (!patient_) stop({Fault::kCancelled, "the leader counts this node as down"});
    // Unless a leader has taken the attempt on again since the call went.
    if (turn.resumptions == task_.resumptions()) task_.suspend();
  } else if (result.reply != nullptr && take_piece(position, *result.reply)) {
    const bool goes_on = result.reply->more() || turn.request.step() == pb::SliceRequest::ASKS;
    turns_.erase(position);
    answer_bytes_ += result.reply->packet().size();
    answers_.push_back({position, std::move(*result.reply)});
    // Other answers keep until the thread next wakes, which saves two switches for each.
    if (goes_on || turns_.empty() || answer_bytes_ > 2 * longest_reply_bytes_) changed_.notify_one();
    return;
  }
  if (!error_) ask(position);
}

void RemoteSlices::stop(const Error& error) {
  if (!error_) error_ = error;
  changed_.notify_one();
}

void RemoteSlices::take_failure(size_t position, const Puller::Result& result) {
  Turn& turn = turns_.at(position);
  const NodeId origin = peer(position);
  const Error error = result.error.value_or(Error(Fault::kFailed, ""));
  const int64_t now_ms = steady_ms();
  if (turn.failures++ == 0) turn.failing_since_ms = now_ms;
  const bool lasts = now_ms - turn.failing_since_ms > link_patience_ms(node_.cluster.get()->nodes.size());
  // An origin that could not fetch the plan has opened nothing. Any other error of its own is final.
  const bool passing = turn.request.turn() == 0 && !lasts &&
                       (error.fault() == Fault::kUnreachable || error.fault() == Fault::kStale);
  // A firewall refuses connections too, so that proves no more than silence does.
  if (result.answered ? !passing : !patient_ && (lasts || result.outage == Outage::kNone)) {
    if (!error_) outcome_.set_culprit(origin);
    return stop(error);
  }
  if (std::ranges::count(outcome_.troubled(), origin) == 0) outcome_.add_troubled(origin);
  if (!result.lost) return;
  turn.need.fee_bytes = kHandshakeBytes;  // whichever call opens the next connection
  budget_.count(kHandshakeBytes);
  slices_[position].fragile |= result.outage == Outage::kBreak;
}

// Returns true once `piece` has all of the packet.
bool RemoteSlices::take_piece(size_t position, pb::SliceReply& piece) {
  Slice& slice = slices_[position];
  Turn& turn = turns_.at(position);
  slice.open = piece.kept();
  turn.failures = 0;
  // An origin keeps no slice that fits one reply, so that one may have been sent in another form.
  const bool anew = turn.need.repeat && turn.request.turn() == 0 && !piece.again();
  slice.reopened |= anew && !piece.whole();
  if (const uint64_t guessed_bytes = std::exchange(turn.guessed_bytes, 0); !anew)
    budget_.uncount(guessed_bytes -
                    std::min<uint64_t>(guessed_bytes, piece.packet().size() + piece.bytes_left()));

  if (!turn.packet.empty()) piece.set_packet(std::move(turn.packet.append(piece.packet())));
  turn.left_bytes = piece.bytes_left();
  if (turn.left_bytes > 0) {
    turn.packet = std::move(*piece.mutable_packet());
    pb::SliceRequest rest;
    rest.set_session(turn.request.session());
    rest.set_turn(turn.request.turn());
    rest.set_from_byte(static_cast<uint32_t>(turn.packet.size()));
    turn.request = std::move(rest);
    // A budget pays for one call a packet.
    if (slice.fragile && !turn.need.repeat && !turn.copies) turn.need.fee_bytes = call_cost_bytes(0);
    return false;
  }
  slice.finished = !piece.kept() || ((turn.copies || piece.whole()) && !piece.more());
  if (slice.finished) close(position);
  return true;
}

SliceChannel::Answer RemoteSlices::next() {
  Holding::before_wait(Rank::kServing);
  for (auto lock = node_.puller.lock();; changed_.wait_for(lock, std::chrono::milliseconds(kTickMs))) {
    if (error_) throw Error(*error_);
    if (update_ != nullptr) update_->wait();
    if (const int64_t now_ms = steady_ms(); now_ms - watched_ms_ >= kTickMs) {
      watch(watched_ms_ = now_ms);
      find_funds(now_ms);
    }
    node_.puller.pump();
    if (answers_.empty()) continue;
    Answer answer = std::move(answers_.front());
    answers_.pop_front();
    answer_bytes_ -= answer.reply.packet().size();
    answered_ms_ = steady_ms();
    if (answer.reply.has_left_out()) note_removed(answer.position, answer.reply);
    return answer;
  }
}

void RemoteSlices::note_removed(size_t position, const pb::SliceReply& reply) {
  if (position < slices_.size() - last_openings_.size())  // the last are the base's
    removed_.set_input_left_out(removed_.input_left_out() + reply.left_out().keys());
  Totals left_out = to_totals(removed_.left_out());
  *removed_.mutable_left_out() = to_message(left_out += to_totals(reply.left_out()));
  pb::Matches& all = *removed_.mutable_matches();
  const uint64_t earlier_keys = all.keys();
  all.MergeFrom(reply.matches());
  all.set_keys(earlier_keys + reply.matches().keys());
  if (earlier_keys > 0 && reply.matches().keys() > 0) all.set_repeats(true);
}

void RemoteSlices::begin_merging() {
  if (waiting_) --node_.waiting_ranges;
  waiting_.reset();
  if (update_ != nullptr) {
    const auto lock = node_.puller.lock();
    update_->compute();
  }
  if (!core_) core_ = node_.merge_turns.take([&] { task_.check(); });
  busy_ms_ = answered_ms_ = steady_ms();
}

// Giving up would cost the job all that the other origins have sent, so only an attempt that the job can do
// without gives up by itself.
void RemoteSlices::find_funds(int64_t now_ms) {
  if (funder_ != node_.commander) funds_.reset();  // the old leader may never answer
  if (const std::optional<Calls::Finished> asked = funds_ ? funds_->next_within(0) : std::nullopt) {
    const uint64_t call_bytes = asked->reply.request_wire_bytes + asked->reply.reply_wire_bytes;
    budget_.count(call_bytes);
    if (asked->reply.error) {
      next_ask_ms_ = now_ms + (int64_t{200} << std::min(failed_asks_++, 7U));
    } else {
      budget_.add(parse<pb::AskFunds>(asked->reply.body).bytes() - call_bytes);
      unpaid_ = false;
    }
    funds_.reset();
  }
  // A call that is under way gives back what it does not need.
  const auto is_moving = [](const auto& turn) { return turn.second.moving; };
  if (!unpaid_ || task_.suspended() || std::ranges::any_of(turns_, is_moving)) {
    starved_since_ms_ = 0;
    return;
  }
  if (starved_since_ms_ == 0) starved_since_ms_ = now_ms;
  if (!patient_ && now_ms - starved_since_ms_ > funds_patience_ms(node_.cluster.get()->nodes.size()))
    fail(Fault::kCancelled, "the range has no sorting bytes left to go on with");
  if (const uint64_t breaks = node_.network.statistics().breaks;
      std::exchange(seen_breaks_, breaks) != breaks)
    sound_ms_ = now_ms + silence_limit_ms(node_.cluster.get()->nodes.size());
  if (funds_ || now_ms < std::min(next_ask_ms_, sound_ms_)) return;
  if (now_ms >= sound_ms_) sound_ms_ = INT64_MAX;
  pb::Request request;
  request.mutable_ask_funds()->set_attempt(task_.id());
  request.mutable_ask_funds()->set_bytes(budget_.wanted_bytes());
  funder_ = node_.commander;
  funds_.emplace(node_.network, [] {})
      .start(0, funder_, request, {{job_, Counter::kSort}, 0, Lane::kControl});
}

// Ends the attempt if the leader wants that, and tells the leader what it waits for.
void RemoteSlices::watch(int64_t now_ms) {
  task_.check();
  for (size_t at = 0; at < slices_.size(); ++at) {
    if (!slices_[at].finished) task_.check(peer(at), patient_);
  }
  if (turns_.size() > 1 + (slices_.size() / 8) || Puller::is_held(*this, now_ms)) busy_ms_ = now_ms;
  for (const auto& [position, turn] : turns_) {
    if (turn.failures > (slices_[position].fragile ? 1 : 0)) node_.cut_from = peer(position);
  }
  // Other jobs and repairs must not wait for all of the patience, even on a node that has no memory to spare.
  if (now_ms - answered_ms_ > link_patience_ms(node_.cluster.get()->nodes.size())) let_others_pass();
  if (now_ms - busy_ms_ <= WindowSize::kLateMs) return;
  if (node_.limits.lets_ranges_wait && node_.puller.has_room()) let_others_pass();
  if (turns_.empty()) return;
  // An origin that has sorted for another has several sources.
  const NodeId origin = peer(turns_.begin()->first);
  const auto is_late = [&](const auto& turn) {
    return peer(turn.first) == origin && !slices_[turn.first].fragile;
  };
  if (std::ranges::all_of(turns_, is_late)) node_.waiting_on = origin;
}

void RemoteSlices::let_others_pass() {
  if (waiting_) return;
  waiting_.emplace();
  ++node_.waiting_ranges;
}

}  // namespace prefixsort
