#pragma once

#include <memory>
#include <string>

#include "base/byte_buffer.h"
#include "format/block.h"
#include "format/codec.h"
#include "format/key_model.h"

namespace prefixsort {

// Packs sorted entries into one block after another. The format is drawn in block_builder.cpp.
class BlockBuilder {
 public:
  // `general` packs the blocks that the model does not.
  explicit BlockBuilder(std::shared_ptr<const KeyModel> model, BlockScale size = BlockScale::kSmall,
                        Codec general = Codec::kLight);

  // The key has no LF, and the count is any number.
  // Even a block's first key is stored without its first `entry.lcp` bytes, which the reader takes from a
  // *base*: any text that starts with them, such as the key before, a separator or a range's lower bound.
  // With an LCP of 0 there, the block needs no base.
  void add(const Entry& entry);

  size_t entries() const { return entries_; }
  bool empty() const { return entries() == 0; }
  // Whether the block must be finished before this entry is added. It waits for an entry that shares little
  // with the one before, as that makes a short separator.
  bool ends_before(const Entry& next) const {
    const size_t separator_bytes = std::min<size_t>(next.lcp - std::min(next.lcp, least_lcp_), 4 << 10);
    return text_.size() + numbers_.size() >= most_bytes_ + (32 * separator_bytes);
  }

  // Appends the stored block, which must not be empty, and starts the next. `seed` goes into the checksum,
  // so that a block can be tied to its place.
  void finish(std::string& out, uint64_t seed = 0);

 private:
  std::shared_ptr<const KeyModel> model_;
  size_t most_bytes_;
  Codec general_;
  size_t entries_ = 0;
  uint32_t least_lcp_ = UINT32_MAX;
  ByteBuffer text_;
  ByteBuffer numbers_;
  std::string body_;
};

}  // namespace prefixsort
