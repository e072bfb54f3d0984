#include "node/plans.h"

#include <algorithm>
#include <bit>

namespace prefixsort {
namespace {

std::shared_ptr<const Plans::Loaded> load(const std::string& stored) {
  return std::make_shared<const Plans::Loaded>(stored, Plan(parse<pb::SharedPlan>(stored)));
}

}  // namespace

std::shared_ptr<Plans::Slot> Plans::slot(uint64_t job, uint64_t epoch) {
  const std::lock_guard lock(mutex_);
  auto& slot = slots_[{job, epoch}];
  if (!slot) slot = std::make_shared<Slot>();
  return slot;
}

void Plans::put(uint64_t job, uint64_t epoch, const std::string& stored) {
  const auto held = slot(job, epoch);
  const std::lock_guard lock(held->mutex);
  held->loaded = load(stored);
}

std::shared_ptr<const Plans::Loaded> Plans::get(uint64_t job, uint64_t epoch, Tree tree) {
  const auto held = slot(job, epoch);
  const std::lock_guard lock(held->mutex);
  if (!held->loaded) held->loaded = load(fetch(job, epoch, tree));
  return held->loaded;
}

std::string Plans::fetch(uint64_t job, uint64_t epoch, Tree tree) {
  if (tree.leader == tree.self || tree.leader >= tree.nodes) fail(Fault::kStale, "the job's plan is gone");
  constexpr size_t kChildren = 4;
  constexpr int64_t kLeaderTimeoutMs = 20'000;
  const size_t place = (tree.self + tree.nodes - tree.leader) % tree.nodes;
  const auto parent = static_cast<NodeId>((((place - 1) / kChildren) + tree.leader) % tree.nodes);
  pb::Request request;
  request.mutable_get_plan()->set_epoch(epoch);
  const auto ask = [&](NodeId node, int64_t timeout_ms) {
    return network_.call(node, request.SerializeAsString(), {{job, Counter::kSort}, timeout_ms}).body;
  };
  try {
    // A deeper node waits longer, so that only the children of a stuck node go to the leader.
    if (parent != tree.leader) return ask(parent, 1000 + (700 * static_cast<int64_t>(std::bit_width(place))));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the leader has it too
  }
  return ask(tree.leader, kLeaderTimeoutMs);
}

void Plans::forget(uint64_t job) {
  const std::lock_guard lock(mutex_);
  slots_.erase(slots_.lower_bound({job, 0}), slots_.upper_bound({job, UINT64_MAX}));
}

void Plans::forget_all_but(std::span<const uint64_t> jobs) {
  const std::lock_guard lock(mutex_);
  std::erase_if(slots_, [&](const auto& slot) { return std::ranges::count(jobs, slot.first.first) == 0; });
}

uint64_t Plans::latest_epoch(uint64_t job) {
  const std::lock_guard lock(mutex_);
  uint64_t epoch = 0;
  for (const auto& [key, slot] : slots_) {
    if (key.first != job) continue;
    // One that is locked is being fetched, perhaps from a leader that is gone.
    const std::unique_lock held(slot->mutex, std::try_to_lock);
    if (held && slot->loaded) epoch = key.second;
  }
  return epoch;
}

}  // namespace prefixsort
