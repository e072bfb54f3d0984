#include "node/remote_slices.h"

#include <algorithm>

namespace prefixsort {

RemoteSlices::RemoteSlices(NodeContext& node, const Task& task, uint64_t job, Ids lineup,
                           pb::SliceRequest opening, Counter copy_counter)
    : node_(node),
      task_(task),
      job_(job),
      lineup_(std::move(lineup)),
      opening_(std::move(opening)),
      copy_counter_(copy_counter),
      origins_(lineup_.size()),
      calls_(node.network, [this] { check(); }) {}

RemoteSlices::~RemoteSlices() {
  for (size_t at = 0; at < origins_.size(); ++at) {
    if (origins_[at].session == 0 || origins_[at].finished) continue;
    pb::Request request;
    request.mutable_slice()->set_step(pb::SliceRequest::CLOSE);
    request.mutable_slice()->set_session(origins_[at].session);
    calls_.start(at, origin_of(lineup_[at]), request, {{job_, origins_[at].counter}, 10'000});
  }
}

void RemoteSlices::start(size_t position, pb::SliceRequest request, Counter counter) {
  Origin& origin = origins_[position];
  if (origin.session == 0) {
    request.MergeFrom(opening_);
    request.set_source(lineup_[position]);
  }
  request.set_session(origin.session);
  if (counter == Counter::kReplication) counter = copy_counter_;
  origin.counter = counter;
  origin.step = request.step();
  origin.calling = true;
  pb::Request wrapped;
  *wrapped.mutable_slice() = std::move(request);
  const NodeId peer = origin_of(lineup_[position]);
  if (peer == node_.self.node) {
    calls_.start(position, peer, wrapped, {{job_, counter}});
  } else {
    calls_.start(position, peer, wrapped, {{job_, counter}}, node_.window, {rank_, wrapped.slice().step()});
  }
}

// Giving up throws away what all the other origins have sent. So the more there are, the more often a slice
// that has not begun is asked for again.
Calls::Finished RemoteSlices::next_reply() {
  constexpr size_t kOriginsPerRetry = 64;
  for (;;) {
    Calls::Finished finished = calls_.next();
    Origin& origin = origins_[finished.tag];
    const std::optional<Error>& error = finished.reply.error;
    if (!error || error->fault() != Fault::kUnreachable || origin.session != 0 ||
        origin.retries >= lineup_.size() / kOriginsPerRetry) {
      return finished;
    }
    ++origin.retries;
    retried_ = origin_of(lineup_[finished.tag]);
    pb::SliceRequest request;
    request.set_step(origin.step);
    start(finished.tag, std::move(request), origin.counter);
  }
}

SliceChannel::Answer RemoteSlices::next() {
  const auto [position, reply] = next_reply();
  Origin& origin = origins_[position];
  origin.calling = false;
  if (std::exchange(last_position_, position) != position) last_change_ms_ = steady_ms();
  if (origin.counter == Counter::kSort) sort_bytes_ += reply.request_wire_bytes + reply.reply_wire_bytes;
  if (reply.error) {
    culprit_ = origin_of(lineup_[position]);
    throw Error(*reply.error);
  }
  Answer answer{position, parse<pb::SliceReply>(reply.body)};
  if (origin_of(lineup_[position]) != node_.self.node) node_.window.note_held(answer.reply.held_ms());
  if (answer.reply.held_ms() >= longest_hold_.ms)
    longest_hold_ = {origin_of(lineup_[position]), answer.reply.held_ms()};
  if (origin.session == 0) origin.session = answer.reply.session();
  const bool last_step = origin.counter == copy_counter_ || answer.reply.whole();
  origin.finished = origin.session == 0 || (last_step && !answer.reply.more());
  return answer;
}

void RemoteSlices::check() {
  task_.check();
  node_.window.pump();
  for (const NodeId peer : task_.abandoned_peers()) {
    for (size_t at = 0; at < lineup_.size(); ++at) {
      if (origin_of(lineup_[at]) == peer && !origins_[at].finished) task_.check(peer);
    }
  }
  // If most owners name the same origin for a while, the leader has its input sorted elsewhere.
  constexpr int64_t kHeldUpMs = 700;
  if (calls_.in_flight() == 1 && steady_ms() - last_change_ms_ > kHeldUpMs) {
    const auto slowest = std::ranges::find_if(origins_, &Origin::calling) - origins_.begin();
    node_.waiting_on = origin_of(lineup_[static_cast<size_t>(slowest)]);
  }
}

}  // namespace prefixsort
