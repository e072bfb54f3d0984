#include "job/scheduling/node_health.h"

#include <algorithm>
#include <map>
#include <utility>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

// A node is slow if it does under a third of what the others do. Noise and uneven keys explain less.
constexpr double kSlowFactor = 3;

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
    if (job_.world.up(node) && time_ms(node) > limit_ms) owners_[node].strained_ms = job_.now_ms();
  }
}

void NodeHealth::find_holdup() {
  std::map<NodeId, size_t> votes;
  size_t busy = 0;
  for (NodeId node = 0; node < owners_.size(); ++node) {
    if (owners_[node].open_weight == 0) continue;
    ++busy;
    if (const NodeId origin = job_.world.nodes[node].waiting_on; job_.world.up(origin)) ++votes[origin];
  }
  const auto most = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  const NodeId named =
      most != votes.end() && most->second >= std::max<size_t>(2, busy / 2) ? most->first : kNoNode;
  if (std::exchange(holdup_, named) != named && named != kNoNode)
    holdup_began_ = {job_.now_ms(), job_.world.nodes[named].sent_bytes};
  if (holdup_is_slow(overdue_limit_ms(owners_.size()))) owners_[holdup_].slow_ms = job_.now_ms();
}

double NodeHealth::Reading::bytes_per_ms_since(const Reading& earlier) const {
  return (real(sent_bytes) - real(earlier.sent_bytes)) / real(at_ms - earlier.at_ms);
}

// A node that reports in adds all that it has ever sent, so only readings of the same world are compared.
void NodeHealth::measure_links() {
  if (job_.now_ms() - all_nodes_.at_ms < 2 * heartbeat_gap_ms(owners_.size())) return;
  Reading now{job_.now_ms()};
  for (const NodeView& node : job_.world.nodes) now.sent_bytes += node.sent_bytes;
  const double mean = now.bytes_per_ms_since(std::exchange(all_nodes_, now)) / real(owners_.size());
  if (std::exchange(world_version_, job_.world.version) == job_.world.version)
    peak_bytes_per_ms_ = std::max(peak_bytes_per_ms_, mean);
}

bool NodeHealth::holdup_is_slow(int64_t for_ms) const {
  if (held_up_ms() < for_ms) return false;
  const Reading now{job_.now_ms(), job_.world.nodes[holdup_].sent_bytes};
  return kSlowFactor * now.bytes_per_ms_since(holdup_began_) <= peak_bytes_per_ms_;
}

void NodeHealth::update() {
  const bool first = owners_.empty();
  owners_.resize(job_.nodes());
  if (first) find_strained(true);
  if (job_.now_ms() < next_survey_ms_) return;
  next_survey_ms_ = job_.now_ms() + survey_ms(owners_.size());
  find_strained(false);
  measure_links();
  find_holdup();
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
  return owner.open_weight > 0 ? job_.now_ms() - owner.progress_ms : 0;
}

void NodeHealth::note_start(NodeId node, uint64_t weight) {
  Owner& owner = owners_.at(node);
  if (owner.open_weight == 0) owner.progress_ms = job_.now_ms();
  owner.open_weight += weight;
}

void NodeHealth::note_end(NodeId node, uint64_t weight, std::optional<int64_t> took_ms) {
  Owner& owner = owners_.at(node);
  owner.open_weight -= weight;
  if (took_ms || owner.open_weight == 0)
    owner.worked_ms += job_.now_ms() - std::exchange(owner.progress_ms, job_.now_ms());
  if (!took_ms) return;
  attempts_ms_ += real(*took_ms);
  if (!measured()) next_survey_ms_ = 0;
  finished_ms_ = job_.now_ms();
  owner.finished_weight += weight;
  finished_weight_ += weight;
  ++finished_ranges_;
}

void NodeHealth::forgive_delays() {
  for (Owner& owner : owners_) owner.progress_ms = job_.now_ms();
}

// One more range, at the usual pace, keeps a node's first few from misleading.
double NodeHealth::ms_per_weight(NodeId node) const {
  const Owner& owner = owners_[node];
  const double range_weight = real(finished_weight_) / real(finished_ranges_);
  return (real(owner.worked_ms + stalled_ms(owner)) + (range_weight * usual_ms_per_weight_)) /
         (owner.done_weight() + range_weight);
}

// Open ranges have had half the time that they usually take, which leaves a slow node more than half to do.
// A node that has stopped making progress is likely to need as long again.
double NodeHealth::busy_for_ms(NodeId node, uint64_t weight) const {
  const double left_ms = real(weight) * (ms_per_weight(node) - (usual_ms_per_weight_ / 2));
  return std::max(left_ms, real(stalled_ms(owners_[node])));
}

// A small range makes as many calls as a large one.
double NodeHealth::range_ms(NodeId node, uint64_t weight) const {
  return std::max(real(weight), real(finished_weight_) / real(finished_ranges_) / 2) * ms_per_weight(node);
}

// An owner shows no progress until a range ends, so ranges that began together all seem late just before they
// do. A close race therefore waits until few owners are left, or ranges have stopped ending.
bool NodeHealth::is_worth_racing(double left_ms, double race_ms) const {
  constexpr double kLeastGainMs = 1000;
  constexpr ptrdiff_t kFewOwners = 4;
  const bool is_one_of_many = std::ranges::count_if(owners_, &Owner::open_weight) > kFewOwners &&
                              real(job_.now_ms() - finished_ms_) < race_ms / 4;
  return left_ms >= kLeastGainMs + (is_one_of_many ? kSlowFactor * race_ms : race_ms);
}

int64_t NodeHealth::calm_periods(NodeId node) const {
  const std::optional<int64_t>& strained_ms = owners_[node].strained_ms;
  return strained_ms ? (job_.now_ms() - *strained_ms) / overdue_limit_ms(owners_.size()) : INT64_MAX;
}

// A strained node gets its slots back one by one. A slow one has as few as it can do in the usual time.
bool NodeHealth::may_own(NodeId node, unsigned load) const {
  if (calm_periods(node) <= load) return false;
  return !measured() || load * ms_per_weight(node) <= job_.range_slots * usual_ms_per_weight_;
}

bool NodeHealth::is_straggler(NodeId node) const {
  if (node >= owners_.size()) return false;
  const Owner& owner = owners_[node];
  if (owner.slow_ms > job_.now_ms() - (3 * silence_limit_ms(owners_.size()))) return true;
  // While no range ends anywhere, the fault is not this node's.
  const int64_t worked_ms = owner.worked_ms + std::max<int64_t>(0, finished_ms_ - owner.progress_ms);
  const double usual_ms = real(owner.finished_weight + owner.open_weight) * usual_ms_per_weight_;
  return measured() && owner.open_weight > 0 &&
         real(worked_ms - overdue_limit_ms(owners_.size())) > kSlowFactor * usual_ms;
}

}  // namespace prefixsort
