#include "client/reading/view_cache.h"

#include <set>

#include "catalog/boot_clock.h"

namespace prefixsort {
namespace {

constexpr int64_t kUnusedMs = 60'000;
constexpr size_t kManyNodes = 16;

std::unique_lock<std::timed_mutex> await_turn(std::timed_mutex& fetching) {
  std::unique_lock turn(fetching, std::chrono::milliseconds(kClientPatienceMs - 1000));
  if (!turn) fail(Fault::kUnreachable, "no leader of the cluster answers; see `prefixsort cluster status`");
  return turn;
}

}  // namespace

ViewCache::Ranges::Ranges(pb::TableView fetched) : view(std::move(fetched)), splitters(view.splitters()) {
  constexpr uint64_t kBytesPerRange = 320;
  bytes = view.ByteSizeLong() + (2 * splitters.bytes()) + (kBytesPerRange * (view.ranges_size() + 4));
}

ViewCache::~ViewCache() {
  is_closing_ = true;
  *host_.free_bytes += lent_bytes_;
}

AskOptions ViewCache::ask_options() {
  const auto check = [this] {
    if (is_closing_) fail(Fault::kCancelled, "the client is closing");
  };
  return {.check = check, .takes_stand_in = true};
}

uint64_t ViewCache::outlines_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [name, table] : tables_) {
    if (!table->value) continue;
    bytes += table->value->bytes;
    if (table->taken_down && !table->value->view.taken_down().has_list()) bytes += table->taken_down->bytes;
  }
  return bytes;
}

uint64_t ViewCache::lists_bytes(const TakenDown* but) const {
  std::set<const TakenDown*> seen = {nullptr, but};
  uint64_t bytes = 0;
  for (const auto& [name, table] : tables_) {
    if (table->value && table->value->view.taken_down().has_list() &&
        seen.insert(table->taken_down.get()).second)
      bytes += table->taken_down->bytes;
  }
  return bytes;
}

std::optional<SharedView> ViewCache::open(const std::string& name, const KeyBounds& bounds) {
  const int64_t now_ms = boot_ms();
  std::unique_lock lock(mutex_);
  auto found = tables_.find(name);
  if (found == tables_.end()) {
    std::erase_if(tables_,
                  [](const auto& entry) { return entry.second.use_count() == 1 && !entry.second->value; });
    if (outlines_bytes() > host_.view_bytes / 2) return std::nullopt;
    found = tables_.emplace(name, std::make_shared<Table>()).first;
  }
  const std::shared_ptr<Table> table = found->second;
  if (!host_.is_current(table->stamp)) {
    const uint64_t ticket = tickets_;
    lock.unlock();
    fetch_outline(name, *table, ticket);
    lock.lock();
  }
  table->used_ms = now_ms;
  const bool is_due = !table->taken_down || now_ms - table->asked_ms > refresh_ms_;
  const bool refreshes = is_due && !std::exchange(table->is_refreshing, true);
  const std::shared_ptr<const Ranges> outline = table->value;
  SharedView view{.head = {outline, &outline->view}, .taken_down = table->taken_down};
  lock.unlock();
  if (refreshes) refreshing_.post([=, this] { refresh(name, *table); });
  if (!view.taken_down) return std::nullopt;
  if (!view.head->tables().empty()) return view;

  for (auto [number, last] = outline->splitters.ranges_within(bounds.from, bounds.to); number <= last;
       ++number) {
    const std::shared_ptr<const Ranges> ranges = group(outline->view, number);
    if (!ranges) return std::nullopt;
    for (auto [at, end] = ranges->splitters.ranges_within(bounds.from, bounds.to); at <= end; ++at) {
      const pb::RangeView& range = ranges->view.ranges(static_cast<int>(at));
      if (range.parts() == 0) continue;
      if (range.holders().empty() || range.unreadable()) return std::nullopt;  // it may be back by now
      view.ranges.push_back(&range);
    }
    view.owners.push_back(ranges);
  }
  return view;
}

// Reads that wait together share the next fetch. One that was under way when they began may miss a change.
void ViewCache::fetch_outline(const std::string& name, Table& table, uint64_t after_ticket) {
  const auto turn = await_turn(table.fetching);
  const int64_t asked_ms = boot_ms();
  std::unique_lock lock(mutex_);
  const bool is_fresh = asked_ms - table.asked_ms <= refresh_ms_;
  if (table.ticket > after_ticket || (is_fresh && host_.is_current(table.stamp))) return;
  const uint64_t ticket = ++tickets_;
  std::shared_ptr<const Ranges> outline = table.value;
  lock.unlock();

  pb::Request request;
  request.mutable_open_table()->set_name(name);
  request.mutable_open_table()->set_held_outline(outline ? outline->view.checksum() : 0);
  auto view = client_.ask<pb::TableView>(request, ask_options());
  const Stamp stamp{view.epoch(), view.sequence()};
  const bool hides_others =
      view.has_summary() && (!outline || view.summary().takedowns() != outline->view.summary().takedowns());
  const auto taken_down = hides_others && !view.taken_down().has_list()
                              ? share_taken_down(client_, view.taken_down(), {})
                              : nullptr;
  if (view.has_summary()) outline = std::make_shared<Ranges>(std::move(view));
  if (!outline || (outline->view.tables().empty() &&
                   std::cmp_not_equal(outline->view.groups_size(), outline->splitters.size() + 1)))
    fail(Fault::kCorrupt, "the outline of table {} does not add up", name);

  lock.lock();
  table.value = std::move(outline);
  if (hides_others) table.taken_down = taken_down;
  table.stamp = stamp;
  table.ticket = ticket;
  table.asked_ms = asked_ms;
}

