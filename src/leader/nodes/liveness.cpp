#include "leader/nodes/liveness.h"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Whatever has been 2 s late is given 6 s more, and that fades in 30 s.
constexpr int64_t kDoubtPerLateness = 3;
constexpr int64_t kFadingPerDoubt = 5;

}  // namespace

void Liveness::Lateness::note(int64_t late_ms, int64_t now_ms) {
  const int64_t doubt_ms = std::min(kDoubtPerLateness * late_ms, kMostDoubtMs);
  faded_ms_ = std::max(faded_ms_, now_ms + (kFadingPerDoubt * doubt_ms));
}

int64_t Liveness::Lateness::doubt_ms(int64_t now_ms) const {
  return std::clamp<int64_t>((faded_ms_ - now_ms) / kFadingPerDoubt, 0, kMostDoubtMs);
}

bool Liveness::is_late(NodeId node) const {
  return judged_ms_ - nodes_[node].heard_ms > overdue_limit_ms(nodes_.size());
}

// It is later than sound nodes have been.
bool Liveness::overdue(NodeId node) const {
  return silent(node) || judged_ms_ - nodes_[node].heard_ms >
                             overdue_limit_ms(nodes_.size()) + (doubt_ms_ / kDoubtPerLateness);
}

bool Liveness::only_answers(NodeId node) const {
  return judged_ms_ - nodes_[node].reported_ms.value_or(began_ms_) > limit_ms(node);
}

bool Liveness::erratic(NodeId node) const {
  const int64_t excused_ms = doubt_ms_ + (kDoubtPerLateness * 2 * heartbeat_ms(nodes_.size()));
  return nodes_[node].lateness.doubt_ms(judged_ms_) > excused_ms;
}

int64_t Liveness::limit_ms(NodeId node) const {
  if (patient_) return longest_silence_ms(nodes_.size());
  return silence_limit_ms(nodes_.size()) + std::max(doubt_ms_, nodes_[node].lateness.doubt_ms(judged_ms_));
}

void Liveness::hear(NodeId node, int64_t at_ms) {
  nodes_[node].heard_ms = std::max(nodes_[node].heard_ms, at_ms);
  nodes_[node].silent = false;
}

void Liveness::hear_heartbeat(NodeId node, int64_t at_ms) {
  nodes_[node].beat_ms = at_ms;
  hear_carried_heartbeat(node, at_ms);
}

void Liveness::hear_carried_heartbeat(NodeId node, int64_t at_ms) {
  hear(node, at_ms);
  const int64_t gap_ms = at_ms - std::exchange(nodes_[node].reported_ms, at_ms).value_or(at_ms);
  note_delay(node, gap_ms - heartbeat_gap_ms(nodes_.size()), at_ms);
}

void Liveness::note_delay(NodeId node, int64_t delay_ms, int64_t at_ms) {
  const size_t count = nodes_.size();
  // A longer delay was an outage, which no wait would have bridged.
  if (delay_ms <= longest_silence_ms(count) - heartbeat_gap_ms(count))
    nodes_[node].lateness.note(delay_ms - tick_ms(count), at_ms);
}

// One machine says nothing about the rest. So this takes the lateness of the second worst, or the share of
// the nodes that are late just now, leaving out one machine's.
int64_t Liveness::common_doubt_ms(const Awaited& awaited) const {
  uint32_t worst_machine = 0;
  int64_t worst_ms = 0;
  int64_t second_ms = 0;
  std::optional<uint32_t> late_machine;
  int64_t others_late = 0;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const uint32_t machine = world_.machine(node);
    const int64_t doubt_ms = nodes_[node].lateness.doubt_ms(judged_ms_);
    if (machine != worst_machine) second_ms = std::max(second_ms, std::min(worst_ms, doubt_ms));
    if (doubt_ms > worst_ms) {
      worst_machine = machine;
      worst_ms = doubt_ms;
    }
    if (!is_late(node) || !awaited(node)) continue;
    if (!late_machine) late_machine = machine;
    others_late += machine != late_machine ? 1 : 0;
  }
  return std::max(second_ms, kMostDoubtMs * others_late / std::ssize(nodes_));
}

// The leader could not have heard anyone while this thread was stalled, or while the network's thread was too
// far behind to deliver even the leader's own heartbeats in time.
void Liveness::excuse_own_delay(int64_t now_ms) {
  const int64_t elapsed_ms = now_ms - std::exchange(judged_ms_, now_ms);
  const int64_t stalled_ms = std::max<int64_t>(0, elapsed_ms - kLeaderStallMs);
  const int64_t behind_ms =
      now_ms - nodes_[self_].beat_ms.value_or(began_ms_) + backlog_ms_ - overdue_limit_ms(kKeeperPace);
  own_lateness_.note(std::max(stalled_ms, behind_ms), now_ms);
  const int64_t deaf_ms = std::clamp(behind_ms, stalled_ms, elapsed_ms);
  listened_ms_ += elapsed_ms - deaf_ms;
  for (Node& node : nodes_) node.heard_ms = std::min(now_ms, node.heard_ms + deaf_ms);
}

void Liveness::judge(int64_t now_ms, const Awaited& awaited) {
  excuse_own_delay(now_ms);
  doubt_ms_ = std::max(own_lateness_.doubt_ms(now_ms), common_doubt_ms(awaited));
  for (NodeId number = 0; number < nodes_.size(); ++number) {
    if (!is_late(number)) continue;
    Node& node = nodes_[number];
    if (world_.up(number)) node.late_ms = now_ms;
    node.silent |= now_ms - node.heard_ms > limit_ms(number);
  }
}

// A node's first heartbeat waits in the backlog twice, since its handshake does too.
bool Liveness::hears_no_other_machine() const {
  const int64_t since_ms = judged_ms_ - (2 * (silence_limit_ms(nodes_.size()) + backlog_ms_));
  if (began_ms_ > since_ms) return false;
  std::set<uint32_t> machines;
  for (NodeId node = 0; node < nodes_.size() && machines.size() < 2; ++node) {
    if (nodes_[node].beat_ms > since_ms) machines.insert(world_.machine(node));
  }
  return machines.size() < 2;
}

bool Liveness::hears_most_late() const {
  const int64_t since_ms = judged_ms_ - (silence_limit_ms(nodes_.size()) / 2);
  const auto late = std::ranges::count_if(nodes_, [&](const Node& node) { return node.late_ms > since_ms; });
  return 2 * late >= std::ssize(nodes_);
}

}  // namespace prefixsort
