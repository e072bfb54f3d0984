#include "log/leader/ledger.h"

#include <array>

#include "format/fixed_record.h"

namespace prefixsort {
namespace {

constexpr std::string_view kPrefix = "log/";
constexpr std::string_view kTablePrefix = "log/table/";
constexpr std::string_view kPostsPrefix = "log/posts/";
// More would make each commit larger, and fewer would make many records, which slow an election.
constexpr int kPostsInRecord = 64;
constexpr size_t kMostRecordsDropped = 256;  // by one write

std::string key_of(std::string_view prefix, uint64_t number) {
  return fmt::format("{}{:016x}", prefix, number);
}
uint64_t number_in(const std::string& key) {
  return std::stoull(key.substr(key.rfind('/') + 1), nullptr, 16);
}

template <typename Record>
Record parse_record(const std::string& value) {
  Record record;
  if (!record.ParseFromString(value)) fail(Fault::kCorrupt, "a record of the log does not parse");
  return record;
}

bool needs_log(const wal::Table& table) { return table.trimmed().position() < table.latest().position(); }

void add_post(wal::Table& table, const PostSummary& post) {
  if (!needs_log(table)) table.set_needed_from(post.start);
  wal::Sum& sum = *table.mutable_latest();
  sum.set_position(post.position);
  sum.set_posts(sum.posts() + 1);
  sum.set_keys(sum.keys() + post.added.keys);
  sum.set_bytes(sum.bytes() + post.added.bytes);
  sum.set_digest(sum.digest() + post.added.digest);
  sum.set_tombstones(sum.tombstones() + post.tombstones);
  if (post.is_barrier) sum.set_last_barrier(post.position);
}

}  // namespace

PostSummary PostSummary::of(uint64_t id, const PostContent& content) {
  Totals added;
  Totals removed;
  for_each_line(content, [&](std::string_view line, bool is_tombstone) {
    (is_tombstone ? removed : added).add(line, 1);
  });
  const std::array all = {content.table, added.digest, removed.digest, uint64_t{content.is_barrier}};
  return {id, checksum(bytes_of(all)), content.table, added, removed.keys, content.is_barrier};
}

wal::Head head_between(LogPosition start, LogPosition end, const std::deque<wal::File>& files) {
  wal::Head head;
  head.set_start(start);
  head.set_end(end);
  LogPosition reached = start;
  for (const wal::File& file : files) {
    if (file.end() <= start || reached == end) continue;
    invariant(head.files().empty() ? file.start() <= start : file.start() == reached, "the log has no gap");
    reached = std::min(file.end(), end);
    *head.add_files() = file;
    head.mutable_files()->rbegin()->set_end(reached);
  }
  invariant(reached == end, "all of the log is in files");
  return head;
}

LogLedger::LogLedger(const RecordMap& records, int64_t kept_ms, int64_t now_ms) : kept_ms_(kept_ms) {
  apply(records);
  zero_ms_ = now_ms - head_.clock_ms();
}

std::optional<LogLedger::Known> LogLedger::find(uint64_t id) const {
  const auto found = ids_.find(id);
  return found == ids_.end() ? std::nullopt : std::optional(found->second);
}

bool LogLedger::has_old_ids(int64_t now_ms) const {
  return !posts_.empty() && posts_.begin()->second.clock_ms() + kept_ms_ < now_ms - zero_ms_;
}

RecordMap LogLedger::propose(std::span<const PostSummary> posts, const Trims& trims,
                             const std::deque<wal::File>& files, int64_t now_ms) const {
  LogPosition end = head_.end();
  for (const PostSummary& post : posts) {
    invariant(std::exchange(end, post.position) == post.start, "posts are committed in a row");
    invariant(!ids_.contains(post.id), "a post is committed once");
  }
  RecordMap changes;
  const Tables tables = change_tables(posts, trims);
  for (const auto& [id, table] : tables)
    changes[key_of(kTablePrefix, id)] = table ? table->SerializeAsString() : "";
  wal::Head head = head_between(trims.empty() ? head_.start() : find_start(tables, end), end, files);
  head.set_clock_ms(std::max<int64_t>(1, now_ms - zero_ms_));  // an empty value would remove the record
  head.set_forgotten(head_.forgotten());
  change_ids(posts, head, changes);
  changes[kLogHeadKey] = head.SerializeAsString();
  return changes;
}

LogLedger::Tables LogLedger::change_tables(std::span<const PostSummary> posts, const Trims& trims) const {
  Tables changed;
  for (const auto& [id, trim] : trims) {
    const auto found = tables_.find(id);
    if (found == tables_.end()) continue;
    wal::Table table = found->second;
    const LogPosition through = trim.through.position();
    invariant(through <= table.latest().position(), "only committed posts are trimmed");
    if (through > std::max(table.trimmed().position(), table.needed_from())) {
      *table.mutable_trimmed() = trim.through;
      table.set_needed_from(through);
    }
    changed[id] = trim.forgets_table && !needs_log(table) ? std::nullopt : std::optional(table);
  }
  for (const PostSummary& post : posts) {
    const auto [entry, is_first] = changed.try_emplace(post.table);
    std::optional<wal::Table>& table = entry->second;
    if (is_first && tables_.contains(post.table)) table = tables_.at(post.table);
    add_post(table ? *table : table.emplace(), post);
  }
  return changed;
}

LogPosition LogLedger::find_start(const Tables& changed, LogPosition end) const {
  LogPosition start = end;
  const auto consider = [&](const wal::Table& table) {
    if (needs_log(table)) start = std::min(start, table.needed_from());
  };
  for (const auto& [id, table] : tables_)
    if (!changed.contains(id)) consider(table);
  for (const auto& [id, table] : changed)
    if (table) consider(*table);
  invariant(start >= head_.start(), "what was trimmed is not needed again");
  return start;
}

void LogLedger::change_ids(std::span<const PostSummary> posts, wal::Head& head, RecordMap& changes) const {
  auto kept = posts_.begin();
  for (size_t dropped = 0; kept != posts_.end() && dropped < kMostRecordsDropped; ++kept, ++dropped) {
    if (kept->second.clock_ms() + kept_ms_ >= head.clock_ms()) break;
    changes[key_of(kPostsPrefix, kept->first)] = "";
    head.set_forgotten(*kept->second.positions().rbegin());
  }
  if (posts.empty()) return;
  wal::Posts record;
  if (kept != posts_.end() && posts_.rbegin()->second.ids_size() < kPostsInRecord)
    record = posts_.rbegin()->second;
  record.set_clock_ms(head.clock_ms());
  for (const PostSummary& post : posts) {
    record.add_ids(post.id);
    record.add_digests(post.digest);
    record.add_positions(post.position);
  }
  changes[key_of(kPostsPrefix, record.positions(0))] = record.SerializeAsString();
}

void LogLedger::apply(const RecordMap& changes) {
  for (auto change = changes.lower_bound(std::string(kPrefix));
       change != changes.end() && change->first.starts_with(kPrefix); ++change) {
    const auto& [key, value] = *change;
    if (key == kLogHeadKey) {
      head_ = parse_record<wal::Head>(value);
    } else if (key.starts_with(kPostsPrefix)) {
      apply_ids(number_in(key), value);
    } else if (value.empty()) {
      tables_.erase(number_in(key));
    } else {
      tables_[number_in(key)] = parse_record<wal::Table>(value);
    }
  }
}

void LogLedger::apply_ids(LogPosition name, const std::string& value) {
  wal::Posts& record = posts_[name];
  if (value.empty()) {
    for (const uint64_t id : record.ids()) ids_.erase(id);
    posts_.erase(name);
    return;
  }
  const int known = record.ids_size();
  record = parse_record<wal::Posts>(value);
  if (record.ids().empty() || record.digests_size() != record.ids_size() ||
      record.positions_size() != record.ids_size())
    fail(Fault::kCorrupt, "a record of the log's posts is damaged");
  for (int post = known; post < record.ids_size(); ++post)
    ids_[record.ids(post)] = {record.digests(post), record.positions(post)};
}

}  // namespace prefixsort
