#include "job/copies/refusals.h"

#include <algorithm>

namespace prefixsort {
namespace {

// A refusal can take long on a busy machine, so its copy's time counts. But one refusal says nothing of other
// disks, so it counts for only a part of any wait for room.
constexpr int64_t kMostRefusalMs = 12'000;
// A slower one is progress, since a wait could run out before the next.
constexpr int64_t kMostLuckyCopyMs = 5'000;

}  // namespace

void Refusals::note_end(const Outcome& outcome, NodeId target, int64_t began_ms, int64_t now_ms) {
  running_since_ms_.extract(began_ms);
  if (!outcome.error) {
    // Copies that race for a disk's last room mostly fail together, and one gets it at some random time. That
    // disk has room again only if it takes a second.
    if (stretch_ && stretch_->targets.erase(target) > 0 && now_ms - began_ms < kMostLuckyCopyMs) return;
    stretch_.reset();
    succeeded_ms_ = now_ms;
  } else if (outcome.error->fault() == Fault::kDisk) {
    const int64_t since_ms = std::max(began_ms, stretch_ ? stretch_->last_ms : succeeded_ms_);
    if (!stretch_) stretch_ = Stretch{since_ms};
    stretch_->first_ms += std::max<int64_t>(0, now_ms - since_ms - kMostRefusalMs);
    stretch_->last_ms = now_ms;
    stretch_->last = outcome.error->what();
    stretch_->targets.insert(target);
  }
}

pb::DiskRefusal Refusals::describe(int64_t now_ms) const {
  pb::DiskRefusal refusal;
  if (!stretch_) return refusal;
  const int64_t ended_ms =
      std::min(stretch_->last_ms, running_since_ms_.empty() ? INT64_MAX : *running_since_ms_.begin());
  refusal.set_error(stretch_->last);
  refusal.set_lasted_ms(std::max<int64_t>(0, ended_ms - stretch_->first_ms));
  refusal.set_ended_ago_ms(now_ms - ended_ms);
  return refusal;
}

}  // namespace prefixsort
