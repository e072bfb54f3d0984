#pragma once

#include <map>

#include "base/usage.h"

namespace prefixsort {

// Tells how much of the time this process had no core to spare. Its own CPU time does not show that, since a
// quota, a hypervisor, a tunnel or another process may take the rest. Nor does the machine's idle time, which
// a quota leaves and work of low priority fills. So it asks how long each thread was ready to run.
class BusyCores {
 public:
  // Since the last call, from 0 to 1. `cpu_ms` is what the process has used meanwhile.
  double share(double passed_ms, double cpu_ms, unsigned cores);

 private:
  double ask(double passed_ms, double cpu_ms, unsigned cores);

  double unasked_ms_ = 0;
  double unasked_cpu_ms_ = 0;
  double busy_per_cpu_ms_ = 0;
  std::map<int, uint64_t> ready_ms_;  // by thread
  CoreTicks ticks_;
};

}  // namespace prefixsort
