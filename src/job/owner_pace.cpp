#include "job/owner_pace.h"

#include <algorithm>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

template <typename Number>
Number median(std::vector<Number> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + (std::ssize(values) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

OwnerPace::OwnerPace(const JobSetting& job) : job_(job) {}

// The first ranges all go out before any origin has a queue, so a late sort is the only sign there is.
void OwnerPace::doubt_slow_sorters() {
  std::vector<int64_t> times_ms;
  for (const auto& [node, took_ms] : job_.sort_ms) times_ms.push_back(took_ms);
  const int64_t limit_ms = (median(std::move(times_ms)) * 5 / 4) + heartbeat_ms(owners_.size());
  for (const auto& [node, took_ms] : job_.sort_ms) {
    if (took_ms > limit_ms) owners_[node].strained_ms = job_.now_ms;
  }
}

void OwnerPace::find_strained() {
  std::vector<int64_t> waits_ms;
  for (const NodeView& node : job_.world.nodes) {
    if (node.up) waits_ms.push_back(node.serving_wait_ms);
  }
  const int64_t limit_ms = (4 * median(std::move(waits_ms))) + (heartbeat_ms(owners_.size()) / 2);
  for (NodeId node = 0; node < owners_.size(); ++node) {
    if (job_.world.up(node) && job_.world.nodes[node].serving_wait_ms > limit_ms)
      owners_[node].strained_ms = job_.now_ms;
  }
}

void OwnerPace::update(uint64_t unsafe_weight, uint64_t total_weight) {
  const bool first = owners_.empty();
  owners_.resize(job_.world.nodes.size());
  if (first) doubt_slow_sorters();
  if (job_.now_ms >= next_survey_ms_) {
    next_survey_ms_ = job_.now_ms + survey_ms(owners_.size());
    find_strained();
  }
  unsafe_weight_ = unsafe_weight;
  // Speeds are known once each node has had a few ranges, and matter only while most are at work.
  ending_ = 2 * finished_weight_ > total_weight && open_ranges_ > owners_.size();
}

void OwnerPace::note_start(NodeId node, uint64_t weight) {
  owners_.at(node).open_weight += weight;
  ++open_ranges_;
}

void OwnerPace::note_end(NodeId node, uint64_t weight) {
  owners_.at(node).open_weight -= weight;
  --open_ranges_;
}

void OwnerPace::note_finish(NodeId node, uint64_t weight) {
  owners_[node].finished_weight += weight;
  finished_weight_ += weight;
  ++finished_ranges_;
}

int64_t OwnerPace::calm_periods(NodeId node) const {
  const std::optional<int64_t>& strained_ms = owners_[node].strained_ms;
  return strained_ms ? (job_.now_ms - *strained_ms) / overdue_limit_ms(owners_.size()) : INT64_MAX;
}

// A strained node gets its slots back one by one. At the end, each has its own share of what is left.
bool OwnerPace::may_own(NodeId node, unsigned load, uint64_t weight) const {
  if (calm_periods(node) <= load) return false;
  if (!ending_) return true;
  constexpr double kSlack = 1.3;
  const Owner& owner = owners_[node];
  const double share = static_cast<double>(owner.finished_weight) / static_cast<double>(finished_weight_);
  return static_cast<double>(owner.open_weight + weight) <=
         kSlack * share * static_cast<double>(unsafe_weight_);
}

bool OwnerPace::lags(NodeId node) const {
  if (calm_periods(node) == 0) return true;
  // Until there is a finished range for each node, having none is no sign of anything.
  return finished_ranges_ >= owners_.size() &&
         2 * owners_[node].finished_weight * owners_.size() < finished_weight_;
}

}  // namespace prefixsort
