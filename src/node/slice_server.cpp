#include "node/slice_server.h"

namespace prefixsort {

std::shared_ptr<const SourceRuns> SliceServer::runs_of(const pb::FileName& source) {
  node_.store.holding(source);  // throws if it has been set aside since it was opened
  std::unique_lock lock(mutex_);
  if (const auto found = open_runs_.find(to_key(source)); found != open_runs_.end()) return found->second;
  lock.unlock();
  auto runs = std::make_shared<const SourceRuns>(node_.store.open_runs(source));
  lock.lock();
  return open_runs_[to_key(source)] = std::move(runs);
}

void SliceServer::choose_codec(Session& session) {
  if (session.adapts)
    session.slice.set_codec(
        node_.effort.take_turn(steady_ms(), session.slice.has_chain()) ? Codec::kSmall : Codec::kBalanced);
}

pb::SliceReply SliceServer::open(const pb::SliceRequest& request, uint64_t job, Peer owner) {
  const bool whole = request.step() == pb::SliceRequest::WHOLE;
  const auto loaded = whole ? nullptr : node_.plan(job, request.plan_epoch());
  const Bounds bounds = whole ? Bounds::of_message(request.bounds())
                              : Bounds::of_range(loaded->plan.splitters, request.range());
  Packing packing = whole ? Packing() : loaded->plan.packing;
  const bool local = owner.node == node_.self.node;
  const bool adapts = !local && packing.codec == Codec::kSmall;
  const size_t packet_bytes =
      packing.fast_network ? node_.limits.fast_packet_bytes : node_.limits.packet_bytes;
  const std::shared_ptr<Session> session(
      new Session{job, owner, adapts, OriginSlice(node_.tapes, std::move(packing), packet_bytes)});

  if (local) session->slice.stay_local();
  if (request.past_bound()) session->slice.waive_ledger();
  choose_codec(*session);
  const pb::FileName source = file_name(job, pb::KIND_SOURCE, request.source());
  node_.store.guard(source, [&] {
    const auto held = runs_of(source);
    const SourceRuns& runs = *held;
    if (whole) {
      session->slice.open_whole(runs, bounds);
    } else {
      session->slice.open_heads(runs, bounds, request.cap_bytes());
    }
  });
  pb::SliceReply reply = session->slice.answer(request);
  if (!session->slice.finished()) {
    const std::lock_guard lock(mutex_);
    do {
      last_session_ = (last_session_ % kSessionNumbers) + 1;
    } while (!sessions_.try_emplace(last_session_, session).second);
    reply.set_session(last_session_);
  }
  return reply;
}

pb::SliceReply SliceServer::answer(const pb::SliceRequest& request, uint64_t job, Peer owner) {
  if (request.step() == pb::SliceRequest::HEADS || request.step() == pb::SliceRequest::WHOLE) {
    return open(request, job, owner);
  }
  std::unique_lock lock(mutex_);
  const auto found = sessions_.find(request.session());
  if (found == sessions_.end() || found->second->owner != owner || found->second->job != job) {
    fail(Fault::kUnreachable, "the origin has restarted or given the slice up");
  }
  const std::shared_ptr<Session> session = found->second;
  lock.unlock();

  const auto close = [&] {
    lock.lock();
    sessions_.erase(request.session());
  };
  try {
    const std::lock_guard session_lock(session->mutex);
    session->used_ms = steady_ms();
    if (request.step() == pb::SliceRequest::MORE || request.step() == pb::SliceRequest::TAILS)
      choose_codec(*session);
    const bool closing = request.step() == pb::SliceRequest::CLOSE;
    pb::SliceReply reply = closing ? pb::SliceReply() : session->slice.answer(request);
    if (closing || session->slice.finished()) close();
    return reply;
  } catch (const Error&) {
    close();
    throw;
  }
}

void SliceServer::close_job(uint64_t job) {
  const std::lock_guard lock(mutex_);
  std::erase_if(sessions_, [&](const auto& entry) { return entry.second->job == job; });
}

void SliceServer::close_idle() {
  constexpr int64_t kIdleLimitMs = 3'600'000;
  const int64_t now_ms = steady_ms();
  const std::lock_guard lock(mutex_);
  open_runs_.clear();
  std::erase_if(sessions_, [&](const auto& entry) { return now_ms - entry.second->used_ms > kIdleLimitMs; });
}

}  // namespace prefixsort
