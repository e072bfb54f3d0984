#pragma once

#include "client/copy_call.h"

namespace prefixsort {

struct ReadOptions {
  std::vector<Slice> slices;  // in order, and none empty
  KeyBounds bounds;
  NodeId only_holder = kNoNode;  // see CopyCall
  uint32_t max_batch_bytes = 2 << 20;
};

// Stored blocks that have passed their checksums. They may start before the slice, and end after it.
struct Batch {
  std::string blocks;
  Slice slice;  // the ordinals that are wanted from it
  bool reaches_bound = false;
};

// Fetches the blocks of some slices, one batch ahead of its caller. Batches start at one block, so that
// a look-up is quick, and then double.
class BlockStream {
 public:
  BlockStream(OpenTable& table, ReadOptions options);

  const KeyBounds& bounds() const { return options_.bounds; }
  // False at the end.
  bool next(Batch& batch);

 private:
  void request();
  void accept(const std::string& reply, Batch& batch) const;

  OpenTable& table_;
  ReadOptions options_;
  size_t slice_ = 0;  // whose `begin` moves on as it is fetched
  bool seeks_key_;
  uint32_t batch_bytes_;
  int64_t last_wait_ms_ = 0;
  std::optional<CopyCall> call_;
};

}  // namespace prefixsort
