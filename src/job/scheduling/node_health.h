#pragma once

#include <cstdint>
#include <vector>

#include "job/job_setting.h"

namespace prefixsort {

// The pace that each node has shown, as an owner of ranges and as an origin of slices. It decides where new
// work goes, and which work is repeated. Units of work are the plan's weights.
//
// Every range needs every origin, so the slowest origin sets the pace of all. A node whose callers wait is
// therefore *strained*: its core is better spent on serving, and it gets no ranges for a while. An origin
// that half of the owners wait for is the *holdup*.
class NodeHealth {
 public:
  explicit NodeHealth(const JobSetting& job) : job_(job) {}

  // Call before the rest, each time that ranges are to be handed out.
  void update();
  void note_start(NodeId node, uint64_t weight);
  // With the time that it took, if it has finished the range.
  void note_end(NodeId node, uint64_t weight, std::optional<int64_t> took_ms);
  // Time spent waiting for an absent node says nothing about an owner.
  void forgive_delays();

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
  bool is_strained(NodeId node) const { return calm_periods(node) == 0; }

  NodeId holdup() const { return holdup_; }  // or kNoNode
  int64_t held_up_ms() const { return holdup_ == kNoNode ? 0 : job_.now_ms() - holdup_began_.at_ms; }
  // Whether it has been the holdup for that long, and has sent far less than the nodes have shown they can.
  // On a thin link, a sound origin can be seconds behind.
  bool holdup_is_slow(int64_t for_ms) const;
  // For the job's status: it is slow as an owner, or has lately been slow as an origin.
  bool is_straggler(NodeId node) const;

 private:
  struct Owner {
    uint64_t open_weight = 0;
    uint64_t finished_weight = 0;
    int64_t worked_ms = 0;    // before `progress_ms`
    int64_t progress_ms = 0;  // when it last finished a range, or got one after it was idle
    std::optional<int64_t> strained_ms;
    int64_t slow_ms = INT64_MIN;  // when it last was a slow holdup

    // Open ranges count as half done.
    double done_weight() const { return static_cast<double>((2 * finished_weight) + open_weight) / 2; }
  };

  struct Reading {
    int64_t at_ms = 0;
    uint64_t sent_bytes = 0;

    double bytes_per_ms_since(const Reading& earlier) const;
  };

  void find_strained(bool first);
  void find_holdup();
  void measure_links();
  int64_t calm_periods(NodeId node) const;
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
  NodeId holdup_ = kNoNode;
  Reading holdup_began_;
  Reading all_nodes_;
  uint64_t world_version_ = 0;    // at that reading
  double peak_bytes_per_ms_ = 0;  // of the mean node
};

}  // namespace prefixsort
