#pragma once

#include "format/key_file.h"

namespace prefixsort {

// The ordinals of a key's repeats. If it has none, both are where it would go.
struct Ordinals {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// What SegmentSeeker does, in one key file of version 5, which must outlive it.
class LayerSeeker {
 public:
  explicit LayerSeeker(const KeyFile& file);

  Ordinals ordinals_of(std::string_view key);
  std::string_view key_at(uint64_t ordinal);
  uint64_t position_of(uint64_t ordinal);

 private:
  struct Block {
    BlockIterator keys;
    Ordinals all;
    uint64_t position = 0;
    uint64_t ordinal = 0;  // of the entry at which `keys` stands
  };

  Block& block_with(uint64_t ordinal);

  const KeyFile& file_;
  StoredBlockCursor stored_;
  std::array<Block, 2> blocks_;  // a key's neighbours may lie on both sides of a border
  size_t latest_ = 0;
};

}  // namespace prefixsort
