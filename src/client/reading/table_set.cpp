#include "client/reading/table_set.h"

#include "base/checksum.h"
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
  try {
    std::ranges::for_each(head().tables(), options.permit);
  } catch (const std::exception&) {
    options.permit(name);  // so that the refusal names none of its tables
    fail(Fault::kForbidden, "this token is not for all tables of view {}", name);
  }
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

// The head names versions and takedowns of one moment. With later versions, keys that are merged into one
// table and then removed from another could be missed in both, and keys that came after their takedown be
// shown.
void TableSet::open_tables(const Options& options) {
  const std::string& name = head().summary().name();
  if (head().versions().size() != head().tables().size())
    fail(Fault::kFailed, "cannot read view {}: the leader is of an earlier release; upgrade it", name);
  for (int at = 0; const std::string& table : head().tables()) {
    const pb::Table::Version& version = head().versions()[at++];
    if (version.job() == 0)
      fail(Fault::kMissing, "cannot read view {}: there is no table named {}; `prefixsort ls` shows them",
           name, table);
    tables_.emplace_back(head().client(), table, opened_, std::nullopt, options.watcher,
                         OpenTable::Purpose::kRead, &version);
  }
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

TakedownWatches TableSet::takedown_watches() const {
  TakedownWatches watches = {head_.table.takedown_watch()};
  for (const Member& one : tables_) watches.push_back(one.table.takedown_watch());
  return watches;
}

bool TableSet::has_newly_hidden_keys() {
  for (const std::shared_ptr<TakedownWatch>& watch : takedown_watches()) {
    if (has_keys_hidden_by(*watch)) return true;
    if (watch->covers_its_tables()) break;
  }
  return false;
}

// More may come while a long list is looked up.
bool TableSet::has_keys_hidden_by(TakedownWatch& watch) {
  std::shared_ptr<const TakenDown> checked;
  for (auto hidden = watch.changed_by_now(); hidden != checked; hidden = watch.changed_by_now()) {
    if (has_any_of(hidden->keys, checked ? checked->keys : head().taken_down())) return true;
    checked = hidden;
  }
  return false;
}

// Each entry that `known` lacks costs a look-up.
bool TableSet::has_any_of(const HiddenKeys& hidden, const HiddenKeys& known) {
  for (const auto list : {&HiddenKeys::keys, &HiddenKeys::prefixes, &HiddenKeys::urls}) {
    std::string stem;
    KeyMatcher old(KeyList::Cursor(known.*list), KeyList::Cursor(known.*list));
    for (KeyList::Cursor listed(hidden.*list); listed.next();) {
      const std::string entry(listed.entry().key);
      if (old.seek(entry) == entry) continue;
      if (list == &HiddenKeys::urls && std::exchange(stem, stem_of(entry)) == stem_of(entry)) continue;
      KeyBounds bounds = opened_;
      bounds.keep_prefix(list == &HiddenKeys::urls ? stem : entry);
      if (list == &HiddenKeys::keys) bounds.to = entry + '\0';
      HiddenKeyMatcher matcher(hidden, bounds.from);
      for (Cursor keys(*this, bounds); keys.next();)
        if (matcher.matches(keys.entry().key)) return true;
    }
  }
  return false;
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
