#include "leader/jobs/load_checks.h"

#include "job/scheduling/safety.h"
#include "protocol/timing.h"

namespace prefixsort {

bool LoadChecks::require(uint64_t earlier_load, const pb::Dataset& dataset) {
  bool have_passed = true;
  for (const pb::Chunk& chunk : dataset.chunks())
    have_passed &= require(file_name(earlier_load, pb::KIND_CHUNK, chunk.id()));
  return have_passed;
}

bool LoadChecks::require(const pb::FileName& name) {
  const World& world = registry_.world();
  std::vector<NodeId> passed;
  std::vector<NodeId> due;
  for (const NodeId node : registry_.inventories().index().holders(name)) {
    if (world.keeps(node)) (checks_.require(node, name) ? passed : due).push_back(node);
  }
  const FileKey key = to_key(name);
  to_copy_.erase(key);
  if (due.empty() || machines_keeping(world, passed) >= 2) {
    first_pass_ms_.erase(key);
    return true;
  }
  const int64_t age_ms = world.now_ms - began_ms_;
  if (passed.empty() || copying_.contains(key) ||
      age_ms < (2 * first_pass_ms_.try_emplace(key, age_ms).first->second) + kStallMs)
    return false;
  for (const NodeId node : due) picker_.note_slow(node);
  to_copy_[key] = passed.front();
  return false;
}

void LoadChecks::copy_elsewhere(const pb::FileName& name, NodeId from) {
  const NodeId target = picker_.mirror_target(from);
  if (target == kNoNode || picker_.slow(target)) return;
  NodeCommand command = copy_command(name, from, target, Counter::kLoad);
  command.settled = [=, this, began = registry_.world().version](const Outcome& outcome) {
    --sending_[from];
    copying_.erase(to_key(name));
    if (outcome.error) return picker_.note_failure(target);
    checks_.note_sound(target, name, began);  // it has read the copy back from its disk
  };
  ++sending_[from];
  copying_.insert(to_key(name));
  registry_.run(load_, std::move(command), scope_, "copy_failed");
}

void LoadChecks::advance() {
  std::vector<NodeCommand> commands;
  checks_.start(commands, Counter::kLoad);
  for (NodeCommand& command : commands) registry_.run(load_, std::move(command), scope_, "check_failed");
  constexpr unsigned kCopiesPerNode = 3;
  picker_.update();
  std::erase_if(to_copy_, [&](const auto& entry) {
    if (sending_[entry.second] >= kCopiesPerNode) return false;
    if (registry_.world().up(entry.second)) copy_elsewhere(to_name(entry.first), entry.second);
    return true;
  });
}

}  // namespace prefixsort
