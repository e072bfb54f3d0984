#include "load/transfers.h"

#include <algorithm>

namespace prefixsort {
namespace {

constexpr size_t kRemembered = 64;  // twice what can be under way
constexpr int kMostDoublings = 6;
constexpr int64_t kTimesAsQuick = 4;
constexpr int64_t kHiccupMs = 1'000;
constexpr uint64_t kThinLinkBytesPerMs = 50;  // decides where the others do not

}  // namespace

std::shared_ptr<Transfers::Transfer> Transfers::begin(NodeId from, NodeId to, uint64_t bytes, int doublings,
                                                      int64_t now_ms) {
  const std::lock_guard lock(mutex_);
  if (latest_.size() == kRemembered) latest_.pop_front();
  const int64_t patience_ms = std::max(patience_ms_, kStallMs << std::min(doublings, kMostDoublings));
  return latest_.emplace_back(std::make_shared<Transfer>(from, to, bytes, now_ms, patience_ms));
}

void Transfers::end(Transfer& transfer, bool arrived, int64_t now_ms) {
  const std::lock_guard lock(mutex_);
  transfer.ended_ms = now_ms;
  transfer.arrived = arrived;
  // If a second way was slow too, all are, and later chunks need not find that out again.
  if (arrived && transfer.patience_ms > patience_ms_ && now_ms - transfer.began_ms > patience_ms_)
    patience_ms_ = std::min(transfer.patience_ms, 2 * (now_ms - transfer.began_ms));
}

bool Transfers::is_outrun(const Transfer& transfer, int64_t now_ms) const {
  const int64_t taken_ms = now_ms - transfer.began_ms;
  const int64_t quick_ms = std::min(taken_ms - transfer.patience_ms, taken_ms / kTimesAsQuick);
  if (quick_ms <= 0) return false;
  const int votes = count_quicker(transfer, quick_ms, now_ms);
  return votes != 0 ? votes > 0 : transfer.bytes / kThinLinkBytesPerMs < static_cast<uint64_t>(quick_ms);
}

int64_t Transfers::rest_ms(const Transfer& transfer, int64_t now_ms) const {
  const int64_t taken_ms = now_ms - transfer.began_ms;
  const int64_t quick_ms = (taken_ms - kHiccupMs) / kTimesAsQuick;
  const bool lagged = quick_ms > 0 && count_quicker(transfer, quick_ms, now_ms) > 0;
  return lagged && !is_sender_at_fault(transfer) ? kTimesAsQuick * taken_ms : 0;
}

// Those to other nodes that arrived within `quick_ms`, less those that took longer or are taking longer.
int Transfers::count_quicker(const Transfer& transfer, int64_t quick_ms, int64_t now_ms) const {
  const std::lock_guard lock(mutex_);
  int votes = 0;
  for (const auto& other : latest_) {
    const bool is_copy = other->from != kNoNode;
    if (is_copy != (transfer.from != kNoNode) || other->to == transfer.to) continue;
    if (!other->arrived && (other->ended_ms || (is_copy && other->from == transfer.from))) continue;
    const auto taken_ms = static_cast<uint64_t>(other->ended_ms.value_or(now_ms) - other->began_ms);
    // A smaller chunk would have taken longer at this size. A larger one may have been no quicker.
    if (taken_ms * std::max(transfer.bytes, other->bytes) >= static_cast<uint64_t>(quick_ms) * other->bytes) {
      --votes;
    } else if (other->arrived) {
      ++votes;
    }
  }
  return votes;
}

bool Transfers::is_sender_at_fault(const Transfer& copy) const {
  if (copy.from == kNoNode) return false;
  const std::lock_guard lock(mutex_);
  const int64_t ended_ms = copy.ended_ms.value_or(copy.began_ms);
  int votes = 0;
  for (const auto& other : latest_) {
    const bool shares_sender = other->from == copy.from;
    if (other->from == kNoNode || shares_sender == (other->to == copy.to)) continue;
    const int64_t until_ms = other->ended_ms.value_or(ended_ms);
    if (until_ms - other->began_ms > std::max(kHiccupMs, (ended_ms - copy.began_ms) / 2)) {
      votes += shares_sender ? 1 : -1;
    } else if (other->arrived && until_ms >= copy.began_ms) {
      votes += shares_sender ? -1 : 1;
    }
  }
  return votes > 0;
}

}  // namespace prefixsort
