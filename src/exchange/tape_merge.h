#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "exchange/key_tape.h"
#include "strings/loser_tree.h"

namespace prefixsort {

// A key tape and where its keys came from: one position, or for a merged tape, a second tape with each key's.
struct PlacedTape {
  const Tape* keys = nullptr;
  const Tape* positions = nullptr;
  size_t position = 0;
};

class PlacedCursor {
 public:
  static constexpr bool kSuffixesOnly = true;
  explicit PlacedCursor(const PlacedTape& tape) : keys_(*tape.keys), position_(tape.position) {
    if (tape.positions != nullptr) positions_.emplace(*tape.positions);
  }

  [[gnu::always_inline]] bool next() {
    if (positions_ && positions_->more()) position_ = positions_->fields().varint();
    return keys_.next();
  }
  const Entry& entry() const { return keys_.entry(); }
  size_t position() const { return position_; }
  void release() { keys_.release(); }

 private:
  SuffixTapeCursor keys_;
  size_t position_;
  std::optional<Tape::Reader> positions_;
};

// Merges key tapes into entries that hold only what follows the LCP. Equal keys come out one after another,
// earlier tape first. A merge holds a record of each input, so if the longest records on disk outgrow the
// budget, neighbouring tapes are merged in earlier passes.
class TapeMerge {
 public:
  TapeMerge(std::vector<PlacedTape> inputs, Scratch& scratch);
  // Each tape's position is its index.
  TapeMerge(const std::vector<const Tape*>& tapes, Scratch& scratch);

  bool next() { return tree_->next(); }
  const Entry& entry() const { return tree_->entry(); }
  size_t position() const { return cursors_[tree_->source()].position(); }
  // Writes and seals the two tapes of a PlacedTape.
  void write_rest(Tape& keys, Tape& positions);
  unsigned earlier_passes() const { return earlier_passes_; }

 private:
  void open(std::span<const PlacedTape> inputs);
  std::vector<PlacedTape> merge_groups(std::span<const PlacedTape> inputs, Scratch& scratch);
  static size_t fan_in(std::span<const PlacedTape> inputs, uint64_t budget_bytes);

  std::deque<Tape> merged_;
  std::vector<PlacedCursor> cursors_;
  std::optional<LoserTree<PlacedCursor>> tree_;
  unsigned earlier_passes_ = 0;
};

}  // namespace prefixsort
