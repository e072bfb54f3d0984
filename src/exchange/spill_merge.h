#pragma once

#include <deque>
#include <span>
#include <vector>

#include "exchange/key_record.h"

namespace prefixsort {

// Merges buffers of key records. Equal keys come out one after another, earlier buffer first. A merge holds a
// record of each input, so if the longest records on disk outgrow the budget, neighbouring buffers are merged
// in earlier passes.
//
// It is a loser tree with offset-value codes (Conner, 1977), like strings/loser_tree.h, but made for hundreds of
// inputs. A code holds a *column* of four bytes, so a key is read about once on its way up, not at every third
// level. Each input's next record is fetched long before its turn.
class SpillMerge {
 public:
  SpillMerge(const std::vector<const SpillBuffer*>& buffers, Scratch& scratch);

  bool next();
  // It holds only what follows the LCP, padded.
  const Entry& entry() const { return entry_; }
  // The index of its buffer.
  size_t position() const { return position_; }
  unsigned earlier_passes() const { return earlier_passes_; }

 private:
  struct Input {
    const SpillBuffer* keys = nullptr;
    const SpillBuffer* positions = nullptr;  // of each key, if an earlier pass has made it
    size_t position = 0;
  };
  // An input's current record, in half a cache line.
  struct alignas(32) Front {
    const char* suffix = nullptr;
    const char* chunk_end = nullptr;
    uint64_t count = 0;
    uint32_t lcp = 0;
    uint32_t size = 0;  // of the whole key

    Padded from(size_t start) const { return Padded({suffix + (start - lcp), size - start}); }
  };
  // A key as seen from a smaller one, which is the key that beat it or the last output:
  //   1 + the column in which they part:19 | that column of the key, inverted:32 | inverted input:13
  // Of two players seen from the same key, the larger number wins.
  using Player = uint64_t;

  void open(std::span<const Input> inputs);
  Player advance(size_t input);
  Player build(size_t node);
  Player play(Player player, Player& stored) const;
  Player break_tie(Player player, Player& stored) const;
  std::vector<Input> merge_groups(std::span<const Input> inputs, Scratch& scratch);
  static size_t fan_in(std::span<const Input> inputs, uint64_t budget_bytes);

  std::deque<SpillBuffer> merged_;
  std::vector<SpillBuffer::Reader> chunks_;
  std::vector<SpillBuffer::Reader> merged_positions_;
  std::vector<uint32_t> positions_;
  std::vector<Front> fronts_;
  std::vector<Player> losers_;  // node 1 is the root; input i is the leaf at size + i, a power of two
  Player winner_ = 0;           // the next output
  size_t taken_input_ = SIZE_MAX;
  KeyBuffer key_;  // the last output
  Entry entry_;
  size_t position_ = 0;
  unsigned earlier_passes_ = 0;
};

}  // namespace prefixsort
