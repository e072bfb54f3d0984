#pragma once

#include <condition_variable>
#include <map>
#include <memory>

#include "base/file.h"
#include "base/workers.h"

namespace prefixsort {

// The threads on which a node works under its output roots. A mount that hangs never gives a thread back, so
// each root has its own. They share the *slots*, which stand for the memory to write one file. Thread-safe.
class OutputWorkers {
 public:
  OutputWorkers(const std::vector<Path>& roots, unsigned slots);

  // Work that will take a slot always leaves a thread for other work.
  void post(const std::string& path, bool takes_slot, std::function<void()> work);
  // While a mount hangs there is one more, since it may hold all. `check` may throw to stop the wait.
  std::shared_ptr<void> take_slot(const std::function<void()>& check);

 private:
  unsigned slots_;
  std::mutex mutex_;
  std::condition_variable freed_;
  unsigned taken_ = 0;
  std::map<std::string, Workers, std::greater<>> pools_;  // by the start of a path, inner ones first
};

}  // namespace prefixsort
