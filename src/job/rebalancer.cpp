#include "job/rebalancer.h"

#include <algorithm>

#include "job/safety.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Counting both ends. One move's files are prepared while the other's are on the link.
constexpr unsigned kMovesPerNode = 2;

}  // namespace

Rebalancer::Orders Rebalancer::advance(int64_t now_ms, const Chance& chance) {
  Orders orders;
  if (!at_rest()) next_plan_ms_ = now_ms + kMoveDelayMs;
  if (!chance.may_start || planned_world_ != world_.version) waiting_.clear();
  if (chance.may_start && now_ms >= next_plan_ms_) plan(now_ms, chance);
  if (std::exchange(has_room_, false)) start_moves(chance);
  running_.remove_if([&](Running& running) {
    if (running.task != 0 || step(running, chance, orders)) return false;
    for (const pb::FileName& name : running.move.files) in_transit_.erase(to_key(name));
    return has_room_ = true;
  });
  return orders;
}

void Rebalancer::plan(int64_t now_ms, const Chance& chance) {
  std::set<NodeId> resting;
  for (auto& [node, rest] : rests_) {
    if (rest.until_ms > now_ms) {
      resting.insert(node);
    } else if (std::exchange(rest.until_ms, 0) != 0) {
      planned_files_ = 0;
    }
  }
  if (planned_world_ == world_.version && planned_files_ == index_.version()) return;
  planned_world_ = world_.version;
  const LiveFiles live = chance.live_files();
  // A plan takes a few microseconds a file.
  next_plan_ms_ = now_ms + std::max(kMoveDelayMs, std::ssize(live) / 4);
  MovePlan plan = plan_moves(world_, index_, live, resting, evening_out_);
  evening_out_ = plan.evens_out;
  waiting_ = std::move(plan.moves);
  // Moves may be dropped or given up, so a plan that has any is followed by another.
  planned_files_ = waiting_.empty() ? index_.version() : 0;
  has_room_ = true;
}

void Rebalancer::start_moves(const Chance& chance) {
  std::vector<unsigned> moves(world_.nodes.size());
  for (const Running& running : running_) {
    ++moves[running.move.from];
    ++moves[running.move.to];
  }
  waiting_.remove_if([&](Move& move) {
    if (moves[move.from] >= kMovesPerNode || moves[move.to] >= kMovesPerNode) return false;
    if (chance.is_in_use(move.job) || (rests_.contains(move.to) && rests_[move.to].until_ms != 0))
      return true;
    ++moves[move.from];
    ++moves[move.to];
    for (const pb::FileName& name : move.files) in_transit_.insert(to_key(name));
    running_.push_back({std::move(move)});
    return true;
  });
}

// Returns whether the move goes on.
bool Rebalancer::step(Running& running, const Chance& chance, Orders& orders) {
  const Move& move = running.move;
  const bool stands =
      !running.failed && world_.keeps(move.from) && world_.keeps(move.to) && !chance.is_in_use(move.job);
  if (!stands || running.copied == move.files.size()) {
    give_up_copies(move, stands ? move.from : move.to, orders);
    return false;
  }
  const pb::FileName& name = move.files[running.copied++];
  NodeCommand command = copy_command(name, move.from, move.to, copy_counter(name));
  command.request.mutable_copy_file()->set_keep_form(true);
  command.task = running.task = ++last_task_;
  orders.copies.emplace_back(move.job, std::move(command));
  return true;
}

// Only those that two other machines have.
void Rebalancer::give_up_copies(const Move& move, NodeId node, Orders& orders) const {
  for (const pb::FileName& name : move.files) {
    std::vector<NodeId> others = index_.holders(name);
    if (std::erase(others, node) > 0 && machines_keeping(world_, others) == 2)
      orders.deletions[move.job].push_back({node, name});
  }
}

void Rebalancer::settle(const Outcome& outcome, int64_t now_ms) {
  const auto running = std::ranges::find(running_, outcome.task, &Running::task);
  if (running == running_.end()) return;
  running->task = 0;
  running->failed = outcome.error.has_value();
  if (!running->failed) {
    rests_.erase(running->move.to);
    return;
  }
  // A full disk would otherwise be sent the same file for ever.
  Rest& rest = rests_[running->move.to];
  rest.until_ms = now_ms + (kMoveRetryMs << std::min(rest.failures++, 10U));
}

}  // namespace prefixsort
