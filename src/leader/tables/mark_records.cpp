#include "leader/tables/mark_records.h"

#include <unordered_set>

#include "base/log.h"
#include "job/versions.h"

namespace prefixsort {
namespace {

constexpr const char* kKind = "marks";
// Up to this size a record takes in those before it, so that single deletes leave few for nodes to fetch.
constexpr uint64_t kSmallBytes = 16 << 10;

pb::MarkRecord read(const Records& records, uint64_t id) {
  std::optional<pb::MarkRecord> record = records.get<pb::MarkRecord>(kKind, id);
  if (!record) fail(Fault::kMissing, "the cluster no longer has this version's list of removed keys");
  return *std::move(record);
}

bool is_open(const Records& records, uint64_t job) {
  return records.jobs().contains(job) && records.job(job).state() <= pb::JOB_RUNNING;
}

std::string secret_of(const Records& records, const std::string& table) {
  // The same for all first merges that begin together.
  static const std::string fresh = new_mark_secret();
  for (uint64_t id = current_inheritance(records, table).marks().last(); id != 0;) {
    const pb::MarkRecord record = read(records, id);
    if (!record.steps().empty()) return record.steps().rbegin()->secret();
    id = record.before().empty() ? 0 : *record.before().rbegin();
  }
  return fresh;
}

// A long list leaves the leader as much again, so that it does not crowd out jobs or other tables' deletes.
void stage(LeaderContext& context, const pb::MarkRequest& request) {
  const uint64_t job = request.stage().staged_for();
  if (context.records.has(kKind, request.id())) return;
  if (!is_open(context.records, job)) fail(Fault::kCancelled, "the job has ended");
  const bool is_first = request.stage().before().empty();
  context.memory.check(is_first ? 2 * request.whole_bytes() : request.stage().ByteSizeLong());
  context.records.write(Records::Change().put(kKind, request.id(), request.stage()), {job, Counter::kLoad});
}

// Replaces the last of the records before it by that one's contents, for as long as the whole stays small.
void take_in_small(const Records& records, pb::MarkRecord& record) {
  while (!record.before().empty()) {
    const uint64_t last = *record.before().rbegin();
    if (record.ByteSizeLong() + records.stored_bytes(kKind, last) > kSmallBytes) return;
    pb::MarkRecord earlier = read(records, last);
    record.mutable_before()->RemoveLast();
    record.mutable_before()->MergeFrom(earlier.before());
    earlier.mutable_steps()->MergeFrom(record.steps());
    record.mutable_steps()->Swap(earlier.mutable_steps());
  }
}

}  // namespace

pb::Inheritance current_inheritance(const Records& records, const std::string& table) {
  const auto found = records.tables().find(table);
  return found == records.tables().end() ? pb::Inheritance()
                                         : records.job(current_version(found->second).job()).inheritance();
}

pb::MarkRecord serve_marks(LeaderContext& context, const pb::MarkRequest& request) {
  if (request.has_read()) return read(context.records, request.id());
  pb::MarkRecord reply;
  if (request.has_stage()) stage(context, request);
  if (request.has_secret_of()) reply.add_steps()->set_secret(secret_of(context.records, request.secret_of()));
  return reply;
}

pb::MarkLog join_marks(LeaderContext& context, const pb::MarkLog& base, const MarkSteps& steps,
                       const pb::MarkLog& staged, Charge charge) {
  constexpr uint64_t kMostRecordBytes = 128 << 10;
  Records& records = context.records;
  pb::MarkLog lost;
  lost.set_lost(true);
  pb::MarkLog joined = base;
  joined.set_bytes(base.bytes() + staged.bytes());
  for (const pb::MarkStep& step : steps) joined.set_bytes(joined.bytes() + step.ByteSizeLong());
  if (base.lost() || staged.lost()) return lost;
  if (joined.bytes() == base.bytes()) return base;
  if (joined.bytes() > most_mark_bytes(context.host.cluster->memory_bytes)) return lost;
  pb::MarkRecord record;
  if (base.last() != 0) record.add_before(base.last());
  // A job's id has 48 bits. A leader that took the job over writes the same records anew.
  uint64_t id = charge.job;
  const auto write = [&] {
    joined.set_last(id += uint64_t{1} << 48);
    records.write(Records::Change().put(kKind, id, std::exchange(record, {})), charge);
    record.add_before(id);
  };
  try {
    for (const pb::MarkStep& step : steps) {
      *record.add_steps() = step;
      if (record.ByteSizeLong() > kMostRecordBytes || &step == &steps.back()) write();
    }
    if (staged.last() == 0) return joined;
    record.add_before(staged.last());
    // What is taken in is written again, and only as `load` does that cost the bound nothing.
    if (charge.counter == Counter::kLoad) take_in_small(records, record);
    write();
  } catch (const Error& error) {
    if (!records.sound()) throw;
    log("marks_lost", "{}", error.what());
    return lost;
  }
  return joined;
}

void MarkSweeper::sweep(Records& records) try {
  constexpr size_t kRecordsPerWrite = 64;
  if (std::exchange(swept_version_, records.version()) == records.version()) return;
  const Ids stored = records.jobs_with(kKind);
  if (stored.empty()) return links_.clear();
  Ids unvisited;
  for (const uint64_t id : stored) {
    const auto [entry, is_new] = links_.try_emplace(id);
    if (is_new) {
      const pb::MarkRecord record = read(records, id);
      *entry->second.mutable_before() = record.before();
      entry->second.set_staged_for(record.staged_for());
    }
    if (is_open(records, entry->second.staged_for())) unvisited.push_back(id);
  }
  // A version has its manifest for as long as it is kept or read.
  for (const auto& [id, job] : records.jobs()) {
    if (job.state() <= pb::JOB_RUNNING) unvisited.push_back(job.marks().last());
    if (const uint64_t last = job.inheritance().marks().last(); last != 0 && records.has("manifest", id))
      unvisited.push_back(last);
  }
  std::unordered_set<uint64_t> needed;
  while (!unvisited.empty()) {
    const auto found = links_.find(unvisited.back());
    unvisited.pop_back();
    if (found != links_.end() && needed.insert(found->first).second)
      unvisited.insert(unvisited.end(), found->second.before().begin(), found->second.before().end());
  }
  Records::Change change;
  for (size_t count = 0; const uint64_t id : stored) {
    if (needed.contains(id) || ++count > kRecordsPerWrite) continue;
    change.drop(kKind, id);
    links_.erase(id);
  }
  if (!change.empty()) records.write(change, {});
} catch (const Error& error) {
  if (!records.sound()) throw;
  log("marks_kept", "{}", error.what());
}

}  // namespace prefixsort
