#include "client/reading/takedown_watch.h"

#include <algorithm>

#include "catalog/boot_clock.h"

namespace prefixsort {
namespace {

constexpr int64_t kPatienceMs = 1'500;
// A read goes on at most of its pace while nobody answers.
constexpr int64_t kAfterSilenceMs = 5'000;

// With a reader on every node, the leader gets at most 200 questions a second.
int64_t gap_ms(size_t nodes) { return std::max<int64_t>(1'000, 5 * static_cast<int64_t>(nodes)); }

}  // namespace

TakedownWatch::TakedownWatch(ClusterClient& client, const pb::TableView& opened, const pb::Bounds& bounds)
    : client_(client),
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
  if (boot_ms() < next_ms_) return changed_;
  const AskOptions options{.patience_ms = kPatienceMs, .takes_stand_in = true};
  try {
    const auto view = client_.ask<pb::TableView>(request_, options);
    if (!tables_.empty() && !std::ranges::equal(view.tables(), tables_)) has_lost_its_tables_ = true;
    if (view.summary().takedowns() != request_.open_table().held_takedowns())
      changed_ = share_taken_down(client_, view.taken_down(), options);
    request_.mutable_open_table()->set_held_takedowns(view.summary().takedowns());
    next_ms_ = boot_ms() + gap_ms(client_.node_count());
  } catch (const Error& error) {
    // A list that has changed while it was fetched is asked for again at the next look.
    if (error.fault() != Fault::kConflict) next_ms_ = boot_ms() + kAfterSilenceMs;
  }
  return changed_;
}

void TakedownGuard::look(std::string_view key) {
  bytes_ = 0;
  std::shared_ptr<const TakenDown> hidden = watch_->changed();
  if (hidden == hidden_) return;
  matcher_.emplace(hidden->keys, key);
  hidden_ = std::move(hidden);
}

void TakedownGuard::refuse() const {
  fail(Fault::kFailed, "some keys of {} were taken down during this read; read it again", watch_->name());
}

}  // namespace prefixsort
