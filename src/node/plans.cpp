#include "node/plans.h"

#include <algorithm>
#include <bit>

namespace prefixsort {
namespace {

std::shared_ptr<const Plans::Loaded> load(const std::string& stored) {
  return std::make_shared<const Plans::Loaded>(stored, Plan(parse<pb::SharedPlan>(stored)));
}

}  // namespace

void Plans::put(uint64_t job, uint64_t epoch, const std::string& stored) {
  std::promise<std::shared_ptr<const Loaded>> promise;
  promise.set_value(load(stored));
  const std::lock_guard lock(mutex_);
  slots_[{job, epoch}] = std::make_shared<const Slot>(promise.get_future());
}

std::shared_ptr<const Plans::Loaded> Plans::get(uint64_t job, uint64_t epoch, Tree tree) {
  const std::pair key(job, epoch);
  std::unique_lock lock(mutex_);
  while (slots_.contains(key)) {
    const Slot slot = *slots_.at(key);
    lock.unlock();
    if (slot.get()) return slot.get();
    lock.lock();
  }
  std::promise<std::shared_ptr<const Loaded>> promise;
  const auto slot = slots_[key] = std::make_shared<const Slot>(promise.get_future());
  lock.unlock();
  try {
    promise.set_value(load(fetch(job, epoch, tree)));
  } catch (...) {
    lock.lock();
    std::erase_if(slots_, [&](const auto& entry) { return entry.second == slot; });
    promise.set_value(nullptr);
    throw;
  }
  return slot->get();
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
    // One that is not ready is being fetched, perhaps from a leader that is gone.
    if (slot->wait_for(std::chrono::seconds(0)) == std::future_status::ready) epoch = key.second;
  }
  return epoch;
}

}  // namespace prefixsort
