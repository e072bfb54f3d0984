// A slice of a packed run (packed_run.h), as blocks that can travel as they are stored.

#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "exchange/packets.h"
#include "exchange/planning/plan.h"
#include "exchange/slice_budget.h"
#include "format/block_iterator.h"
#include "format/key_file.h"
#include "format/key_model_codes.h"

namespace prefixsort {

// What decides how a slice's blocks may travel.
struct SliceNotes {
  // Heads alone are out of order where a line with a packed tail and its twin without one meet.
  bool can_send_heads() const { return !(has_twins && has_block_without_tails); }
  void operator+=(const SliceNotes& other);

  SliceEarnings earnings;
  bool has_twins = false;  // neighbours with equal heads
  bool has_block_without_tails = false;
};

// Where a run's packer has put a slice.
struct SlicePlace {
  // Blocks that lie end to end, and are read at once.
  struct Extent {
    uint64_t offset = 0;
    uint64_t bytes = 0;
    uint64_t checksum = 0;  // of each block, seeded with the one before
  };
  std::shared_ptr<const File> file;
  std::vector<Extent> extents;
  SliceNotes notes;
};

// A block's first key takes no more from its base than a reader of heads has, even if the block turns to
// text.
inline uint32_t first_lcp(Padded key, size_t lcp, const KeyModel& model) {
  return std::min(lcp, model.codes().tails ? TailCode::split(key).value_or(lcp) : lcp);
}

// The most of a run that is read at once, but for a block.
inline uint64_t run_read_bytes(const SpillBudget& budget) {
  return std::min<uint64_t>(2 << 20, std::min<uint64_t>(budget.merge_bytes, 1 << 20) * 2);
}

// A slice's blocks, read and verified. It must stay where it is while it has a cursor.
struct StoredSlice {
  StoredSlice(const SlicePlace& place, std::shared_ptr<const KeyModel> its_model, std::string from,
              Scratch& scratch);
  // For any bounds. The blocks that they cut are packed anew, and heads are decoded to take the notes. With
  // `stops_when_paid`, that ends once the whole blocks are paid for.
  StoredSlice(const KeyFile& run, const Bounds& bounds, bool stops_when_paid, Scratch& scratch);

  std::shared_ptr<const KeyModel> model;
  std::string lower_bound;  // the first block's base
  SpillBuffer blocks;       // sized
  SliceNotes notes;
};

inline std::optional<std::string_view> next_block(SpillBuffer::Reader& blocks) {
  return blocks.more() ? std::optional(blocks.fields().sized()) : std::nullopt;
}

// A cursor over the keys of those blocks, or over their heads.
class StoredSliceCursor {
 public:
  explicit StoredSliceCursor(const StoredSlice& slice,
                             BlockIterator::Gives gives = BlockIterator::Gives::kKeys)
      : base_(slice.lower_bound), blocks_(slice.blocks), keys_(slice.model, gives) {}

  [[gnu::always_inline]] bool next() { return keys_.next() || keys_.load_next(next_block(blocks_), base_); }
  const Entry& entry() const { return keys_.entry(); }
  Padded whole_key() { return keys_.whole_key(); }

 private:
  std::string_view base_;
  SpillBuffer::Reader blocks_;
  BlockIterator keys_;
};

}  // namespace prefixsort
