#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "exchange/key_record.h"
#include "strings/loser_tree.h"

namespace prefixsort {

// A key buffer and where its keys came from: one position, or for a merged spill buffer, a second spill
// buffer with each key's.
struct PlacedBuffer {
  const SpillBuffer* keys = nullptr;
  const SpillBuffer* positions = nullptr;
  size_t position = 0;
};

class PlacedCursor {
 public:
  static constexpr bool kSuffixesOnly = true;
  explicit PlacedCursor(const PlacedBuffer& buffer) : keys_(*buffer.keys), position_(buffer.position) {
    if (buffer.positions != nullptr) positions_.emplace(*buffer.positions);
  }

  [[gnu::always_inline]] bool next() {
    if (positions_ && positions_->more()) position_ = positions_->fields().varint();
    return keys_.next();
  }
  const Entry& entry() const { return keys_.entry(); }
  size_t position() const { return position_; }
  void release() { keys_.release(); }

 private:
  SuffixRecordCursor keys_;
  size_t position_;
  std::optional<SpillBuffer::Reader> positions_;
};

// Merges key buffers into entries that hold only what follows the LCP. Equal keys come out one after another,
// earlier spill buffer first. A merge holds a record of each input, so if the longest records on disk outgrow
// the budget, neighbouring spill buffers are merged in earlier passes.
class SpillMerge {
 public:
  SpillMerge(std::vector<PlacedBuffer> inputs, Scratch& scratch);
  // Each spill buffer's position is its index.
  SpillMerge(const std::vector<const SpillBuffer*>& buffers, Scratch& scratch);

  bool next() { return tree_->next(); }
  const Entry& entry() const { return tree_->entry(); }
  size_t position() const { return cursors_[tree_->source()].position(); }
  // Writes and seals the two spill buffers of a PlacedTape.
  void write_rest(SpillBuffer& keys, SpillBuffer& positions);
  unsigned earlier_passes() const { return earlier_passes_; }

 private:
  void open(std::span<const PlacedBuffer> inputs);
  std::vector<PlacedBuffer> merge_groups(std::span<const PlacedBuffer> inputs, Scratch& scratch);
  static size_t fan_in(std::span<const PlacedBuffer> inputs, uint64_t budget_bytes);

  std::deque<SpillBuffer> merged_;
  std::vector<PlacedCursor> cursors_;
  std::optional<LoserTree<PlacedCursor>> tree_;
  unsigned earlier_passes_ = 0;
};

}  // namespace prefixsort
