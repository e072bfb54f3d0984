#pragma once

#include <vector>

#include "job/world.h"

namespace prefixsort {

// The leader's one measure of each machine's speed, which it leaves in the world for jobs and copies alike.
//
// Every range needs every origin, so a slow core, disk or link shows in the same way: owners wait for that
// node's slices. A node that many owners name is *behind*. It is then sending all that it can, so its speed
// is its rate over the best that a median node has lately shown. See journal/one-measure-of-speed.md.
class Speeds {
 public:
  explicit Speeds(World& world) : world_(world) {}

  void hear(NodeId node, const pb::Heartbeat& heartbeat, int64_t now_ms);
  // Call often. It does its work once a period, and returns the nodes that have fallen behind.
  std::vector<NodeId> judge(int64_t now_ms);

 private:
  struct Reading {
    uint64_t incarnation = 0;
    int64_t at_ms = 0;
    uint64_t sent_bytes = 0;
  };
  struct Gauge {
    Reading judged;
    Reading latest;
    double votes = 0;  // which fade
    unsigned periods_behind = 0;
    double last_share = 1;  // of the usual rate, in the period before
    double estimate = 1;
  };

  void judge_node(NodeId node, bool is_behind, int64_t passed_ms);

  World& world_;
  std::vector<Gauge> gauges_;
  int64_t judged_ms_ = 0;
  double usual_bytes_per_ms_ = 0;
};

}  // namespace prefixsort
