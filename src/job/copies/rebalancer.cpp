#include "job/copies/rebalancer.h"

#include <algorithm>
#include <ranges>

#include "job/scheduling/safety.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Counting both ends. One move's files are prepared while the other's are on the link.
constexpr unsigned kMovesPerNode = 2;

}  // namespace

void Rebalancer::advance(bool may_start) {
  if (!at_rest()) next_plan_ms_ = world_.now_ms + kMoveDelayMs;
  // Not as each outcome comes: no copy is given up before the leader has read all news of lost nodes.
  for (const auto& next_step : std::exchange(next_steps_, {})) next_step();
  begin_later_rounds();
  yield_to_jobs();
  if (!may_start || planned_world_ != world_.version) waiting_.clear();
  if (may_start && world_.now_ms >= next_plan_ms_) plan();
  if (std::exchange(has_room_, false)) waiting_.remove_if([&](const Move& move) { return start(move); });
}

// Such a move would be given up when its copy has ended, which only takes the job's links until then.
void Rebalancer::yield_to_jobs() {
  std::erase_if(copying_, [&](const auto& copy) {
    const auto [job, sender] = copy.second;
    if (!tables_.is_in_use(job) || !world_.up(sender)) return false;
    NodeCommand command{.node = sender, .counter = copy_counter(to_name(copy.first))};
    command.request.mutable_cancel()->add_tasks(to_name(copy.first).id());
    tables_.run(job, std::move(command));
    return true;
  });
}

void Rebalancer::plan() {
  std::set<NodeId> resting;
  for (auto& [node, rest] : rests_) {
    if (rest.until_ms > world_.now_ms) {
      resting.insert(node);
    } else if (std::exchange(rest.until_ms, 0) != 0) {
      planned_files_ = 0;
    }
  }
  if (planned_world_ == world_.version && planned_files_ == index_.version()) return;
  planned_world_ = world_.version;
  planned_files_ = index_.version();
  next_plan_ms_ = world_.now_ms + kMoveDelayMs;
  if (!evening_out_ && !is_uneven(world_, index_) && tables_.are_apart()) return;
  constexpr size_t kStripeFiles = 100'000;
  size_t files = 0;
  for (NodeId node = 0; node < world_.nodes.size(); ++node) files += index_.files(node).size();
  stripes_ = 1 + (files / kStripeFiles);
  ++plans_;
  const LiveFiles live = tables_.live_files();
  // A plan takes a few microseconds a file.
  next_plan_ms_ = world_.now_ms + std::max(kMoveDelayMs, std::ssize(live) / 4);
  MovePlan plan = plan_moves(world_, index_, live, resting, evening_out_);
  evening_out_ = plan.evens_out || (evening_out_ && empty_plans_ + 1 < stripes_);
  waiting_ = std::move(plan.moves);
  // Moves may be dropped or given up, so a plan that has any is followed by another.
  empty_plans_ = waiting_.empty() ? empty_plans_ + 1 : 0;
  planned_files_ = waiting_.empty() && empty_plans_ % stripes_ == 0 ? index_.version() : 0;
  has_room_ = true;
}

// Returns false if the move must wait.
bool Rebalancer::start(const Move& move) {
  if (moves_[move.from] >= kMovesPerNode || moves_[move.to] >= kMovesPerNode) return false;
  if (rests_.contains(move.to) && rests_[move.to].until_ms != 0) return true;
  // Appends may have replaced some since the plan.
  const auto is_there = [&](const auto& name) { return index_.files(move.from).contains(to_key(name)); };
  if (!std::ranges::all_of(move.files, is_there)) return true;
  for (const NodeId node : {move.from, move.to}) ++moves_[node];
  payers_.insert(move.job);
  for (const pb::FileName& name : move.files) in_transit_.insert(to_key(name));
  step(move, 0, false);
  return true;
}

bool Rebalancer::stands(const Move& move) const {
  return world_.keeps(move.from) && world_.keeps(move.to) && !tables_.is_in_use(move.job);
}

// Copies the next file, or goes on to the checks.
void Rebalancer::step(const Move& move, size_t copied, bool failed) {
  if (failed || !stands(move)) return end(move, move.to);
  if (copied < move.files.size()) {
    NodeCommand command =
        copy_command(move.files[copied], move.from, move.to, copy_counter(move.files[copied]));
    copying_[to_key(move.files[copied])] = {move.job, move.from};
    command.settled = [=, this](const Outcome& outcome) {
      const bool was_called_off = copying_.erase(to_key(move.files[copied])) == 0;
      // A full disk would otherwise be sent the same file for ever.
      Rest& rest = rests_[move.to];
      rest.until_ms = world_.now_ms + (kMoveRetryMs << std::min(rest.failures++, 10U));
      if (!outcome.error || was_called_off) rests_.erase(move.to);
      next_steps_.emplace_back(
          std::bind_front(&Rebalancer::step, this, move, copied + 1, outcome.error.has_value()));
    };
    return tables_.run(move.job, std::move(command));
  }
  // Both ends have just read theirs.
  std::vector<PlacedFile> staying;
  for (const pb::FileName& name : move.files | std::views::drop(move.arrived)) {
    for (const NodeId node : index_.holders(name)) {
      if (node != move.from && node != move.to && world_.keeps(node)) staying.push_back({node, name});
    }
  }
  check(move, std::move(staying));
}

