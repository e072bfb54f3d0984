#include "job/copies/balancer.h"

#include <algorithm>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Counting both ends. One move's files are prepared while the other's are on the link.
constexpr unsigned kMovesPerNode = 2;

}  // namespace

bool Balancer::advance(bool may_start) {
  if (!at_rest()) next_plan_ms_ = world_.now_ms + kMoveDelayMs;
  if (!may_start || planned_world_ != world_.version) waiting_.clear();
  if (may_start && world_.now_ms >= next_plan_ms_) plan();
  const size_t before = running_;
  if (std::exchange(has_room_, false)) waiting_.remove_if([&](const Move& move) { return start(move); });
  return running_ > before;
}

void Balancer::plan() {
  std::set<NodeId> resting;
  for (auto& [node, rest] : rests_) {
    if (rest.until_ms > world_.now_ms) {
      resting.insert(node);
    } else if (std::exchange(rest.until_ms, 0) != 0) {
      planned_files_ = 0;
    }
  }
  // A node's speed changes without a new version of the world.
  const auto slow = static_cast<size_t>(std::ranges::count_if(world_.nodes, &NodeView::is_slow));
  if (std::exchange(slow_nodes_, slow) > slow) planned_files_ = 0;
  next_plan_ms_ = world_.now_ms + kMoveDelayMs;
  if (planned_world_ == world_.version && planned_files_ == index_.version()) return;
  planned_world_ = world_.version;
  MovePlan plan = plan_moves(world_, index_, tables_, resting, evening_out_);
  evening_out_ = plan.evens_out;
  waiting_ = std::move(plan.moves);
  // Moves may be dropped or given up, so a plan that has any is followed by another.
  planned_files_ = waiting_.empty() ? index_.version() : 0;
  has_room_ = true;
}

// Returns false if the move must wait.
bool Balancer::start(const Move& move) {
  if (moves_[move.from] >= kMovesPerNode || moves_[move.to] >= kMovesPerNode) return false;
  const auto count = [this, from = move.from, to = move.to](int step) {
    running_ += step;
    for (const NodeId node : {from, to}) moves_[node] += step;
  };
  const auto ended = [=, this, to = move.to](bool has_failed) {
    count(-1);
    has_room_ = true;
    // A full disk would otherwise be sent the same file for ever.
    Rest& rest = rests_[to];
    rest.until_ms = world_.now_ms + (kMoveRetryMs << std::min(rest.failures++, 10U));
    if (!has_failed) rests_.erase(to);
  };
  const auto table = move.table.lock();
  const bool is_resting = rests_.contains(move.to) && rests_[move.to].until_ms != 0;
  if (table && !is_resting && table->move(move.range, move.from, move.to, ended)) count(1);
  return true;
}

}  // namespace prefixsort
