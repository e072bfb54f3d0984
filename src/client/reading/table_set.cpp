#include "client/reading/table_set.h"

#include "base/checksum.h"
#include "base/clock.h"
#include "protocol/ids.h"

namespace prefixsort {

// Whoever may not read a name does not learn whether it exists.
TableSet::Member TableSet::open_head(ClusterClient& client, const std::string& name,
                                     const Options& options) try {
  return Member(client, name, options.bounds, options.part, options.watcher,
                OpenTable::Purpose::kReadTableOrView);
} catch (const Error& error) {
  if (error.fault() == Fault::kMissing) options.permit(name);
  throw;
}

TableSet::TableSet(ClusterClient& client, const std::string& name, const Options& options)
    : opened_(options.bounds), head_(open_head(client, name, options)) {
  if (head().tables().empty()) {
    options.permit(name);
    return;
  }
  std::ranges::for_each(head().tables(), options.permit);
  if (options.part) fail(Fault::kUsage, "{} is a view, which has no parts; read it by keys", name);
  open_tables(options);
  add_up();
}

TableSet::TableSet(ClusterClient& client, const pb::TableView& head,
                   const google::protobuf::RepeatedPtrField<pb::TableView>& tables)
    : head_(client, head) {
  for (const pb::TableView& table : tables) tables_.emplace_back(client, table);
  if (is_view()) add_up();
}

// The versions must have been current together. Otherwise keys that are merged into one table, and then
// removed from another, could be missed in both.
void TableSet::open_tables(const Options& options) try {
  ClusterClient& client = head().client();
  const auto is_current = [&](const Member& one) {
    const pb::TableSummary& opened = one.table.summary();
    return OpenTable(client, opened.name(), KeyBounds{opened_.from, opened_.from}).summary().job() ==
           opened.job();
  };
  const int64_t deadline_ms = steady_ms() + kClientPatienceMs;
  do {
    if (steady_ms() > deadline_ms)
      fail(Fault::kUnreachable, "its tables change faster than they can be opened; try again");
    tables_.clear();
    for (const std::string& table : head().tables())
      tables_.emplace_back(client, table, opened_, std::nullopt, options.watcher);
  } while (!std::all_of(tables_.begin(), std::prev(tables_.end()), is_current));
} catch (const Error& error) {
  fail(error.fault(), "cannot read view {}: {}", head().summary().name(), error.what());
}

void TableSet::add_up() {
  members_ = pointers_to(tables_);
  pb::TableSummary& sums = sums_.emplace(head().summary());
  Totals totals;
  for (const Member& one : tables_) {
    const pb::TableSummary& table = one.table.summary();
    totals += to_totals(table.totals());
    sums.set_parts(sums.parts() + table.parts());
    sums.set_job(checksum(job_name(table.job()), sums.job()));
  }
  *sums.mutable_totals() = to_message(totals);
}

std::optional<std::string> TableSet::step(const std::string& key, int64_t keys) {
  std::optional<std::string> nearest;
  for (Member* one : members_) {
    auto found = one->seeker.step(key, keys);
    if (found && (!nearest || (keys < 0) == (*found > *nearest))) nearest = std::move(found);
  }
  return nearest;
}

TableSet::Cursor::Cursor(TableSet& set, const KeyBounds& bounds)
    : memory_(set.head().client().read_budget()), at_entry_(set.members_.size()) {
  // Only the ranges within the opened bounds are known, so those need no search.
  const KeyBounds narrower{bounds.from == set.opened_.from ? "" : bounds.from,
                           bounds.to == set.opened_.to ? std::nullopt : bounds.to};
  for (Member* one : set.members_) {
    all_.emplace_back(one->table, ReadOptions{.slices = one->seeker.ranges_within(narrower),
                                              .bounds = bounds,
                                              .as_stored = set.is_view(),
                                              .sharers = static_cast<uint32_t>(at_entry_)});
    all_.back().paid_bytes = set.is_view() ? 4 * kMaxKeyBytes / at_entry_ : SIZE_MAX;
  }
  left_ = pointers_to(all_);
  if (set.is_view()) hidden_.emplace(set.head().taken_down(), bounds.from);
}

bool TableSet::Cursor::next() {
  do {
    while (at_entry_ > 0) {
      Source& one = *left_[--at_entry_];
      if (!one.next()) {
        std::erase(left_, &one);
      } else if (const size_t bytes = one.held_bytes(); bytes > one.paid_bytes) {
        memory_.take(bytes - std::exchange(one.paid_bytes, bytes));
      }
    }
    for (Source*& one : left_) {
      const Entry& entry = one->entry();
      const int order = at_entry_ == 0 ? -1 : entry.key.compare(entry_.key);
      if (order > 0) continue;
      if (order < 0) at_entry_ = 0;
      if (order < 0 || entry.count > entry_.count) entry_ = entry;
      std::swap(left_[at_entry_++], one);
    }
  } while (!left_.empty() && hidden_ && hidden_->matches(entry_.key));
  return !left_.empty();
}

Totals TableSet::Cursor::stored() const {
  Totals totals;
  for (const TableCursor& one : all_) totals += one.stored();
  return totals;
}

}  // namespace prefixsort
