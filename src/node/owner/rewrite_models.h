#pragma once

#include <deque>
#include <mutex>

#include "node/origin/sort_memory.h"
#include "node/store/store.h"

namespace prefixsort {

// Chooses the model that a segment is rewritten with. Its own may be missing, because the table began small
// or in an old release, or may have aged. So it has a rival, trained on this node's segments of the same job,
// which all of those share. Thread-safe.
class RewriteModels {
 public:
  // Training borrows the sort's memory. While that is in use there is no new rival.
  RewriteModels(Store& store, SortMemory& sort_memory, uint64_t most_sample_bytes)
      : store_(store), sort_memory_(sort_memory), most_sample_bytes_(most_sample_bytes) {}

  std::shared_ptr<const KeyModel> choose(uint64_t job, const Segment& segment);

 private:
  struct Rival {
    uint64_t job;
    std::string stored;
  };

  std::string rival(uint64_t job);
  std::string train(uint64_t job);

  Store& store_;
  SortMemory& sort_memory_;
  uint64_t most_sample_bytes_;
  std::mutex mutex_;
  std::deque<Rival> rivals_;  // the last few
};

}  // namespace prefixsort