// Learns where copies have gone, or fetches a long list of takedowns.
void ViewCache::refresh(const std::string& name, Table& table) {
  std::shared_ptr<const Ranges> outline;
  std::shared_ptr<const TakenDown> taken_down;
  try {
    fetch_outline(name, table, UINT64_MAX);
    if (const std::lock_guard lock(mutex_); !table.taken_down) outline = table.value;
    if (outline) taken_down = share_taken_down(client_, outline->view.taken_down(), ask_options());
  } catch (const Error&) {
    // A read that needs it will ask, and tell its client.
  }
  const std::lock_guard lock(mutex_);
  if (taken_down && outline->view.summary().takedowns() == table.value->view.summary().takedowns() &&
      lists_bytes(taken_down.get()) <= host_.view_bytes / 2)
    table.taken_down = std::move(taken_down);
  table.is_refreshing = false;
}

// Null if the version has been cleared away.
std::shared_ptr<const ViewCache::Ranges> ViewCache::group(const pb::TableView& outline, uint32_t number) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Slot>& listed = groups_[outline.groups(static_cast<int>(number))];
  if (!listed) listed = std::make_shared<Slot>();
  listed->used_ms = boot_ms();
  if (listed->value) return listed->value;
  const std::shared_ptr<Slot> slot = listed;
  lock.unlock();
  const auto turn = await_turn(slot->fetching);
  if (slot->value) return slot->value;
  std::shared_ptr<const Ranges> ranges;
  try {
    ranges = std::make_shared<Ranges>(fetch_group(outline, number));
  } catch (const Error& error) {
    if (error.fault() == Fault::kMissing) return nullptr;
    throw;
  }
  if (std::cmp_not_equal(ranges->view.ranges_size(), ranges->splitters.size() + 1))
    fail(Fault::kCorrupt, "the view of table {} does not add up", outline.summary().name());
  lock.lock();
  slot->value = ranges;
  groups_bytes_ += ranges->bytes;
  const uint64_t room_bytes =
      host_.view_bytes - pages_.bytes() - std::min(tables_bytes(), host_.view_bytes / 2);
  for (int64_t unused_ms = kUnusedMs; groups_bytes_ > room_bytes && unused_ms > 0;)
    drop_groups(unused_ms /= 2);
  return ranges;
}

// Among many nodes, each group has one that fetches it for all the others.
pb::TableView ViewCache::fetch_group(const pb::TableView& outline, uint32_t number) {
  pb::Request request;
  pb::OpenGroup& wanted = *request.mutable_open_group();
  wanted.set_job(outline.summary().job());
  wanted.set_number(number);
  if (const size_t nodes = client_.node_count(); nodes > kManyNodes) {
    const auto patience_ms = static_cast<int64_t>(30 + nodes);
    wanted.set_checksum(outline.groups(static_cast<int>(number)));
    Calls calls(client_.network(), [] {});
    calls.start(0, static_cast<NodeId>(wanted.checksum() % nodes), request, {.timeout_ms = patience_ms});
    if (const Reply reply = calls.next().reply; !reply.error) return parse<pb::TableView>(reply.body);
    wanted.clear_checksum();
  }
  return client_.ask<pb::TableView>(request, ask_options());
}

void ViewCache::drop_groups(int64_t unused_ms) {
  std::erase_if(groups_, [&, now_ms = boot_ms()](const auto& entry) {
    const Slot& slot = *entry.second;
    if (entry.second.use_count() > 1 || now_ms - slot.used_ms < unused_ms) return false;
    groups_bytes_ -= slot.value ? slot.value->bytes : 0;
    return true;
  });
}

void ViewCache::tidy() {
  constexpr int64_t kReplacedMs = 2'000;
  const int64_t now_ms = boot_ms();
  const std::lock_guard lock(mutex_);
  std::erase_if(tables_, [&](const auto& entry) {
    return entry.second.use_count() == 1 && now_ms - entry.second->used_ms > kUnusedMs;
  });
  for (const auto& [name, table] : tables_) {
    if (!table->value) continue;
    for (const uint64_t checksum : table->value->view.groups())
      if (const auto found = groups_.find(checksum); found != groups_.end()) found->second->used_ms = now_ms;
  }
  drop_groups(kReplacedMs);
  const auto bytes = static_cast<int64_t>(tables_bytes() + groups_bytes_ + pages_.bytes());
  *host_.free_bytes -= bytes - std::exchange(lent_bytes_, bytes);
}

}  // namespace prefixsort
