#pragma once

#include <cstdint>
#include <vector>

#include "job/job_setting.h"

namespace prefixsort {

// When each owner's ranges are likely to end, by the pace at which it has finished others. That decides how
// many it holds, and which are raced. Units of work are the plan's weights.
class OwnerPace {
 public:
  explicit OwnerPace(const JobSetting& job) : job_(job) {}

  // Call before the rest, each time that ranges are to be handed out.
  void update();
  void note_start(NodeId node, uint64_t weight);
  // With the time that it took, if it has finished the range.
  void note_end(NodeId node, uint64_t weight, std::optional<int64_t> took_ms);
  // Time spent waiting for an absent node says nothing about an owner.
  void forgive_delays();

  uint64_t open_weight(NodeId node) const { return owners_[node].open_weight; }
  // No pace is known before the first range is finished.
  bool measured() const { return usual_ms_per_weight_ > 0; }
  // Until it has done the oldest of its ranges, which have this weight.
  double busy_for_ms(NodeId node, uint64_t weight) const;
  // What it would need for one range, if it had no other.
  double range_ms(NodeId node, uint64_t weight) const;
  // From start to finish, with the waits for origins and for its owner's other ranges.
  double usual_attempt_ms() const { return attempts_ms_ / static_cast<double>(finished_ranges_); }
  // Whether a range that seems to need `left_ms` would end sooner by a racer that needs `race_ms`.
  bool is_worth_racing(double left_ms, double race_ms) const;

  // Whether a node with `load` ranges may have one more.
  bool may_own(NodeId node, unsigned load) const;
  // For the job's status.
  bool is_straggler(NodeId node) const;

 private:
  struct Owner {
    uint64_t open_weight = 0;
    uint64_t finished_weight = 0;
    int64_t worked_ms = 0;    // before `progress_ms`
    int64_t progress_ms = 0;  // when it last finished a range, or got one after it was idle

    // Open ranges count as half done.
    double done_weight() const { return static_cast<double>((2 * finished_weight) + open_weight) / 2; }
  };

  double ms_per_weight(NodeId node) const;
  int64_t stalled_ms(const Owner& owner) const;

  const JobSetting& job_;
  std::vector<Owner> owners_;
  int64_t next_survey_ms_ = 0;
  size_t finished_ranges_ = 0;
  uint64_t finished_weight_ = 0;
  double attempts_ms_ = 0;          // that those took
  int64_t finished_ms_ = 0;         // when the latest range was
  double usual_ms_per_weight_ = 0;  // as of the latest survey
};

}  // namespace prefixsort
