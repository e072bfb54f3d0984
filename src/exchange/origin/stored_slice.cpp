#include "exchange/origin/stored_slice.h"

namespace prefixsort {
namespace {

std::string_view take_block(std::string_view& blocks) {
  const std::string_view block = blocks.substr(0, size_of_block(blocks));
  blocks.remove_prefix(block.size());
  return block;
}

}  // namespace

std::optional<std::string_view> SliceBlocks::next() {
  if (!rest_.empty()) return take_block(rest_);
  if (next_extent_ == slice_.notes.extents.size()) return std::nullopt;
  const SliceNotes::Extent& extent = slice_.notes.extents[next_extent_++];
  buffer_.clear();
  slice_.file->read_at(extent.offset, buffer_.extend(extent.bytes), extent.bytes);
  uint64_t sum = 0;
  for (std::string_view blocks = buffer_.view(); !blocks.empty();) sum = checksum(take_block(blocks), sum);
  if (sum != extent.checksum) {
    fail(Fault::kCorrupt, "{} is damaged: the blocks at {} fail their checksum", slice_.file->path().string(),
         extent.offset);
  }
  rest_ = buffer_.view();
  return take_block(rest_);
}

}  // namespace prefixsort
