// How the job queue decides that a client has abandoned its upload.

#include <algorithm>

#include "leader/jobs/job_queue.h"
#include "leader/tables/table_changes.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Whether it is a kept version of the table, or part of any dataset.
bool is_named(const Records& records, const std::string& table, uint64_t job) {
  const pb::Table kept = records.table_or_empty(table);
  return std::ranges::count(kept.versions(), job, &pb::Table::Version::job) > 0 ||
         std::ranges::any_of(records.datasets(), [&](const auto& dataset) {
           return std::ranges::count(records.loads_in(dataset.second), job) > 0;
         });
}

}  // namespace

void JobQueue::hear_loader(uint64_t job, const Call& call, std::string dataset) {
  if (!loading_.contains(job)) return;
  Loader& loader = loaders_[job];
  if (dataset.empty()) dataset = loader.dataset;
  loader = {.contact = {call->connection, context_.host.steady_ms()}, .dataset = std::move(dataset)};
}

void JobQueue::inquire_after(uint64_t load) {
  pb::Request request;
  request.set_find_loader(load);
  for (const NodeId keeper : context_.host.cluster->keepers) {
    if (!context_.world.up(keeper)) continue;
    context_.registry.calls().call(keeper, request, {}, kPinRenewalMs, [=, this](const Reply& reply) {
      const auto found = loaders_.find(load);
      if (reply.error || found == loaders_.end()) return;
      const pb::LoaderSighting::State state = parse<pb::LoaderSighting>(reply.body).state();
      found->second.seen_connected |= state == pb::LoaderSighting::CONNECTED;
      found->second.seen_hung_up |= state == pb::LoaderSighting::HUNG_UP;
    });
  }
}

// Of a later upload, which may be its retry and need its room, of a drain, or of freeing a base that has been
// removed or replaced.
bool JobQueue::is_in_the_way(uint64_t load) const {
  const pb::JobRecord& record = context_.records.job(load);
  if (record.offered_base() != 0 && !is_named(context_.records, record.loading_for(), record.offered_base()))
    return true;
  const std::string& dataset = loaders_.at(load).dataset;
  const auto is_behind = [&](uint64_t other) {
    const pb::JobRecord& later = context_.records.job(other);
    if (later.sequence() <= record.sequence()) return false;
    if (!table_of(record).empty()) return table_of(later) == table_of(record);
    return !dataset.empty() && loaders_.contains(other) && loaders_.at(other).dataset == dataset;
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
  constexpr int64_t kRedialMs = 2'000;
  const Loader& loader = loaders_.at(load);
  const pb::LoaderPatience& patience = context_.records.job(load).loader_patience();
  const int64_t silent_ms = now_ms - loader.contact.heard_ms;
  const bool has_lapsed = !tables_.pinned(load);
  if (has_lapsed && std::cmp_greater_equal(silent_ms, patience.ms())) return true;
  const bool has_hung_up = loader.contact.has_hung_up || loader.seen_hung_up;
  if (has_lapsed && has_hung_up && patience.yields()) return true;
  // A keeper that is cut off from the client would not see it go, so one that has seen that decides.
  const bool is_connected = !has_hung_up && (!loader.is_inherited || loader.seen_connected);
  const bool seems_dead = !is_connected && silent_ms >= kPinRenewalMs + kRedialMs;
  if (seems_dead && has_lapsed && is_in_the_way(load)) return true;
  if (!seems_dead && !(has_lapsed && patience.yields())) return false;
  return std::ranges::any_of(open_, [&](const Open& open) {
    return !open.run && job_ahead_of(context_.records.job(open.job)) == load;
  });
}

}  // namespace prefixsort
