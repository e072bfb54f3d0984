#include "client/reading/takedown_watch.h"

#include <algorithm>

#include "catalog/boot_clock.h"

namespace prefixsort {
namespace {

constexpr int64_t kPatienceMs = 60'000;  // as long as a read waits for a silent holder

// With a reader on every node, the leader gets at most 200 questions a second.
int64_t gap_ms(size_t nodes) { return std::max<int64_t>(1'000, 5 * static_cast<int64_t>(nodes)); }

// Changes every few milliseconds, and is cheap enough to read for each key.
int64_t clock_tick() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return (now.tv_sec * 1'000'000'000) + now.tv_nsec;
}

}  // namespace

TakedownWatch::TakedownWatch(ClusterClient& client, const pb::TableView& opened, const pb::Bounds& bounds,
                             std::function<void()> check)
    : client_(client),
      options_{.patience_ms = kPatienceMs, .check = std::move(check), .takes_stand_in = true},
      tables_(opened.tables().begin(), opened.tables().end()),
      next_ms_(boot_ms() + gap_ms(client.node_count())) {
  pb::OpenTable& open = *request_.mutable_open_table();
  open.set_name(opened.summary().name());
  open.mutable_version()->set_job(opened.summary().job());
  open.set_held_takedowns(opened.summary().takedowns());
  *open.mutable_bounds() = bounds;
}

std::shared_ptr<const TakenDown> TakedownWatch::changed() {
  const std::lock_guard lock(mutex_);
  while (boot_ms() >= next_ms_) ask();
  return changed_;
}

std::shared_ptr<const TakenDown> TakedownWatch::changed_by_now() {
  std::unique_lock lock(mutex_);
  next_ms_ = 0;
  lock.unlock();
  return changed();
}

pb::TableView TakedownWatch::as_heard() {
  const std::lock_guard lock(mutex_);
  pb::TableView view;
  view.mutable_summary()->set_name(name());
  view.mutable_summary()->set_job(request_.open_table().version().job());
  view.mutable_summary()->set_takedowns(request_.open_table().held_takedowns());
  if (covers_its_tables()) view.mutable_tables()->Assign(tables_.begin(), tables_.end());
  return view;
}

void TakedownWatch::ask() {
  if (failure_) throw Error(*failure_);
  try {
    const auto view = client_.ask<pb::TableView>(request_, options_);
    if (!tables_.empty() && !std::ranges::equal(view.tables(), tables_)) has_lost_its_tables_ = true;
    if (view.summary().takedowns() != request_.open_table().held_takedowns())
      changed_ = share_taken_down(client_, view.taken_down(), options_);
    request_.mutable_open_table()->set_held_takedowns(view.summary().takedowns());
  } catch (const Error& error) {
    if (error.fault() == Fault::kConflict) return;  // the list has changed while it was fetched
    // A leader of an earlier release takes this for an opening, and the table may have been removed.
    if (error.fault() != Fault::kMissing) {
      failure_.emplace(error.fault(), fmt::format("cannot tell whether keys of {} have been taken down: {}",
                                                  name(), error.what()));
      throw Error(*failure_);
    }
  }
  next_ms_ = boot_ms() + gap_ms(client_.node_count());
}

void TakedownGuard::pass(std::string_view key) {
  if (const int64_t tick = clock_tick(); std::exchange(looked_tick_, tick) != tick) look();
  for (auto& [watch, heard] : heard_) heard.matcher.reset();  // keys come in any order
  match(key);
}

void TakedownGuard::pass_lines(std::string_view lines) {
  if (lines.empty()) return;
  look();
  size_t at = std::exchange(owes_line_end_, !lines.ends_with('\n')) ? 1 : 0;
  while (!heard_.empty() && at < lines.size()) {
    const size_t end = std::min(lines.find('\n', at), lines.size());
    match(lines.substr(at, end - at).substr(key_column_));
    at = end + 1;
  }
}

void TakedownGuard::write_lines(std::string_view lines, const std::function<void(std::string_view)>& write) {
  constexpr size_t kPieceBytes = 64 << 10;
  while (!lines.empty()) {
    const std::string_view piece = lines.substr(0, std::min(lines.find('\n', kPieceBytes), lines.size()) + 1);
    pass_lines(piece);
    write(piece);
    lines.remove_prefix(piece.size());
  }
}

bool TakedownGuard::look() {
  bool has_news = false;
  for (const std::shared_ptr<TakedownWatch>& watch : watches_) {
    if (std::shared_ptr<const TakenDown> hidden = watch ? watch->changed() : nullptr) {
      Heard& heard = heard_[watch.get()];
      if (hidden != heard.hidden) {
        has_news = has_news || !hidden->keys.empty();
        heard.matcher.reset();
        heard.hidden = std::move(hidden);
      }
    }
    if (watch && watch->covers_its_tables()) break;
  }
  return has_news;
}

void TakedownGuard::match(std::string_view key) {
  for (auto& [watch, heard] : heard_) {
    if (!heard.matcher) heard.matcher.emplace(heard.hidden->keys, key);
    if (heard.matcher->matches(key))
      fail(Fault::kFailed, "some keys of {} were taken down during this read; read it again",
           watches_.front()->name());
  }
}

}  // namespace prefixsort
