#include "node/plans.h"

#include <bit>

namespace prefixsort {
namespace {

std::shared_ptr<const Plans::Loaded> load(const std::string& stored) {
  return std::make_shared<const Plans::Loaded>(stored, Plan(parse<pb::SharedPlan>(stored)));
}

bool is_ready(const auto& slot) {
  return slot.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

void Plans::put(uint64_t job, uint64_t epoch, const std::string& stored) {
  std::promise<std::shared_ptr<const Loaded>> promise;
  promise.set_value(load(stored));
  const auto held = slots_.of(job);
  const std::lock_guard lock(held->mutex);
  held->value[epoch] = promise.get_future();
}

std::shared_ptr<const Plans::Loaded> Plans::get(uint64_t job, uint64_t epoch, Tree tree) {
  const auto held = slots_.of(job);
  std::unique_lock lock(held->mutex);
  for (Slot slot; slot = held->value[epoch], slot.valid() && (!is_ready(slot) || slot.get()); lock.lock()) {
    lock.unlock();
    if (slot.get()) return slot.get();
  }
  std::promise<std::shared_ptr<const Loaded>> promise;
  const Slot slot = held->value[epoch] = promise.get_future();
  lock.unlock();
  try {
    promise.set_value(load(fetch(job, epoch, tree)));
  } catch (...) {
    promise.set_value(nullptr);
    throw;
  }
  return slot.get();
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

uint64_t Plans::latest_epoch(uint64_t job) {
  const auto held = slots_.of(job);
  const std::lock_guard lock(held->mutex);
  uint64_t latest = 0;
  // One that is not ready is being fetched, perhaps from a leader that is gone.
  for (const auto& [epoch, slot] : held->value) latest = is_ready(slot) && slot.get() ? epoch : latest;
  return latest;
}

}  // namespace prefixsort
