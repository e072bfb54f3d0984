#include "node/origin/slice_server.h"

#include "delta/dropped_keys.h"
#include "node/origin/removal_lists.h"
#include "node/owner/base_keys.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

// When a merge sorts a range anew, the base's segment takes part as a slice like any other. Removals leave a
// slice before it is served, since it must pay for itself with prefixes that count towards D. The `reply`
// says what they did.
std::shared_ptr<const SourceRuns> filtered_runs(auto keys, NodeContext& node, const Removals* removals,
                                                const Bounds& bounds, pb::SliceReply& reply) {
  const Draft run(node.store.draft_path());
  KeyFileWriter out(File::create(run.path()), kSourceRunOptions);
  const FilteredRun left = write_filtered_run(keys, removals, bounds.from, out);
  *reply.mutable_left_out() = to_message(left.left_out);
  *reply.mutable_matches() = left.matches;
  auto runs = std::make_shared<SourceRuns>();
  runs->push_back(std::make_unique<KeyFile>(File::open(run.path())));
  return runs;
}

bool may_take_blocks(const pb::SliceRequest& request) {
  return request.step() == pb::SliceRequest::HEADS && !request.has_bounds() && !request.has_removals();
}

// Ranges may have been split since the run was cut, or since the owner began.
std::optional<uint32_t> range_in(const PackedSource& packed, const Plan& plan, uint32_t range) {
  return packed.plan ? packed.plan->same_range(plan, range) : range;
}

std::optional<SlicePlace> place_in(const PackedSource& packed, const Plan& plan, uint32_t range) {
  const auto same = packed.plan ? packed.plan->same_range(plan, range) : std::nullopt;
  return same ? packed.table->find(packed.plan->plan, *same) : std::nullopt;
}

}  // namespace

// Empty unless the request opens a slice of a packed run that this process has begun.
PackedSource SliceServer::table_for(uint64_t job, const pb::SliceRequest& request) {
  if (request.turn() != 0 || request.has_segments() || !node_.slice_tables.has(job)) return {};
  const auto tables = node_.slice_tables.of(job);
  const std::lock_guard lock(tables->mutex);
  const auto found = tables->value.find(request.source());
  return found == tables->value.end() ? PackedSource() : found->second;
}

bool SliceServer::defer(const pb::SliceCall& call, uint64_t job, const std::function<void()>& resume) {
  return std::ranges::any_of(call.slices(), [&](const pb::SliceRequest& request) {
    const std::shared_ptr<SliceTable> table = table_for(job, request).table;
    if (!table || table->is_closed()) return false;
    if (may_take_blocks(request)) {
      try {
        // The sort waits for the plan, so that is fetched first.
        const auto loaded = node_.plan(job, request.plan_epoch());
        const auto range = range_in(table_for(job, request), loaded->plan, request.range());
        if (range && table->defer(*range, resume)) return true;
        if (place_in(table_for(job, request), loaded->plan, request.range())) return false;
      } catch (const std::exception&) {
        return false;  // the answer says why
      }
    }
    return table->defer(SliceTable::kWholeRun, resume);
  });
}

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

// Returns the fields of the first reply that the slice itself does not know.
pb::SliceReply SliceServer::open(Session& session, const pb::SliceRequest& request, bool local) {
  const bool whole = request.step() == pb::SliceRequest::WHOLE;
  const auto loaded = whole ? nullptr : node_.plan(session.job, request.plan_epoch());
  const Bounds bounds = whole || request.has_bounds()
                            ? Bounds::of_message(request.bounds())
                            : Bounds::of_range(loaded->plan.splitters, request.range());
  const Packing packing = whole ? Packing() : loaded->plan.packing;
  const auto removals = request.has_removals() ? fetch_removals(node_, session.job, [] {}) : nullptr;
  OriginSlice& slice =
      session.slice.emplace(node_.buffers, packing, node_.limits.packet_bytes_for(packing), local);
  if (!local) slice.set_codec(choose_codec(packing));

  pb::SliceReply reply;
  const auto open_slice = [&] {
    slice.open(request, *session.runs, bounds, whole ? std::string_view() : loaded->plan.secret,
               [&](PacketWriter& out) {
                 if (request.with_dropped()) send_dropped(*session.runs->back(), bounds, out);
               });
  };
  if (request.has_segments()) {
    session.runs = filtered_runs(SegmentsCursor(node_.store, request.segments(), bounds), node_,
                                 removals.get(), bounds, reply);
    open_slice();
    return reply;
  }
  const pb::FileName file = file_name(session.job, pb::KIND_SOURCE, request.source());
  node_.store.check_on_failure(file, [&] {
    if (const auto place = may_take_blocks(request)
                               ? place_in(table_for(session.job, request), loaded->plan, request.range())
                               : std::nullopt) {
      node_.store.info(file);  // throws if it has been set aside
      session.file = file;
      return slice.open(*place, bounds, node_.limits.longest_packet_bytes_for(packing));
    }
    session.runs = runs_of(file);
    if (removals)
      session.runs = filtered_runs(SliceCursor(*session.runs, bounds), node_, removals.get(), bounds, reply);
    open_slice();
  });
  return reply;
}

