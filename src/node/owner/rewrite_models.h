#pragma once

#include <deque>
#include <mutex>

#include "node/origin/sort_memory.h"
#include "node/store/store.h"

namespace prefixsort {

// Chooses the model that a segment is rewritten with. Its own may be missing, because the table began small
// or in an old release, or may have aged. So it has a rival, trained on this node's segments of the same
// *family*: those with that model, or with none and a base of the same job. They share it, on whichever night
// they are rewritten, since look-ups hold every model in memory. Thread-safe.
class RewriteModels {
 public:
  // Training borrows the sort's memory. While that is in use there is no new rival.
  RewriteModels(Store& store, SortMemory& sort_memory, uint64_t most_sample_bytes)
      : store_(store), sort_memory_(sort_memory), most_sample_bytes_(most_sample_bytes) {}

  std::shared_ptr<const KeyModel> choose(const FileKey& base, const Segment& segment);

 private:
  struct Rival {
    uint64_t family;
    std::string stored;
    size_t turns_left;  // one for each of the family, and then it may have aged too
  };

  std::string rival(uint64_t family);
  Rival train(uint64_t family);

  Store& store_;
  SortMemory& sort_memory_;
  uint64_t most_sample_bytes_;
  std::mutex mutex_;
  std::deque<Rival> rivals_;  // the last few
};

}  // namespace prefixsort
