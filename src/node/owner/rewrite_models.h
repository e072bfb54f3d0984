#pragma once

#include <deque>
#include <mutex>

#include "node/origin/sort_memory.h"
#include "node/store/store.h"

namespace prefixsort {

// Chooses the model that a segment is rewritten with. Its own may be missing, because the table began small
// or in an old release, or may have aged. So it has a rival, trained on this node's segments of the same
// *family*: those with that model, or with none and a base of the same job. They share it, on whichever night
// they are rewritten, since look-ups hold every model in memory. But each rival splits its family, so a node
// that has many families trains one rival for all, which wins unless it is clearly worse. Thread-safe.
class RewriteModels {
 public:
  // Training borrows the sort's memory. While that is in use there is no new rival.
  RewriteModels(Store& store, SortMemory& sort_memory, uint64_t most_sample_bytes)
      : store_(store), sort_memory_(sort_memory), most_sample_bytes_(most_sample_bytes) {}

  std::shared_ptr<const KeyModel> choose(const FileKey& base, const Segment& segment);

 private:
  struct Rival {
    uint64_t family = 0;
    std::string stored;
    size_t turns_left = 0;  // one for each of the family, and then it may have aged too
  };

  Rival rival(uint64_t family, bool has_model);
  Rival train(uint64_t family, bool has_model);

  Store& store_;
  SortMemory& sort_memory_;
  uint64_t most_sample_bytes_;
  std::mutex mutex_;
  std::deque<Rival> rivals_;  // the last few
};

}  // namespace prefixsort
