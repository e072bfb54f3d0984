#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "exchange/key_record.h"
#include "format/block_iterator.h"

namespace prefixsort {

class SegmentWriter;

// Merges buffers of key records. Equal keys come out one after another, earlier buffer first. A merge holds a
// record of each input, so if the longest records outgrow the budget, neighbouring buffers are merged in
// earlier passes.
class SpillMerge {
 public:
  // With this, the buffers hold packets of blocks (packets.h), each of which is unpacked when its turn comes.
  struct Blocks {
    BlockIterator keys;
    std::string_view lower_bound;
  };
  SpillMerge(const std::vector<const SpillBuffer*>& buffers, Scratch& scratch, Blocks* blocks = nullptr);
  ~SpillMerge();

  bool next();
  // It holds only what follows the LCP, padded.
  const Entry& entry() const { return entry_; }
  // The index of its buffer.
  size_t position() const { return position_; }
  // In place of `next`: passes on all keys.
  void write_to(SegmentWriter& out);
  unsigned earlier_passes() const { return earlier_passes_; }

 private:
  class Tree;

  std::deque<SpillBuffer> merged_;
  std::unique_ptr<Tree> tree_;
  Entry entry_;
  uint32_t position_ = 0;
  unsigned earlier_passes_ = 0;
};

}  // namespace prefixsort
