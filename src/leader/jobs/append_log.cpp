#include "leader/jobs/append_log.h"

#include <algorithm>
#include <unordered_set>

#include "base/haste.h"
#include "job/versions.h"

namespace prefixsort {
namespace {

constexpr std::string_view kKind = "appended";
constexpr std::string_view kDroppedKind = "dropped_append";  // one record, with only the times

// A submit or a restore that came since may have had the same lines in its input.
void note_fate(const Records& records, const pb::AppendRecord& posts, pb::PostStates::State& state) {
  const pb::Table table = records.table_or_empty(posts.table());
  const pb::Table::Version current = current_version(table);
  const bool is_same_line = current.first_append() == posts.first_append();
  state.set_is_discarded(current.number() < posts.version() ||
                         (is_same_line && is_rolled_back(table, posts.version())));
  state.set_is_replaced(!is_same_line && !state.is_discarded());
}

[[noreturn]] void refuse_repeat() { fail(Fault::kTaken, "one of its posts may have been committed already"); }

}  // namespace

AppendLog::AppendLog(LeaderEnv& host, Records& records) : host_(host), records_(records) {
  if (const Ids numbers = records.jobs_with(kKind); !numbers.empty()) first_ = std::ranges::min(numbers);
  catch_up();
  for (auto& [table, tickets] : tables_) tickets.least = tickets.after_append;  // removals are not recorded
  const auto dropped = records.get<pb::AppendRecord>(kDroppedKind, 0);
  if (dropped) dropped_ms_ = dropped->committed_ms();
  zero_ms_ = host.steady_ms() - std::max(stored_ms_, dropped ? dropped->latest_until_ms() : 0);
}

pb::AppendRecord AppendLog::record(uint64_t number) const {
  return records_.get<pb::AppendRecord>(kKind, number).value_or(pb::AppendRecord());
}

void AppendLog::catch_up() {
  for (uint64_t number = first_ + committed_ms_.size(); records_.has(kKind, number); ++number) {
    const pb::AppendRecord latest = record(number);
    for (const uint64_t id : latest.ids()) numbers_[id] = number;
    if (!latest.ids().empty()) tables_[latest.table()].after_append = number + 1;
    committed_ms_.push_back(latest.committed_ms());
    stored_ms_ = std::max(latest.committed_ms(), latest.latest_until_ms());
  }
}

uint64_t AppendLog::ticket() {
  catch_up();
  return first_ + committed_ms_.size();
}

// By the digests of the idempotent ones: the id of the latest post with the same lines, if it may be recent.
std::unordered_map<uint64_t, uint64_t> AppendLog::find_twins(const pb::Posts& posts) {
  std::unordered_set<uint64_t> digests;
  uint64_t from = ticket();
  for (const pb::Post& post : posts.posts()) {
    if (!post.is_idempotent()) continue;
    digests.insert(post.digest());
    from = std::min(from, post.ticket());
  }
  std::unordered_map<uint64_t, uint64_t> twins;
  for (uint64_t number = std::max(from, first_), end = ticket(); number < end; ++number) {
    const pb::AppendRecord recent = record(number);
    for (int at = 0; at < recent.ids_size(); ++at)
      if (digests.contains(recent.digests(at))) twins[recent.digests(at)] = recent.ids(at);
  }
  return twins;
}

// A record below its ticket was seen by its first look, which took the id for one that is used anew.
std::optional<uint64_t> AppendLog::number_of(const pb::Post& post) const {
  const auto found = numbers_.find(post.id());
  if (found == numbers_.end() || (found->second < post.ticket() && post.ticket() != UINT64_MAX))
    return std::nullopt;
  return found->second;
}

int64_t AppendLog::spare_ms() const {
  return dropped_ms_ ? now_ms() - *dropped_ms_ - hastened(kKeptMs) : INT64_MAX;
}

pb::PostStates AppendLog::find(const pb::Posts& posts) {
  pb::PostStates states;
  states.set_ticket(ticket());
  states.set_spare_ms(spare_ms());
  const auto twins = find_twins(posts);
  for (const pb::Post& post : posts.posts()) {
    pb::PostStates::State& state = *states.add_states();
    auto found = number_of(post) ? numbers_.find(post.id()) : numbers_.end();
    if (const auto twin = twins.find(post.digest());
        found == numbers_.end() && twin != twins.end() && numbers_.at(twin->second) >= post.ticket())
      found = numbers_.find(twin->second);
    state.set_is_too_late(found == numbers_.end() && post.ticket() < first_);
    if (found == numbers_.end()) continue;
    const pb::AppendRecord earlier = record(found->second);
    const auto position = std::ranges::find(earlier.ids(), found->first) - earlier.ids().begin();
    state.set_digest(earlier.digests(static_cast<int>(position)));
    state.set_had_other_lines(state.digest() != post.digest());
    // One that was committed during this request has taken effect, whatever came next.
    if (found->second < post.ticket()) note_fate(records_, earlier, state);
    state.set_overdue_ms(std::max<int64_t>(0, now_ms() - earlier.committed_ms() - hastened(kKeptMs)));
    state.set_job(earlier.job());
    state.set_version(earlier.version());
  }
  return states;
}

void AppendLog::check(const pb::Posts& posts) {
  const pb::PostStates found = find(posts);
  if (std::ranges::any_of(found.states(), &pb::PostStates::State::ByteSizeLong)) refuse_repeat();
}

void AppendLog::check_order(const std::string& table, const pb::Posts& posts) const {
  const auto found = tables_.find(table);
  if (found == tables_.end()) return;
  for (const pb::Post& post : posts.posts()) {
    if (post.is_idempotent() && post.ticket() < found->second.least)
      fail(Fault::kConflict, "nothing was appended: later changes of table {} came first; send it again",
           table);
  }
}

void AppendLog::note_removal(const std::string& table) {
  catch_up();
  if (const auto found = tables_.find(table); found != tables_.end())
    found->second.least = found->second.after_append;
}

bool AppendLog::has_any(const pb::Posts& posts) {
  catch_up();
  return std::ranges::any_of(posts.posts(),
                             [&](const pb::Post& post) { return number_of(post).has_value(); });
}

// Of the 16th of --memory that ids may take.
double AppendLog::fullness() const {
  constexpr uint64_t kPostBytes = 64;
  constexpr uint64_t kRecordBytes = 256;
  const uint64_t bytes = (kPostBytes * numbers_.size()) + (kRecordBytes * committed_ms_.size());
  return static_cast<double>(16 * bytes) / static_cast<double>(host_.cluster->memory_bytes);
}

void AppendLog::check_room() {
  catch_up();
  if (fullness() > 1)
    fail(Fault::kFailed, "the ids of recent appends fill a 16th of --memory; try again later, or raise it");
}

void AppendLog::add(const pb::JobRecord& job, Records::Change& change) {
  if (has_any(job.spec().append())) refuse_repeat();
  pb::AppendRecord record;
  record.set_committed_ms(now_ms());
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
  if (numbers_.empty()) return;
  // Many go in one write, so the oldest may wait a little for the others.
  constexpr size_t kBatch = 64;
  const int64_t kept_ms = hastened(kKeptMs + (fullness() > 0.5 ? kLeastSpareMs : kKeptMs));
  const int64_t slack_ms = hastened(kKeptMs) / 20;
  const size_t records = committed_ms_.size();
  size_t due = 0;
  while (due < std::min(records, kBatch) && now_ms() - committed_ms_[due] >= kept_ms) ++due;
  if (due < kBatch && now_ms() - committed_ms_.front() < kept_ms + slack_ms) due = 0;
  Records::Change change;
  if (due == records) {
    pb::AppendRecord empty;  // holds the count and the clock
    empty.set_committed_ms(now_ms());
    change.put(kKind, ticket(), empty);
  } else if (records > kBatch && now_ms() - stored_ms_ >= slack_ms) {
    pb::AppendRecord latest = record(ticket() - 1);
    stored_ms_ = now_ms();
    latest.set_latest_until_ms(stored_ms_);
    change.put(kKind, ticket() - 1, latest);
  }
  for (; due > 0; --due, ++first_, committed_ms_.pop_front()) {
    const pb::AppendRecord oldest = record(first_);
    for (const uint64_t id : oldest.ids())
      if (numbers_[id] <= first_) numbers_.erase(id);
    change.drop(kKind, first_);
    if (oldest.ids().empty()) continue;
    if (tables_[oldest.table()].after_append <= first_ + 1) tables_.erase(oldest.table());
    pb::AppendRecord times;
    times.set_committed_ms(dropped_ms_.emplace(oldest.committed_ms()));
    times.set_latest_until_ms(now_ms());
    change.put(kDroppedKind, 0, times);
  }
  if (!change.empty()) records_.write(change, {});
}

}  // namespace prefixsort
