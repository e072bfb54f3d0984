#pragma once

#include <deque>
#include <functional>

#include "job/job_setting.h"

namespace prefixsort {

// Mirrors finished ranges before the commit, while most links would be idle: behind a slow origin, or during
// the last ranges. The job never waits for these copies, and none of their failures counts against it.
class EarlyMirror {
 public:
  explicit EarlyMirror(JobSetting& job) : job_(job) {}

  // The attempt has just made its segment. Its owner's disk then had that much room.
  void note_segment(NodeId owner, uint64_t attempt, uint64_t weight, uint64_t free_bytes);
  // `needs_link` says whether a node has slices to fetch just now.
  void advance(const std::function<bool(NodeId)>& needs_link);

 private:
  struct Segment {
    uint64_t attempt = 0;
    uint64_t weight = 0;
  };
  struct Node {
    std::deque<Segment> unmirrored;
    uint64_t unmirrored_weight = 0;
    uint64_t taken_weight = 0;  // of others' segments
    bool has_room = false;
    bool sends = false;
    bool receives = false;
    bool has_failed = false;
  };

  bool is_free(NodeId node) const;
  void copy(NodeId from, NodeId to);

  JobSetting& job_;
  std::vector<Node> nodes_;
  int64_t busy_ms_ = job_.now_ms();  // when most links last were
  int64_t next_look_ms_ = 0;
};

}  // namespace prefixsort
