// How the job queue decides that a client has abandoned its upload.

#include <algorithm>

#include "leader/jobs/job_queue.h"
#include "leader/tables/table_changes.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// By then a client has renewed its pin, even if it had to dial again.
constexpr int64_t kOverdueMs = kPinRenewalMs + 2'000;

// Whether it is a kept version of the table, or part of any dataset.
bool is_named(const Records& records, const std::string& table, uint64_t job) {
  const pb::Table kept = records.table_or_empty(table);
  return std::ranges::count(kept.versions(), job, &pb::Table::Version::job) > 0 ||
         std::ranges::any_of(records.datasets(), [&](const auto& dataset) {
           return std::ranges::count(records.loads_in(dataset.second), job) > 0;
         });
}

}  // namespace

void JobQueue::hear_loader(uint64_t job, const Call& call) {
  if (loading_.contains(job)) loaders_[job] = {.contact = {call->connection, context_.host.steady_ms()}};
}

void JobQueue::watch_loader(uint64_t load, int64_t now_ms) {
  Loader& loader = loaders_.try_emplace(load, Loader{{{}, now_ms}, true}).first->second;
  if (!loader.is_inherited) loader.contact.look(now_ms);
  // A firewall may reject it on this machine alone. If it is dead, that other machine will see it go.
  if (loader.seen_connected) loader.contact.has_hung_up = false;
  // Only the keepers probe a connection that stays silent.
  const bool is_in_doubt = loader.contact.has_hung_up || loader.seen_connected || !tables_.pinned(load);
  const bool is_unknown = loader.is_inherited || (is_in_doubt && !loader.seen_hung_up);
  if (is_unknown && now_ms >= loader.next_inquiry_ms) {
    loader.next_inquiry_ms = now_ms + heartbeat_ms(1);
    inquire_after(load);
  }
  if (is_abandoned(load, now_ms))
    return end_unstarted(load, pb::JOB_FAILED, "the client went away while it was loading");
  record_connection(load, now_ms);
}

void JobQueue::inquire_after(uint64_t load) {
  pb::Request request;
  request.set_find_loader(load);
  const int64_t heard_ms = loaders_.at(load).contact.heard_ms;
  for (const NodeId keeper : context_.host.cluster->keepers) {
    if (!context_.world.up(keeper)) continue;
    context_.registry.calls().call(keeper, request, {}, kPinRenewalMs, [=, this](const Reply& reply) {
      const auto found = loaders_.find(load);
      if (reply.error || found == loaders_.end()) return;
      const pb::LoaderSighting::State state = parse<pb::LoaderSighting>(reply.body).state();
      Loader& loader = found->second;
      // An answer from before the client was last heard says nothing.
      if (loader.contact.heard_ms != heard_ms) return;
      const World& world = context_.world;
      if (!loader.is_inherited && world.machine(keeper) == world.machine(context_.host.self)) {
        loader.contact.has_hung_up |= state == pb::LoaderSighting::HUNG_UP;
      } else {
        loader.seen_connected |= state == pb::LoaderSighting::CONNECTED;
        loader.seen_hung_up |= state == pb::LoaderSighting::HUNG_UP;
      }
    });
  }
}

// A silent client dials nobody, so each restart of a keeper ends one of the connections that show it to live.
// The job's record takes their place, until the client is heard or seen to hang up. It is not kept for a
// client that speaks, since then a retry would wait out the patience of one that died with all keepers.
void JobQueue::record_connection(uint64_t load, int64_t now_ms) {
  const Loader& loader = loaders_.at(load);
  const pb::JobRecord& record = context_.records.job(load);
  const auto has_restarted = [&](NodeId keeper) {
    return context_.world.up(keeper) && context_.world.nodes[keeper].born_ms > loader.contact.heard_ms;
  };
  const bool is_due = loader.is_inherited
                          ? loader.seen_connected || record.loader_was_connected()
                          : now_ms - loader.contact.heard_ms >= kOverdueMs ||
                                std::ranges::any_of(context_.host.cluster->keepers, has_restarted);
  const bool was_connected = is_due && !loader.has_hung_up() && !record.loader_patience().yields();
  if (was_connected == record.loader_was_connected()) return;
  pb::JobRecord changed = record;
  changed.set_loader_was_connected(was_connected);
  try {
    context_.records.write(Records::Change().put_job(changed), {load, Counter::kLoad});
  } catch (const Error& error) {
    if (error.fault() != Fault::kDisk) throw;
    context_.records.amend(Records::Change().put_job(changed));  // full disks must not end the term
  }
}

// Of a later upload, which may be its retry and need its room, of one that has failed for lack of room, of a
// drain, or of freeing a base that has been removed or replaced.
bool JobQueue::is_in_the_way(uint64_t load) const {
  if (loaders_.at(load).holds_needed_room) return true;
  const pb::JobRecord& record = context_.records.job(load);
  if (record.offered_base() != 0 && !is_named(context_.records, record.loading_for(), record.offered_base()))
    return true;
  const auto is_behind = [&](uint64_t other) {
    const pb::JobRecord& later = context_.records.job(other);
    if (later.sequence() <= record.sequence()) return false;
    if (!table_of(record).empty()) return table_of(later) == table_of(record);
    // Release 0.8.0 recorded no name.
    return table_of(later).empty() &&
           (record.loading_dataset().empty() || record.loading_dataset() == later.loading_dataset());
  };
  const auto is_on_drained_node = [&](const auto& chunk) {
    return std::ranges::any_of(chunk.second, [&](NodeId node) { return context_.world.nodes[node].drained; });
  };
  return std::ranges::any_of(loading_, is_behind) ||
         std::ranges::any_of(context_.files.of_job(load).chunks, is_on_drained_node);
}

// A killed client's connection closes at once, and a live one would have dialled again for its next renewal,
// unless a firewall rejects it. So it gets its patience if nothing waits for it. A client that is only silent
// may be paused or cut off, and gets its patience anyway.
bool JobQueue::is_abandoned(uint64_t load, int64_t now_ms) const {
  const Loader& loader = loaders_.at(load);
  const pb::JobRecord& record = context_.records.job(load);
  const pb::LoaderPatience& patience = record.loader_patience();
  const int64_t silent_ms = now_ms - loader.contact.heard_ms;
  const bool has_lapsed = !tables_.pinned(load);
  if (has_lapsed && std::cmp_greater_equal(silent_ms, patience.ms())) return true;
  if (has_lapsed && loader.has_hung_up() && patience.yields()) return true;
  // A keeper that is cut off from the client would not see it go, so one that has seen that decides.
  const bool is_connected = !loader.has_hung_up() &&
                            (!loader.is_inherited || loader.seen_connected || record.loader_was_connected());
  const bool seems_dead = !is_connected && silent_ms >= kOverdueMs;
  if (seems_dead && has_lapsed && is_in_the_way(load)) return true;
  if (!seems_dead && !(has_lapsed && patience.yields())) return false;
  return std::ranges::any_of(open_, [&](const Open& open) {
    return !open.run && job_ahead_of(context_.records.job(open.job)) == load;
  });
}

}  // namespace prefixsort
