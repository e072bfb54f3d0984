#include "job/intake.h"

#include <algorithm>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

// The goal is 1.5, and weights are estimates, whose errors even out only over many ranges.
double most_over_mean(size_t ranges, size_t nodes) { return ranges < 8 * nodes ? 1.2 : 1.3; }

}  // namespace

void Intake::update(const SourceSet& source_set) {
  if (std::string stored = source_set.set.SerializeAsString(); !spread_ || stored != source_set_) {
    source_set_ = std::move(stored);
    spread_.emplace(source_set, splitters_);
    std::vector<uint32_t> slices = spread_->slices_by_range();
    for (uint32_t& count : slices) count += job_.extends_base() ? 1 : 0;
    job_.budget.set_sources(source_set, job_.shape(), slices);
    positions_.clear();
    for (size_t at = 0; at < source_set.sources.size(); ++at)
      positions_[job_.world.machine(origin_of(source_set.sources[at]))].push_back(at);
  }
  received_.resize(job_.nodes());
  double sum = 0;
  double usable = 0;
  for (NodeId node = 0; node < received_.size(); ++node) {
    if (!job_.picker.usable(node)) continue;
    sum += received_[node];
    ++usable;
  }
  mean_ = sum / std::max(1.0, usable);
  limit_ = most_over_mean(splitters_.size() + 1, received_.size()) * total_weight_ / std::max(1.0, usable);
}

bool Intake::has_room(NodeId node, double weight) const {
  return received_[node] + weight <= limit_ || received_[node] <= mean_;
}

bool Intake::may_own(NodeId node, uint64_t weight) const {
  // Work that is redone after a fault is beyond any share, and nodes with room may be stuck.
  return has_room(node, static_cast<double>(weight)) || job_.disturbed ||
         job_.now_ms() - last_in_limit_ms_ > silence_limit_ms(received_.size()) / 4;
}

double Intake::recovery_weight(NodeId owner, uint32_t range, uint64_t weight) const {
  const auto local = positions_.find(job_.world.machine(owner));
  if (local == positions_.end()) return 0;
  double share = 0;
  for (const uint64_t position : local->second) share += spread_->share(position, range);
  return share * static_cast<double>(weight);
}

NodeId Intake::recovery_target(NodeId owner, uint32_t range, uint64_t weight) {
  const double recovery = recovery_weight(owner, range, weight);
  return job_.picker.recovery_target(
      owner, [&](NodeId node) { return has_room(node, recovery) ? 0 : received_[node]; });
}

void Intake::add(NodeId owner, NodeId recovery_target, uint32_t range, uint64_t weight) {
  if (has_room(owner, static_cast<double>(weight))) last_in_limit_ms_ = job_.now_ms();
  const double recovery = recovery_weight(owner, range, weight);
  received_[owner] += static_cast<double>(weight) - recovery;
  if (recovery_target != kNoNode) received_[recovery_target] += recovery;
}

}  // namespace prefixsort