// A new session is not listed until it proves to be needed.
std::shared_ptr<SliceServer::Session> SliceServer::find(const Name& name, const pb::SliceRequest& request,
                                                        uint64_t job) {
  const std::lock_guard lock(mutex_);
  const auto found = sessions_.find(name);
  if (found != sessions_.end() && found->second->job == job) return found->second;
  if (request.turn() != 0 || request.from_byte() != 0)
    fail(Fault::kUnreachable, "the origin has restarted or given the slice up");
  if (request.step() != pb::SliceRequest::WHOLE) {
    std::vector<NodeId>& owners = owners_[job];
    owners.resize(std::max<size_t>(owners.size(), request.range() + 1), kNoNode);
    owners[request.range()] = name.first.node;
  }
  return std::make_shared<Session>(job, node_.buffers);
}

pb::SliceReply SliceServer::take_turn(Session& session, const pb::SliceRequest& request, bool local) {
  const std::lock_guard lock(session.mutex);
  session.used_ms = steady_ms();
  if (request.turn() + 1 == session.turns) {
    pb::SliceReply reply = session.reply;
    if (SpillBuffer::Reader packet(session.packet); packet.more())
      reply.set_packet(std::string(packet.fields().sized()));
    reply.set_again(true);
    return reply;
  }
  // A request from a connection that has failed since may come after those that followed it.
  if (request.turn() != session.turns || request.from_byte() != 0)
    fail(Fault::kStale, "an owner asked out of turn");
  session.turns = UINT32_MAX;  // if this one fails, no other may follow
  const pb::SliceReply opening = session.slice ? pb::SliceReply() : open(session, request, local);
  if (!local && (request.step() == pb::SliceRequest::MORE || request.step() == pb::SliceRequest::TAILS))
    session.slice->set_codec(choose_codec(session.slice->packing()));
  session.packet.clear();
  pb::SliceReply reply;
  const auto step = [&] { reply = session.slice->answer(request); };
  session.file ? node_.store.check_on_failure(*session.file, step) : step();
  reply.MergeFrom(opening);
  // A slice that fits one reply can be made anew, which saves its owner the call to close it.
  const bool cut = request.most_bytes() != 0 && reply.packet().size() > request.most_bytes();
  reply.set_kept(!session.slice->finished() || (!local && (request.turn() > 0 || cut)));
  if (reply.kept() && !local) {
    std::string packet = std::exchange(*reply.mutable_packet(), {});
    session.packet.add_text(packet);
    session.packet.seal();
    session.reply = reply;
    reply.set_packet(std::move(packet));
  }
  session.turns = request.turn() + 1;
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
  const std::shared_ptr<Session> session = find(name, request, job);
  pb::SliceReply reply = take_turn(*session, request, owner.node == node_.self.node);
  std::unique_lock lock(mutex_);
  if (!reply.kept() && request.turn() > 0) sessions_.erase(name);
  const std::shared_ptr<Session> listed =
      reply.kept() ? sessions_.try_emplace(name, session).first->second : session;
  lock.unlock();
  // If the same request came twice at once, all pieces must be of one of the two replies.
  if (listed != session) reply = take_turn(*listed, request, false);
  std::string& packet = *reply.mutable_packet();
  packet.erase(0, request.from_byte());
  if (request.most_bytes() != 0 && packet.size() > request.most_bytes()) {
    // Pieces of one size fill the links best.
    const size_t pieces = 1 + ((packet.size() - 1) / request.most_bytes());
    const size_t piece_bytes = 1 + ((packet.size() - 1) / pieces);
    reply.set_bytes_left(static_cast<uint32_t>(packet.size() - piece_bytes));
    packet.resize(piece_bytes);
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
