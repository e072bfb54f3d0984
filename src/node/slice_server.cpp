#include "node/slice_server.h"

#include "node/base_slices.h"

namespace prefixsort {

std::shared_ptr<const SourceRuns> SliceServer::runs_of(const pb::FileName& source) {
  node_.store.info(source);  // throws if it has been set aside since it was opened
  std::unique_lock lock(mutex_);
  open_runs_.insert(idle_runs_.extract(to_key(source)));
  if (const auto found = open_runs_.find(to_key(source)); found != open_runs_.end()) return found->second;
  lock.unlock();
  auto runs = std::make_shared<const SourceRuns>(node_.store.open_runs(source));
  lock.lock();
  return open_runs_[to_key(source)] = std::move(runs);
}

void SliceServer::choose_codec(Session& session) {
  if (session.adapts)
    session.slice->set_codec(node_.effort.next_codec(steady_ms(), session.slice->packing()));
}

void SliceServer::open(Session& session, const pb::SliceRequest& request, bool local) {
  const bool whole = request.step() == pb::SliceRequest::WHOLE;
  const auto loaded = whole ? nullptr : node_.plan(session.job, request.plan_epoch());
  const Bounds bounds = whole || request.has_bounds()
                            ? Bounds::of_message(request.bounds())
                            : Bounds::of_range(loaded->plan.splitters, request.range());
  Packing packing = whole ? Packing() : loaded->plan.packing;
  const size_t packet_bytes = node_.limits.packet_bytes_for(packing);
  session.adapts = !local;
  OriginSlice& slice = session.slice.emplace(node_.buffers, std::move(packing), packet_bytes);

  if (local) slice.stay_local();
  choose_codec(session);
  const auto open_slice = [&](std::shared_ptr<const SourceRuns> opened) {
    const SourceRuns& runs = *(session.runs = std::move(opened));
    switch (request.step()) {
      case pb::SliceRequest::WHOLE:
        return slice.open_whole(runs, bounds);
      case pb::SliceRequest::ALL_KEYS:
        return slice.open_keys(runs, bounds);
      case pb::SliceRequest::FINGERPRINTS:
        return slice.open_fingerprints(runs, bounds,
                                       {loaded->plan.secret, request.modulus(), request.most_keys()});
      default:
        return slice.open_heads(runs, bounds);
    }
  };
  if (request.has_base())
    return open_slice(std::make_shared<const SourceRuns>(
        base_as_source(node_, session.job, request, bounds, session.removed)));
  const pb::FileName source = file_name(session.job, pb::KIND_SOURCE, request.source());
  node_.store.check_on_failure(source, [&] { open_slice(runs_of(source)); });
}

std::shared_ptr<SliceServer::Session> SliceServer::find(const Name& name, const pb::SliceRequest& request,
                                                        uint64_t job) {
  const std::lock_guard lock(mutex_);
  const auto found = sessions_.find(name);
  if (found != sessions_.end() && found->second->job == job) return found->second;
  constexpr std::array kOpenings = {pb::SliceRequest::HEADS, pb::SliceRequest::WHOLE,
                                    pb::SliceRequest::ALL_KEYS, pb::SliceRequest::FINGERPRINTS};
  if (std::ranges::count(kOpenings, request.step()) == 0)
    fail(Fault::kUnreachable, "the origin has restarted or given the slice up");
  if (request.step() != pb::SliceRequest::WHOLE) {
    std::vector<NodeId>& owners = owners_[job];
    owners.resize(std::max<size_t>(owners.size(), request.range() + 1), kNoNode);
    owners[request.range()] = name.first.node;
  }
  return sessions_[name] = std::make_shared<Session>(job, node_.buffers);
}

pb::SliceReply SliceServer::take_turn(Session& session, const pb::SliceRequest& request, bool local) {
  if (request.turn() + 1 == session.turns) {
    pb::SliceReply reply = session.reply;
    if (SpillBuffer::Reader packet(session.packet); packet.more())
      reply.set_packet(std::string(packet.fields().sized()));
    reply.set_again(true);
    return reply;
  }
  if (request.turn() != session.turns || request.from_byte() != 0)
    fail(Fault::kCorrupt, "an owner asked out of turn");
  if (!session.slice) open(session, request, local);
  if (request.step() == pb::SliceRequest::MORE || request.step() == pb::SliceRequest::TAILS)
    choose_codec(session);
  session.packet.clear();
  pb::SliceReply reply = session.slice->answer(request);
  reply.MergeFrom(std::exchange(session.removed, {}));
  // A slice that fits one reply can be made anew, which saves its owner the call to close it.
  const bool cut = request.most_bytes() != 0 && reply.packet().size() > request.most_bytes();
  session.kept = !session.slice->finished() || (!local && (session.turns > 0 || cut));
  if (!session.kept) return reply;
  ++session.turns;
  if (local) return reply;
  std::string packet = std::move(*reply.mutable_packet());
  session.packet.add_text(packet);
  session.packet.seal();
  reply.clear_packet();
  session.reply = reply;
  reply.set_packet(std::move(packet));
  return reply;
}

pb::SliceReplies SliceServer::answer(const pb::SliceCall& call, Charge charge, Peer owner) {
  pb::SliceReplies replies;
  {
    const std::lock_guard lock(mutex_);
    for (const uint64_t finished : call.closes()) sessions_.erase({owner, finished});
    const auto fenced = fenced_.find(charge.job);
    replies.set_fenced(charge.counter == Counter::kSort && fenced != fenced_.end() &&
                       std::ranges::binary_search(fenced->second, owner.node));
  }
  uint64_t reply_bytes = 0;
  for (const pb::SliceRequest& request : call.slices()) {
    if (replies.fenced() || reply_bytes > call.credit_bytes()) break;
    pb::SliceReply& reply = *replies.add_slices();
    try {
      reply = answer(request, charge.job, owner);
    } catch (const std::exception& error) {
      reply.set_fault(static_cast<uint32_t>(fault_of(error)));
      reply.set_error(fmt::format("{}: {}", node_.name, error.what()));
    }
    reply_bytes += reply.packet().size();
  }
  return replies;
}

pb::SliceReply SliceServer::answer(const pb::SliceRequest& request, uint64_t job, Peer owner) {
  const Name name(owner, request.session());
  const auto close = [&] {
    const std::lock_guard lock(mutex_);
    sessions_.erase(name);
  };
  std::shared_ptr<Session> session = find(name, request, job);
  std::unique_lock session_lock(session->mutex);
  // The same request, from a connection that has failed since, was ahead of this one and ended the session.
  while (session->slice && !session->kept) {
    session_lock.unlock();
    session = find(name, request, job);
    session_lock = std::unique_lock(session->mutex);
  }
  // So may an earlier one be behind it.
  if (request.turn() + 1 < session->turns) fail(Fault::kStale, "the request has been answered");
  session->used_ms = steady_ms();
  pb::SliceReply reply;
  try {
    reply = take_turn(*session, request, owner.node == node_.self.node);
  } catch (const std::exception&) {
    session->kept = false;
    close();
    throw;
  }
  if (!session->kept) close();
  reply.set_kept(session->kept);
  std::string& packet = *reply.mutable_packet();
  packet.erase(0, request.from_byte());
  if (request.most_bytes() != 0 && packet.size() > request.most_bytes()) {
    reply.set_bytes_left(static_cast<uint32_t>(packet.size() - request.most_bytes()));
    packet.resize(request.most_bytes());
  }
  return reply;
}

void SliceServer::fence(uint64_t job, Ids owners) {
  const std::lock_guard lock(mutex_);
  fenced_[job] = std::move(owners);
}

Ids SliceServer::ranges_served(uint64_t job, const Ids& owners) {
  const std::lock_guard lock(mutex_);
  Ids ranges;
  for (uint64_t range = 0; range < owners_[job].size(); ++range) {
    if (std::ranges::binary_search(owners, owners_[job][range])) ranges.push_back(range);
  }
  return ranges;
}

void SliceServer::close_job(uint64_t job) {
  const std::lock_guard lock(mutex_);
  fenced_.erase(job);
  owners_.erase(job);
  std::erase_if(sessions_, [&](const auto& entry) { return entry.second->job == job; });
}

void SliceServer::close_idle() {
  constexpr int64_t kIdleLimitMs = 3'600'000;
  const int64_t now_ms = steady_ms();
  const std::lock_guard lock(mutex_);
  idle_runs_ = std::exchange(open_runs_, {});
  std::erase_if(sessions_, [&](const auto& entry) { return now_ms - entry.second->used_ms > kIdleLimitMs; });
}

}  // namespace prefixsort