// Has the next copy read, or ends the move.
void Rebalancer::check(const Move& move, std::vector<PlacedFile> unchecked) {
  if (!stands(move)) return end(move, move.to);
  if (unchecked.empty()) return hand_over(move);
  NodeCommand command{.node = unchecked.back().node, .counter = copy_counter(unchecked.back().name)};
  *command.request.mutable_check_files()->add_names() = unchecked.back().name;
  unchecked.pop_back();
  command.settled = [=, this](const Outcome& outcome) {
    // The leader may not have heard yet that the copy is gone, so both ends keep theirs.
    if (outcome.error) {
      next_steps_.emplace_back(std::bind_front(&Rebalancer::end, this, move, kNoNode));
    } else {
      next_steps_.emplace_back(std::bind_front(&Rebalancer::check, this, move, unchecked));
    }
  };
  tables_.run(move.job, std::move(command));
}

// The move ends with a round that has found nothing to copy.
void Rebalancer::hand_over(const Move& move) {
  constexpr unsigned kMostRounds = 4;  // appends may be unable to use the heir
  if (move.arrived == move.files.size() || move.round + 1 == kMostRounds) return end(move, move.from);
  Move next = move;
  if (move.round == 0) {
    const std::optional<FileKey> bottom = index_.bottom_of(move.from, move.files.front());
    if (!bottom || handovers_.contains({move.from, *bottom})) return end(move, move.from);
    next.bottom = *bottom;
  }
  ++next.round;
  next.arrived = move.files.size();
  handovers_[{move.from, next.bottom}] = {move.to, next, tables_.appends(move.job),
                                          world_.now_ms + kMoveDelayMs};
}

// The current version's deltas on the move's files that only the old holder has. Nothing while that cannot
// be told yet.
std::optional<std::vector<pb::FileName>> Rebalancer::left_behind(const Handover& handover,
                                                                 const Move& move) const {
  std::vector<pb::FileName> names;
  if (!stands(move)) return names;
  const auto is_awaited = [&](uint64_t job) { return handover.appends.contains(job); };
  if (std::ranges::any_of(tables_.appends(move.job), is_awaited)) return std::nullopt;
  for (const pb::FileName& name : tables_.later_files(move.job)) {
    if (!index_.files(move.from).contains(to_key(name)) || index_.files(move.to).contains(to_key(name)))
      continue;
    const std::optional<FileKey> bottom = index_.bottom_of(move.from, name);
    if (!bottom && world_.now_ms < handover.latest_ms) return std::nullopt;
    if (bottom == move.bottom) names.push_back(name);
  }
  return names;
}

void Rebalancer::begin_later_rounds() {
  std::vector<Move> due;
  for (auto& [place, handover] : handovers_) {
    if (!handover.waiting) continue;
    const auto names = left_behind(handover, *handover.waiting);
    if (!names) continue;
    Move& move = due.emplace_back(std::move(*handover.waiting));
    handover.waiting.reset();
    for (const pb::FileName& name : *names) {
      if (in_transit_.insert(to_key(name)).second) move.files.push_back(name);
    }
  }
  for (const Move& move : due) step(move, move.arrived, false);
}

NodeId Rebalancer::heir_of(NodeId holder, const pb::FileName& segment) const {
  const std::optional<FileKey> bottom = handovers_.empty() ? std::nullopt : index_.bottom_of(holder, segment);
  const auto found = bottom ? handovers_.find({holder, *bottom}) : handovers_.end();
  if (found == handovers_.end() || !world_.keeps(found->second.heir)) return kNoNode;
  const NodeId heir = found->second.heir;
  // If the holder that stays has rewritten the range since, an append would wait for a whole copy.
  const auto stays = [&](NodeId node) {
    return node != holder && node != heir && world_.keeps(node) && world_.copy_sets.apart(node, heir) &&
           (index_.files(heir).contains(to_key(segment)) || index_.shares_layers(node, segment, heir));
  };
  return std::ranges::any_of(index_.holders(segment), stays) ? heir : kNoNode;
}

void Rebalancer::end(const Move& move, NodeId giver) {
  if (move.round > 0) handovers_.erase({move.from, move.bottom});
  std::vector<PlacedFile> spare;  // only those that two other machines have
  for (const pb::FileName& name : move.files) {
    in_transit_.erase(to_key(name));
    std::vector<NodeId> others = index_.holders(name);
    if (std::erase(others, giver) > 0 && machines_keeping(world_, others) == 2)
      spare.push_back({giver, name});
  }
  if (!spare.empty()) tables_.remove(move.job, spare);
  for (const NodeId node : {move.from, move.to}) --moves_[node];
  payers_.erase(payers_.find(move.job));
  has_room_ = true;
}

}  // namespace prefixsort
