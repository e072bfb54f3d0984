#include "job/node_health.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

int64_t median(std::vector<int64_t> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + (std::ssize(values) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

template <typename Number>
double real(Number number) {
  return static_cast<double>(number);
}

}  // namespace

// The first ranges all go out before any origin has a queue, so then a late sort is the only sign there is.
void NodeHealth::find_strained(bool first) {
  const auto time_ms = [&](NodeId node) {
    if (!first) return job_.world.nodes[node].serving_wait_ms;
    return job_.sort_ms.contains(node) ? job_.sort_ms.at(node) : -1;
  };
  std::vector<int64_t> times_ms;
  for (NodeId node = 0; node < owners_.size(); ++node) {
    if (job_.world.up(node) && time_ms(node) >= 0) times_ms.push_back(time_ms(node));
  }
  const int64_t usual_ms = median(std::move(times_ms));
  const int64_t margin_ms = heartbeat_ms(owners_.size());
  const int64_t limit_ms = first ? (usual_ms * 5 / 4) + margin_ms : (4 * usual_ms) + (margin_ms / 2);
  for (NodeId node = 0; node < owners_.size(); ++node) {
    if (job_.world.up(node) && time_ms(node) > limit_ms) owners_[node].strained_ms = job_.now_ms;
  }
}

void NodeHealth::update() {
  const bool first = owners_.empty();
  owners_.resize(job_.world.nodes.size());
  if (first) find_strained(true);
  if (job_.now_ms < next_survey_ms_) return;
  next_survey_ms_ = job_.now_ms + survey_ms(owners_.size());
  find_strained(false);
  if (finished_weight_ == 0) return;

  double worked_ms = 1;
  double weight = 0;
  for (const Owner& owner : owners_) {
    worked_ms += real(owner.worked_ms + stalled_ms(owner));
    weight += owner.done_weight();
  }
  usual_ms_per_weight_ = worked_ms / weight;
}

int64_t NodeHealth::stalled_ms(const Owner& owner) const {
  return owner.open_weight > 0 ? job_.now_ms - owner.progress_ms : 0;
}

void NodeHealth::note_start(NodeId node, uint64_t weight) {
  Owner& owner = owners_.at(node);
  if (owner.open_weight == 0) owner.progress_ms = job_.now_ms;
  owner.open_weight += weight;
}

void NodeHealth::note_end(NodeId node, uint64_t weight) {
  Owner& owner = owners_.at(node);
  if (owner.open_weight == weight)
    owner.worked_ms += job_.now_ms - std::exchange(owner.progress_ms, job_.now_ms);
  owner.open_weight -= weight;
}

void NodeHealth::note_finish(NodeId node, uint64_t weight) {
  if (!measured()) next_survey_ms_ = 0;
  Owner& owner = owners_[node];
  owner.worked_ms += stalled_ms(owner);
  owner.progress_ms = finished_ms_ = job_.now_ms;
  owner.finished_weight += weight;
  finished_weight_ += weight;
  ++finished_ranges_;
}

void NodeHealth::forgive_delays() {
  for (Owner& owner : owners_) owner.progress_ms = job_.now_ms;
}

// One more range, at the usual pace, keeps a node's first few from misleading.
double NodeHealth::ms_per_weight(NodeId node) const {
  const Owner& owner = owners_[node];
  const double range_weight = real(finished_weight_) / real(finished_ranges_);
  return (real(owner.worked_ms + stalled_ms(owner)) + (range_weight * usual_ms_per_weight_)) /
         (owner.done_weight() + range_weight);
}

// A node that has stopped making progress is likely to need as long again.
double NodeHealth::busy_for_ms(NodeId node, uint64_t weight) const {
  const Owner& owner = owners_[node];
  return std::max(real(weight) / 2 * ms_per_weight(node), real(stalled_ms(owner)));
}

// A small range makes as many calls as a large one.
double NodeHealth::range_ms(NodeId node, uint64_t weight) const {
  return std::max(real(weight), real(finished_weight_) / real(finished_ranges_) / 2) * ms_per_weight(node);
}

int64_t NodeHealth::calm_periods(NodeId node) const {
  const std::optional<int64_t>& strained_ms = owners_[node].strained_ms;
  return strained_ms ? (job_.now_ms - *strained_ms) / overdue_limit_ms(owners_.size()) : INT64_MAX;
}

// A strained node gets its slots back one by one. A slow one has as few as it can do in the usual time.
bool NodeHealth::may_own(NodeId node, unsigned load) const {
  if (calm_periods(node) <= load) return false;
  return !measured() || load * ms_per_weight(node) <= job_.range_slots * usual_ms_per_weight_;
}

std::vector<NodeId> NodeHealth::laggards() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; measured() && node < owners_.size(); ++node) {
    const Owner& owner = owners_[node];
    // While no range ends anywhere, the fault is not this node's.
    const int64_t worked_ms = owner.worked_ms + std::max<int64_t>(0, finished_ms_ - owner.progress_ms);
    const double usual_ms = real(owner.finished_weight + owner.open_weight) * usual_ms_per_weight_;
    if (owner.open_weight > 0 && real(worked_ms - overdue_limit_ms(owners_.size())) > 3 * usual_ms)
      nodes.push_back(node);
  }
  return nodes;
}

}  // namespace prefixsort
