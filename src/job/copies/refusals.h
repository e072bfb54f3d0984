#pragma once

#include <set>

#include "job/world.h"

namespace prefixsort {

// For how long full or failing disks have refused a table's copies, since any last succeeded.
class Refusals {
 public:
  void note_start(int64_t now_ms) { running_since_ms_.insert(now_ms); }
  void note_end(const Outcome& outcome, NodeId target, int64_t began_ms, int64_t now_ms);
  void forget() { stretch_.reset(); }
  pb::DiskRefusal describe(int64_t now_ms) const;  // empty if there is none

 private:
  struct Stretch {
    int64_t first_ms = 0;  // shortly before the first refusal
    int64_t last_ms = 0;
    std::string last;
    std::set<NodeId> targets;  // that have taken no copy since
  };
  std::optional<Stretch> stretch_;
  std::multiset<int64_t> running_since_ms_;
  int64_t succeeded_ms_ = 0;
};

}  // namespace prefixsort
