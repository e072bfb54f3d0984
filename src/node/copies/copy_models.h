#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "format/text_model.h"
#include "node/origin/sort_memory.h"
#include "node/store/store.h"

namespace prefixsort {

// The text models that a node's copies are repacked with. Each is trained on the node's own files of one
// job, so it needs no plan, and serves a repair long after the job too. Thread-safe.
class CopyModels {
 public:
  struct Trained {
    uint64_t job = 0;
    pb::Kind kind = pb::KIND_UNKNOWN;
    uint64_t allowed_bytes = 0;
    std::unique_ptr<const TextModel> model;  // null if none would help
  };

  // Training borrows a sort's memory, and holds `sort_memory` meanwhile.
  CopyModels(Store& store, SortMemory& sort_memory, uint64_t most_sample_bytes)
      : store_(store), sort_memory_(sort_memory), most_sample_bytes_(most_sample_bytes) {}

  // For files like this one. Null if there is none yet, and the memory to train one is in use by a sort.
  std::shared_ptr<const Trained> get(const pb::FileName& name);

 private:
  std::shared_ptr<const Trained> find(const pb::FileName& name);
  std::string take_sample(const std::vector<pb::FileName>& names, uint64_t bytes);

  Store& store_;
  SortMemory& sort_memory_;
  uint64_t most_sample_bytes_;
  std::mutex training_;
  std::mutex mutex_;
  std::list<std::shared_ptr<const Trained>> latest_;  // newest first
};

}  // namespace prefixsort
