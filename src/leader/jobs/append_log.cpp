#include "leader/jobs/append_log.h"

#include <algorithm>

#include "base/haste.h"
#include "job/versions.h"

namespace prefixsort {
namespace {

constexpr std::string_view kKind = "appended";

bool is_discarded(const Records& records, const pb::AppendRecord& posts) {
  const pb::Table table = records.table_or_empty(posts.table());
  return current_version(table).first_append() != posts.first_append() ||
         is_rolled_back(table, posts.version());
}

}  // namespace

AppendLog::AppendLog(LeaderEnv& host, Records& records) : host_(host), records_(records) {
  if (const Ids numbers = records.jobs_with(kKind); !numbers.empty()) first_ = std::ranges::min(numbers);
}

pb::AppendRecord AppendLog::record(uint64_t number) const {
  return records_.get<pb::AppendRecord>(kKind, number).value_or(pb::AppendRecord());
}

void AppendLog::catch_up() {
  for (uint64_t number = first_ + seen_ms_.size(); records_.has(kKind, number); ++number) {
    const pb::AppendRecord latest = record(number);
    for (const uint64_t id : latest.ids()) numbers_[id] = number;
    seen_ms_.push_back(host_.steady_ms());
  }
}

uint64_t AppendLog::ticket() {
  catch_up();
  return first_ + seen_ms_.size();
}

pb::PostStates AppendLog::find(const pb::Posts& posts) {
  pb::PostStates states;
  states.set_ticket(ticket());
  for (const pb::Post& post : posts.posts()) {
    pb::PostStates::State& state = *states.add_states();
    const auto found = numbers_.find(post.id());
    state.set_is_too_late(found == numbers_.end() && post.ticket() < first_);
    if (found == numbers_.end()) continue;
    const pb::AppendRecord earlier = record(found->second);
    const auto position = std::ranges::find(earlier.ids(), post.id()) - earlier.ids().begin();
    state.set_had_other_lines(earlier.digests(static_cast<int>(position)) != post.digest());
    // One that was committed during this request has taken effect, whatever came next.
    state.set_is_discarded(found->second < post.ticket() && is_discarded(records_, earlier));
    state.set_job(earlier.job());
    state.set_version(earlier.version());
  }
  return states;
}

void AppendLog::check(const pb::Posts& posts) {
  const pb::PostStates found = find(posts);
  if (std::ranges::any_of(found.states(), &pb::PostStates::State::ByteSizeLong))
    fail(Fault::kTaken, "one of its posts may have been committed already");
}

void AppendLog::check_room() {
  catch_up();
  constexpr uint64_t kPostBytes = 64;
  constexpr uint64_t kRecordBytes = 256;
  if ((kPostBytes * numbers_.size()) + (kRecordBytes * seen_ms_.size()) > host_.cluster->memory_bytes / 16)
    fail(Fault::kFailed, "the ids of recent appends fill a 16th of --memory; try again later, or raise it");
}

void AppendLog::add(const pb::JobRecord& job, Records::Change& change) {
  check(job.spec().append());
  pb::AppendRecord record;
  record.set_job(job.id());
  record.set_version(job.version());
  record.set_table(job.spec().table());
  record.set_first_append(
      first_append_after(current_version(records_.table_or_empty(record.table())), job.id()));
  for (const pb::Post& post : job.spec().append().posts()) {
    record.add_ids(post.id());
    record.add_digests(post.digest());
  }
  change.put(kKind, ticket(), record);
}

void AppendLog::drop_old() {
  catch_up();
  // Many go in one write. The last always stays, since it holds the count.
  constexpr size_t kBatch = 64;
  if (seen_ms_.size() <= kBatch || host_.steady_ms() - seen_ms_[kBatch - 1] < hastened(kKeptMs)) return;
  Records::Change change;
  for (size_t count = 0; count < kBatch; ++count, ++first_, seen_ms_.pop_front()) {
    const pb::AppendRecord oldest = record(first_);
    for (const uint64_t id : oldest.ids()) numbers_.erase(id);
    change.drop(kKind, first_);
  }
  records_.write(change, {});
}

}  // namespace prefixsort
