#pragma once

#include <atomic>
#include <future>

#include "base/file.h"
#include "base/workers.h"

namespace prefixsort {

// Sends finished runs to the disk while the sort goes on, so that the sync before commit is short.
class WriteBack {
 public:
  // The kernel reports a failed write only once, so whoever syncs the file must look at the result too.
  std::shared_future<void> start(const Path& path);
  // Whether the disk has taken everything so far.
  bool is_idle() const { return unfinished_ == 0; }

 private:
  std::atomic<size_t> unfinished_ = 0;
  Workers worker_{1};
};

}  // namespace prefixsort
