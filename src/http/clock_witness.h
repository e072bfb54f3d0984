#pragma once

#include "base/clock.h"
#include "catalog/clock_witness.h"

namespace prefixsort {

// The gateway's check of its clock. Thread-safe.
class ClockWitness {
 public:
  explicit ClockWitness(NodeId self) : witnesses_(self) {}

  void compare(const ClusterFile& cluster, DirectLines& lines) {
    witnesses_.clear(steady_us(), cluster, lines);
  }

 private:
  ClockWitnesses witnesses_;
};

}  // namespace prefixsort
