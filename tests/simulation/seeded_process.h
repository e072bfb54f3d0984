#pragma once

#include "base/file.h"
#include "simulation/timeline.h"

namespace prefixsort {

// While this lasts, the thread's clocks show the simulated time, and its random ids follow from the seed. So
// the real store and keepers, which ask for both themselves, repeat a run exactly.
class SeededProcess {
 public:
  explicit SeededProcess(Timeline& time);
  SeededProcess(const SeededProcess&) = delete;
  SeededProcess& operator=(const SeededProcess&) = delete;
  ~SeededProcess();

  // An empty one in memory, where a sync costs nothing.
  const Path& folder() const { return folder_; }

 private:
  Path folder_;
  std::mt19937_64 ids_;
};

}  // namespace prefixsort
