#include "node/plans.h"

#include <bit>
#include <ranges>

namespace prefixsort {
namespace {

std::shared_ptr<const Plans::Loaded> load(const std::string& stored) {
  return std::make_shared<const Plans::Loaded>(stored, Plan(parse<pb::SharedPlan>(stored)));
}

bool is_ready(const auto& slot) {
  return slot.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

[[noreturn]] void fail_as_gone() { fail(Fault::kStale, "the job's plan is gone"); }

}  // namespace

std::optional<uint32_t> Plans::Loaded::same_range(const Plan& other, uint32_t range) const {
  if (other.id == plan.id) return range;
  if (other.packing.model->id() != plan.packing.model->id()) return std::nullopt;
  const Bounds bounds = Bounds::of_range(other.splitters, range);
  const uint32_t first = plan.splitters.ranges_within(bounds.from, bounds.to).first;
  const Bounds own = Bounds::of_range(plan.splitters, first);
  return own.from == bounds.from && own.to == bounds.to ? std::optional(first) : std::nullopt;
}

void Plans::put(uint64_t job, uint64_t epoch, const std::string& stored) {
  std::promise<Fetched> promise;
  promise.set_value({load(stored)});
  const auto held = slots_.of(job);
  std::unique_lock lock(held->mutex);
  held->value[epoch] = promise.get_future();
  lock.unlock();
  note_arrival_();
}

std::shared_ptr<const Plans::Loaded> Plans::get(uint64_t job, uint64_t epoch, size_t nodes) {
  const auto held = slots_.of(job);
  std::unique_lock lock(held->mutex);
  for (Slot slot; slot = held->value[epoch], slot.valid() && (!is_ready(slot) || slot.get().loaded);
       lock.lock()) {
    lock.unlock();
    if (slot.get().loaded) return slot.get().loaded;
    if (slot.get().is_gone) fail_as_gone();
  }
  std::promise<Fetched> promise;
  const Slot slot = held->value[epoch] = promise.get_future();
  lock.unlock();
  try {
    std::optional<std::string> stored;
    while (!stored) stored = fetch(job, epoch, nodes);
    promise.set_value({load(*stored)});
  } catch (const Error& error) {
    promise.set_value({.is_gone = error.fault() == Fault::kStale});
    throw;
  } catch (...) {
    promise.set_value({});
    throw;
  }
  note_arrival_();
  return slot.get().loaded;
}

std::optional<std::string> Plans::fetch(uint64_t job, uint64_t epoch, size_t nodes) {
  const NodeId leader = commander_;
  if (leader == self_ || leader == kNoNode) fail_as_gone();
  constexpr size_t kChildren = 4;
  constexpr int64_t kLeaderTimeoutMs = 20'000;
  const size_t place = (self_ + nodes - leader) % nodes;
  const auto parent = static_cast<NodeId>((((place - 1) / kChildren) + leader) % nodes);
  pb::Request request;
  request.mutable_get_plan()->set_epoch(epoch);
  const auto ask = [&](NodeId node, int64_t timeout_ms) {
    return ask_while_leading(network_, commander_, leader, node, request,
                             {{job, Counter::kSort}, timeout_ms});
  };
  // A leader that the cluster file lacks is in no tree. This call fails as one to any node out of reach.
  if (leader >= nodes) return ask(leader, kLeaderTimeoutMs);
  try {
    // A deeper node waits longer, so that only the children of a stuck node go to the leader.
    if (parent != leader) return ask(parent, 1000 + (700 * static_cast<int64_t>(std::bit_width(place))));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the leader has it too
  }
  return ask(leader, kLeaderTimeoutMs);
}

std::pair<uint64_t, std::shared_ptr<const Plans::Loaded>> Plans::latest(uint64_t job) {
  const auto held = slots_.of(job);
  const std::lock_guard lock(held->mutex);
  for (const auto& [epoch, slot] : held->value | std::views::reverse) {
    // One that is not ready is being fetched, perhaps from a leader that is gone.
    if (is_ready(slot) && slot.get().loaded) return {epoch, slot.get().loaded};
  }
  return {};
}

}  // namespace prefixsort
