// A slice that lies in a packed run (packed_run.h) as whole blocks, and so can travel as it is stored.

#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "exchange/packets.h"
#include "exchange/slice_budget.h"
#include "format/block_iterator.h"

namespace prefixsort {

// What a run's packer has noted of one slice.
struct SliceNotes {
  // Blocks that lie end to end, and are read at once.
  struct Extent {
    uint64_t offset = 0;
    uint64_t bytes = 0;
    uint64_t checksum = 0;  // of each block, seeded with the one before
  };

  // Heads alone are out of order where a line with a packed tail and its twin without one meet.
  bool can_send_heads() const { return !(has_twins && has_block_without_tails); }

  std::vector<Extent> extents;
  SliceEarnings earnings;
  bool has_twins = false;  // neighbours with equal heads
  bool has_block_without_tails = false;
};

struct StoredSlice {
  std::shared_ptr<const File> file;
  std::shared_ptr<const KeyModel> model;
  std::string lower_bound;  // the first block's base
  SliceNotes notes;
};

// Reads and verifies the blocks of a slice, which must outlive it.
class SliceBlocks {
 public:
  explicit SliceBlocks(const StoredSlice& slice) : slice_(slice) {}
  // Valid until the next call.
  std::optional<std::string_view> next();

 private:
  const StoredSlice& slice_;
  size_t next_extent_ = 0;
  ByteBuffer buffer_;
  std::string_view rest_;
};

// A cursor over the keys of those blocks, or over their heads.
class StoredSliceCursor {
 public:
  explicit StoredSliceCursor(const StoredSlice& slice,
                             BlockIterator::Gives gives = BlockIterator::Gives::kKeys)
      : base_(slice.lower_bound), blocks_(slice), keys_(slice.model, gives) {}

  [[gnu::always_inline]] bool next() { return keys_.next() || keys_.load_next(blocks_.next(), base_); }
  const Entry& entry() const { return keys_.entry(); }
  Padded whole_key() { return keys_.whole_key(); }

 private:
  std::string_view base_;
  SliceBlocks blocks_;
  BlockIterator keys_;
};

}  // namespace prefixsort
