#include "job/scheduling/owner_pace.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"

namespace prefixsort {
namespace {

// A node is slow if it does under a third of what the others do. Noise and uneven keys explain less.
constexpr double kSlowFactor = 3;

template <typename Number>
double real(Number number) {
  return static_cast<double>(number);
}

}  // namespace

void OwnerPace::update() {
  owners_.resize(job_.nodes());
  if (job_.now_ms() < next_survey_ms_) return;
  next_survey_ms_ = job_.now_ms() + survey_ms(owners_.size());
  if (finished_weight_ == 0) return;

  double worked_ms = 1;
  double weight = 0;
  for (const Owner& owner : owners_) {
    worked_ms += real(owner.worked_ms + stalled_ms(owner));
    weight += owner.done_weight();
  }
  usual_ms_per_weight_ = worked_ms / weight;
}

int64_t OwnerPace::stalled_ms(const Owner& owner) const {
  return owner.open_weight > 0 ? job_.now_ms() - owner.progress_ms : 0;
}

void OwnerPace::note_start(NodeId node, uint64_t weight) {
  Owner& owner = owners_.at(node);
  if (owner.open_weight == 0) owner.progress_ms = job_.now_ms();
  owner.open_weight += weight;
}

void OwnerPace::note_end(NodeId node, uint64_t weight, std::optional<int64_t> took_ms) {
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

void OwnerPace::forgive_delays() {
  for (Owner& owner : owners_) owner.progress_ms = job_.now_ms();
}

// One more range, at the pace that its speed suggests, keeps a node's first few from misleading.
double OwnerPace::ms_per_weight(NodeId node) const {
  const Owner& owner = owners_[node];
  const double range_weight = real(finished_weight_) / real(finished_ranges_);
  return (real(owner.worked_ms + stalled_ms(owner)) +
          (range_weight * usual_ms_per_weight_ / job_.world.nodes[node].speed)) /
         (owner.done_weight() + range_weight);
}

// Open ranges have had half the time that they usually take, which leaves a slow node more than half to do.
// A node that has stopped making progress is likely to need as long again.
double OwnerPace::busy_for_ms(NodeId node, uint64_t weight) const {
  const double left_ms = real(weight) * (ms_per_weight(node) - (usual_ms_per_weight_ / 2));
  return std::max(left_ms, real(stalled_ms(owners_[node])));
}

// A small range makes as many calls as a large one.
double OwnerPace::range_ms(NodeId node, uint64_t weight) const {
  return std::max(real(weight), real(finished_weight_) / real(finished_ranges_) / 2) * ms_per_weight(node);
}

// An owner shows no progress until a range ends, so ranges that began together all seem late just before they
// do. A close race therefore waits until few owners are left, or ranges have stopped ending.
bool OwnerPace::is_worth_racing(double left_ms, double race_ms) const {
  constexpr double kLeastGainMs = 1000;
  constexpr ptrdiff_t kFewOwners = 4;
  const bool is_one_of_many = std::ranges::count_if(owners_, &Owner::open_weight) > kFewOwners &&
                              real(job_.now_ms() - finished_ms_) < race_ms / 4;
  return left_ms >= kLeastGainMs + (is_one_of_many ? kSlowFactor * race_ms : race_ms);
}

// A slow node has as few as it can do in the usual time.
bool OwnerPace::may_own(NodeId node, unsigned load) const {
  return !measured() || load * ms_per_weight(node) <= job_.range_slots * usual_ms_per_weight_;
}

bool OwnerPace::is_straggler(NodeId node) const {
  if (node >= owners_.size()) return false;
  const Owner& owner = owners_[node];
  // While no range ends anywhere, the fault is not this node's.
  const int64_t worked_ms = owner.worked_ms + std::max<int64_t>(0, finished_ms_ - owner.progress_ms);
  const double usual_ms = real(owner.finished_weight + owner.open_weight) * usual_ms_per_weight_;
  return measured() && owner.open_weight > 0 &&
         real(worked_ms - overdue_limit_ms(owners_.size())) > kSlowFactor * usual_ms;
}

}  // namespace prefixsort
