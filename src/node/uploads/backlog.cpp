#include "node/uploads/backlog.h"

#include <algorithm>

namespace prefixsort {

void Backlog::add(const std::shared_ptr<Incoming>& call, int64_t patience_ms) {
  const std::lock_guard lock(mutex_);
  entries_.push_back({call, patience_ms});
}

void Backlog::check(int64_t patience_ms) const {
  if (overdue_age_ms_ > patience_ms) throw Error(refusal_);
}

void Backlog::age(int64_t passed_ms) {
  const std::lock_guard lock(mutex_);
  entries_.remove_if([](const Entry& entry) { return entry.call.expired(); });
  int64_t oldest_ms = 0;
  for (Entry& entry : entries_) {
    entry.age_ms += passed_ms;
    if (entry.age_ms <= entry.patience_ms) continue;
    oldest_ms = std::max(oldest_ms, entry.age_ms);
    const bool is_news = entry.age_ms - passed_ms <= entry.patience_ms;
    if (const auto call = entry.call.lock(); call && is_news) call->refuse(refusal_);
  }
  overdue_age_ms_ = oldest_ms;
}

}  // namespace prefixsort
