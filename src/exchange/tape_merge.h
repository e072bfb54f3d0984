#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "exchange/key_tape.h"
#include "strings/loser_tree.h"

namespace prefixsort {

// Merges key tapes into entries that hold only what follows the LCP. Equal keys come out one after another,
// lower position first. A merge holds a record of each input, so if the longest records on disk outgrow the
// budget, neighbouring tapes are merged in earlier passes.
class TapeMerge {
 public:
  TapeMerge(const std::vector<const Tape*>& tapes, Scratch& scratch);

  bool next() { return tree_->next(); }
  const Entry& entry() const { return tree_->entry(); }
  // Of the tape that the entry came from.
  size_t position() const { return cursors_[tree_->source()].position(); }
  unsigned earlier_passes() const { return earlier_passes_; }

 private:
  // A tape from an earlier pass has no one position. A second tape has that of each key.
  struct Input {
    const Tape* keys = nullptr;
    const Tape* positions = nullptr;
    size_t position = 0;
  };

  class Cursor {
   public:
    static constexpr bool kSuffixesOnly = true;
    explicit Cursor(const Input& input) : keys_(*input.keys), position_(input.position) {
      if (input.positions != nullptr) positions_.emplace(*input.positions);
    }

    bool next() {
      if (positions_ && positions_->more()) [[unlikely]]
        position_ = positions_->fields().varint();
      return keys_.next();
    }
    const Entry& entry() const { return keys_.entry(); }
    size_t position() const { return position_; }

   private:
    SuffixTapeCursor keys_;
    size_t position_;
    std::optional<Tape::Reader> positions_;
  };

  void open(std::span<const Input> inputs);
  std::vector<Input> merge_groups(std::span<const Input> inputs, Scratch& scratch);
  static size_t fan_in(std::span<const Input> inputs, uint64_t budget_bytes);

  std::deque<Tape> merged_;
  std::vector<Cursor> cursors_;
  std::optional<LoserTree<Cursor>> tree_;
  unsigned earlier_passes_ = 0;
};

}  // namespace prefixsort
