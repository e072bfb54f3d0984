#include "node/owner/remote_slices.h"

#include <algorithm>

#include "exchange/slice_budget.h"

namespace prefixsort {
namespace {

// What a link that damages bytes is likely to let through.
constexpr uint64_t kPieceBytes = 2 << 10;
// Only long bounds reach this.
constexpr uint64_t kMostOpeningBytes = 1 << 20;

}  // namespace

RemoteSlices::RemoteSlices(NodeContext& node, const Task& task, uint64_t job, Ids source_set,
                           pb::SliceRequest opening, Accounting books, Counter copy_counter)
    : node_(node),
      task_(task),
      job_(job),
      opening_(std::move(opening)),
      longest_reply_bytes_(longest_piece_bytes(books.packet_bytes)),
      copy_counter_(copy_counter),
      patient_(books.patient),
      update_(books.update),
      follows_sources_(books.follows_sources),
      unclosed_(opening_.plan_epoch() != 0 ? node.unclosed_sessions.of(job) : nullptr),
      budget_(books.budget),
      outcome_(books.outcome),
      gathering_(books.gathering != nullptr ? books.gathering : &alone_) {
  set_sources(std::move(source_set));
  const auto lock = node_.puller.lock();
  node_.puller.join(*this, job, &task);
}

RemoteSlices::~RemoteSlices() {
  const auto lock = node_.puller.lock();
  stop({Fault::kCancelled, "the attempt has ended"});
  node_.puller.leave(*this);
  for (const uint64_t source : source_set_) close(source);
  for (const auto& [source, answer] : answers_) gathering_->answer_bytes -= answer.reply.packet().size();
  if (waiting_) --node_.waiting_ranges;
}

void RemoteSlices::set_sources(Ids sources) {
  const auto lock = node_.puller.lock();
  for (const uint64_t source : source_set_) {
    if (std::ranges::binary_search(sources, source)) continue;
    if (turns_.contains(source)) turns_.at(source).withdrawn = true;
    node_.puller.withdraw(*this, source, origin_of(source));
    turns_.erase(source);
    close(source);
    std::erase_if(answers_, [&](const auto& answer) {
      if (answer.first == source) gathering_->answer_bytes -= answer.second.reply.packet().size();
      return answer.first == source;
    });
    Slice& slice = slices_.at(source);
    budget_.drop(slice.seen_bytes, slice.unpaid_bytes);
    slice = {.session = node_.sessions++, .replaces = true};
    has_dropped_ = true;
  }
  source_set_ = std::move(sources);
  for (const uint64_t source : source_set_) {
    if (!slices_.contains(source)) slices_[source] = {.session = node_.sessions++, .replaces = has_dropped_};
  }
  budget_.set_slices(source_set_.size());
}

size_t RemoteSlices::position_of(uint64_t source) const {
  return static_cast<size_t>(std::ranges::lower_bound(source_set_, source) - source_set_.begin());
}

// While a job runs, its next call to that origin says so, and its end closes the rest.
void RemoteSlices::close(uint64_t source) {
  if (!std::exchange(slices_.at(source).open, false)) return;
  if (unclosed_ && !local(source)) {
    unclosed_->value.emplace(origin_of(source), slices_.at(source).session);
    return;
  }
  pb::Request request;
  request.mutable_slices()->add_closes(slices_.at(source).session);
  node_.network.call(origin_of(source), request.SerializeAsString(), {{job_, copy_counter_}, 10'000},
                     [](const Reply&) {});
}

void RemoteSlices::start(size_t position, pb::SliceRequest request, Counter counter) {
  core_.reset();
  const auto lock = node_.puller.lock();
  if (update_ != nullptr) update_->hold_back(*this);
  begin_turn(source_set_[position], std::move(request), counter == Counter::kReplication);
}

void RemoteSlices::begin_turn(uint64_t source, pb::SliceRequest request, bool copies) {
  Slice& slice = slices_.at(source);
  if (slice.turns == 0) request.set_source(source);
  request.set_session(slice.session);
  request.set_turn(slice.turns++);
  const bool round = request.step() == pb::SliceRequest::MORE;
  turns_[source] = {.request = std::move(request),
                    .copies = copies,
                    .need = {.counter = copies ? copy_counter_ : Counter::kSort,
                             .repeat = slice.reopened && !copies,
                             .fee_bytes = round ? round_cost_bytes(slice.rounds++) : 0,
                             .replaces = slice.replaces}};
  ask(source);
}

// Nothing once the request is for a later turn, or for the rest of a packet.
const pb::SliceRequest& RemoteSlices::opening_of(uint64_t source) const {
  const pb::SliceRequest& request = turns_.at(source).request;
  if (request.turn() != 0 || request.from_byte() != 0) return pb::SliceRequest::default_instance();
  const size_t first = source_set_.size() - last_openings_.size();
  const size_t position = position_of(source);
  return position < first ? opening_ : last_openings_[position - first];
}

// Replies that the attempt's thread has yet to take are in no budget, and nor are the openings under way.
bool RemoteSlices::has_room() const {
  if (gathering_ != &alone_ && task_.suspended()) return false;  // or each of its requests would be tried
  return !error_ && gathering_->answer_bytes < 8 * longest_reply_bytes_ && opening_bytes_ < kMostOpeningBytes;
}

Charge RemoteSlices::charge_of(uint64_t source) const {
  const AttemptBudget::Need& need = turns_.at(source).need;
  return {job_, need.counter, false, need.repeat || budget_.repeats(need.counter)};
}

bool RemoteSlices::pay(uint64_t source, const Puller::Way& way, pb::SliceCall& call) {
  Turn& turn = turns_.at(source);
  const pb::SliceRequest& opening = opening_of(source);
  if (!local(source)) {
    // Keys pay for their own requests only once, and a tight budget is not spent on what waiting may cure.
    if (!turn.copies && (task_.suspended() || (way.rides && !budget_.prepaid()) ||
                         (way.relayed && way.may_heal && !budget_.ample())))
      return false;
    const size_t closes = unclosed_ ? unclosed_->value.count(origin_of(source)) : 0;
    turn.need.request_bytes =
        turn.request.asks().size() + opening.bounds().ByteSizeLong() +
        (opening.has_segments() ? kMaxVarintBytes + opening.segments().ByteSizeLong() : 0) +
        (kMaxVarintBytes * closes);
    const Slice& slice = slices_.at(source);
    const size_t most_bytes =
        std::max(way.most_bytes, turn.copies || slice.whole ? 0 : kLeastHeadsPieceBytes);
    turn.need.most_reply_bytes = slice.fragile                       ? kPieceBytes
                                 : most_bytes < longest_reply_bytes_ ? most_bytes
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
      call.add_closes(unclosed_->value.extract(origin_of(source)).mapped());
  }
  (*call.add_slices() = turn.request).MergeFrom(opening);
  opening_bytes_ += turn.opening_bytes = opening.ByteSizeLong();
  turn.resumptions = task_.resumptions();
  turn.moving = slices_.at(source).open = true;
  return true;
}

// Where bytes are short the call stays open, so that a cut discards nothing.
bool RemoteSlices::gives_up(uint64_t source) {
  Turn& turn = turns_.at(source);
  turn.moving = false;
  return turn.copies || budget_.ample();
}

void RemoteSlices::settle(uint64_t source, const Puller::Result& result) {
  Turn& turn = turns_.at(source);
  const uint64_t most_bytes = turn.ticket.most_reply_bytes;
  const uint64_t worst_bytes =
      most_bytes == 0 ? longest_reply_bytes_ : std::min(most_bytes, longest_reply_bytes_);
  const uint64_t unseen_bytes =
      worst_bytes + (result.wire_bytes == 0 ? turn.request.ByteSizeLong() + turn.opening_bytes : 0);
  opening_bytes_ -= std::exchange(turn.opening_bytes, 0);
  if (!local(source)) {
    const uint64_t lost_bytes = result.lost ? call_cost_bytes(unseen_bytes) : 0;
    budget_.settle(turn.ticket, result.wire_bytes, lost_bytes);
    Slice& slice = slices_.at(source);
    slice.seen_bytes += turn.copies ? 0 : result.wire_bytes;
    slice.unpaid_bytes += turn.copies || turn.ticket.paid_bytes > 0 ? 0 : result.wire_bytes + lost_bytes;
  }
  unpaid_ = turn.moving = false;
  // A request that never left has cost nothing, and goes again as if for the first time.
  if (result.lost && !std::exchange(turn.need.repeat, true) && !turn.copies) turn.guessed_bytes = worst_bytes;
  if (result.error) {
    take_failure(source, result);
  } else if (result.fenced) {
    if (!patient_) stop({Fault::kCancelled, "the leader counts this node as down"});
    // Unless a leader has taken the attempt on again since the call went.
    if (turn.resumptions == task_.resumptions()) task_.suspend();
  } else if (result.reply != nullptr && take_piece(source, *result.reply)) {
    const bool awaits_asks = turn.request.step() == pb::SliceRequest::ASKS;
    const bool copies = turn.copies;
    turns_.erase(source);
    gathering_->answer_bytes += result.reply->packet().size();
    // The link does not wait for the thread, which may be one of low priority.
    if (result.reply->more()) begin_turn(source, {}, copies);
    answers_.push_back({source, {.reply = std::move(*result.reply)}});
    // Other answers keep until the thread next wakes, which saves two switches for each.
    if (awaits_asks || turns_.empty() || gathering_->answer_bytes > 2 * longest_reply_bytes_)
      gathering_->wake();
    return;
  }
  if (!error_ && !turn.withdrawn) ask(source);
}

void RemoteSlices::stop(const Error& error) {
  if (!error_) error_ = error;
  gathering_->wake();
}

// The origin has lost the session. To give up would lose the other origins' slices.
void RemoteSlices::open_anew(uint64_t source) {
  Slice& slice = slices_.at(source);
  slice.session = node_.sessions++;
  slice.turns = 1;
  slice.open = slice.whole = false;
  slice.reopened = true;
  Turn& turn = turns_.at(source);
  turn = {.need = {.repeat = true, .replaces = slice.replaces}};
  turn.request.set_step(pb::SliceRequest::HEADS);
  turn.request.set_source(source);
  turn.request.set_session(slice.session);
  answers_.push_back({source, {.voids_earlier = true}});
}

void RemoteSlices::take_failure(uint64_t source, const Puller::Result& result) {
  Turn& turn = turns_.at(source);
  const NodeId origin = origin_of(source);
  const Error error = result.error.value_or(Error(Fault::kFailed, ""));
  const int64_t now_ms = steady_ms();
  if (turn.failures++ == 0) turn.failing_since_ms = now_ms;
  const bool lasts = now_ms - turn.failing_since_ms > link_patience_ms(node_.cluster.get()->nodes.size());
  if (result.answered && error.fault() == Fault::kUnreachable && follows_sources_ && gathering_ != &alone_ &&
      (turn.request.turn() != 0 || turn.request.from_byte() != 0))
    return open_anew(source);
  // An origin that could not fetch the plan has opened nothing. Any other error of its own is final.
  // A source that has gone is soon replaced, and the other sources' slices are worth the wait.
  const bool passing = turn.request.turn() == 0 && !lasts &&
                       (error.fault() == Fault::kUnreachable || error.fault() == Fault::kStale ||
                        (error.fault() == Fault::kMissing && follows_sources_));
  // A firewall refuses connections too, so that proves no more than silence does.
  if (result.answered ? !passing : !patient_ && (lasts || result.outage == Outage::kNone)) {
    if (!error_) outcome_.set_culprit(origin);
    return stop(error);
  }
  if (std::ranges::count(outcome_.troubled(), origin) == 0) outcome_.add_troubled(origin);
  if (!result.lost) return;
  turn.need.fee_bytes = kHandshakeBytes;  // whichever call opens the next connection
  budget_.count(kHandshakeBytes);
  slices_.at(source).fragile |= result.outage == Outage::kBreak;
}

// Returns true once `piece` has all of the packet.
bool RemoteSlices::take_piece(uint64_t source, pb::SliceReply& piece) {
  Slice& slice = slices_.at(source);
  Turn& turn = turns_.at(source);
  slice.open = piece.kept();
  slice.whole = piece.whole();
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
  if (slice.finished) close(source);
  return true;
}

// Looking at all slices takes a while among many.
void RemoteSlices::look() {
  if (error_) throw Error(*error_);
  const int64_t now_ms = steady_ms();
  if (now_ms - watched_ms_ < kTick.count() + (std::ssize(source_set_) / 4)) return;
  watch(watched_ms_ = now_ms);
  find_funds(now_ms);
}

SliceChannel::Answer RemoteSlices::pop_answer() {
  auto [source, answer] = std::move(answers_.front());
  answers_.pop_front();
  gathering_->answer_bytes -= answer.reply.packet().size();
  answered_ms_ = steady_ms();
  if (answer.reply.has_left_out()) note_removed(source, answer.reply);
  answer.position = position_of(source);
  return answer;
}

SliceChannel::Answer RemoteSlices::next() {
  Holding::before_wait(Rank::kServing);
  for (auto lock = node_.puller.lock();; changed_.wait_for(lock, kTick)) {
    if (update_ != nullptr) update_->wait();
    look();
    node_.puller.pump();
    if (!answers_.empty()) return pop_answer();
  }
}

std::deque<SliceChannel::Answer> RemoteSlices::take_answers() {
  const auto lock = node_.puller.lock();
  look();
  std::deque<Answer> answers;
  while (!answers_.empty()) answers.push_back(pop_answer());
  return answers;
}

void RemoteSlices::end_gathering(std::function<std::optional<Ids>()> new_sources) {
  const auto lock = node_.puller.lock();
  invariant(turns_.empty() && answers_.empty(), "gathering ends when all first replies are taken");
  gathering_ = &alone_;
  new_sources_ = std::move(new_sources);
}

void RemoteSlices::note_removed(uint64_t source, const pb::SliceReply& reply) {
  if (position_of(source) < source_set_.size() - last_openings_.size())  // the last are the base's
    removed_.set_input_left_out(removed_.input_left_out() + reply.left_out().keys());
  Totals left_out = to_totals(removed_.left_out());
  *removed_.mutable_left_out() = to_message(left_out += to_totals(reply.left_out()));
  pb::Matches& all = *removed_.mutable_matches();
  const uint64_t earlier_keys = all.keys();
  const uint64_t taken_down = all.taken_down() + reply.matches().taken_down();
  all.MergeFrom(reply.matches());
  all.set_taken_down(taken_down);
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
  const std::optional<Ids> new_sources = new_sources_ ? new_sources_() : std::nullopt;
  size_t unasked = 0;
  for (const uint64_t source : source_set_) {
    if (slices_.at(source).finished) continue;
    unasked += slices_.at(source).turns == 0 && !local(source) ? 1 : 0;
    task_.check(origin_of(source), patient_);
    if (new_sources && !std::ranges::binary_search(*new_sources, source))
      fail(Fault::kCancelled, "the leader has replaced a source whose heads were being ordered");
  }
  if (unasked > 0 && gathering_ != &alone_) busy_ms_ = now_ms;
  if (turns_.size() > 1 + (source_set_.size() / 8) || Puller::is_held(*this, now_ms)) busy_ms_ = now_ms;
  size_t prompt_turns = 0;
  for (const auto& [source, turn] : turns_) {
    if (turn.failures > (slices_.at(source).fragile ? 1 : 0)) node_.cut_from = origin_of(source);
    prompt_turns += node_.puller.is_late(origin_of(source)) ? 0 : 1;
  }
  const bool is_overdue = now_ms - busy_ms_ > WindowSize::kLateMs;
  if (gathering_ != &alone_) {
    // The quicker half of the origins should have a later range to go on with.
    needs_link_ =
        2 * (prompt_turns + unasked) > source_set_.size() && !(is_overdue && node_.puller.has_room());
  } else if (now_ms - answered_ms_ > link_patience_ms(node_.cluster.get()->nodes.size()) ||
             (is_overdue && node_.limits.lets_ranges_wait && node_.puller.has_room())) {
    // Other jobs and repairs must not wait for all of the patience, even on a node with no memory to spare.
    let_others_pass();
  }
  // Several origins may be slow, and the leader counts how often each is named.
  const bool waits_for_late =
      2 * turns_.size() <= source_set_.size() && 8 * prompt_turns <= source_set_.size();
  Ids overdue;
  for (const auto& [source, turn] : turns_) {
    if (!slices_.at(source).fragile &&
        (is_overdue || (waits_for_late && node_.puller.is_late(origin_of(source)))))
      overdue.push_back(source);
  }
  if (!overdue.empty()) node_.waiting_on = origin_of(overdue[random_id() % overdue.size()]);
}

void RemoteSlices::let_others_pass() {
  if (waiting_) return;
  waiting_.emplace();
  ++node_.waiting_ranges;
}

}  // namespace prefixsort
