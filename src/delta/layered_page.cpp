// A layered page is a head, and then the blocks of each layer, from the bottom up. The head has the header
// and checksum of a block (key_block.cpp). Its ordinal is that of the page's first key, its key is the one at
// which the page ends, and in place of its body it has these varints:
//
//   7:1 | ordinal of the end | the whole file's first ordinal | bytes of its blocks | deltas
//   delta = its first ordinal | bytes of its blocks | sized record of spans (removed_spans.h)

#include "delta/layered_page.h"

#include "exchange/recovery/parcel.h"

namespace prefixsort {
namespace {

struct Ordinals {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// The blocks of a file that may have keys within some bounds. It has none if the file has none.
BlockSpan blocks_within(const KeyFile& file, const Bounds& bounds) {
  if (file.blocks() == 0) return {0, 0};
  const uint64_t begin = file.block_of_key(bounds.from);
  if (!bounds.to || begin + 1 == file.blocks()) return {begin, file.blocks()};
  // A look-up's page seldom reaches the next block.
  return {begin, 1 + (file.first_key(begin + 1) > *bounds.to ? begin : file.block_of_key(*bounds.to))};
}

// Only the blocks at the two ends are unpacked, to be cut.
Ordinals append_keys_within(const KeyFile& file, BlockSpan blocks, const Bounds& bounds, std::string& out) {
  Ordinals ordinals{file.first_ordinal(blocks.begin), file.first_ordinal(blocks.end)};
  std::string buffer;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    if ((block > blocks.begin || bounds.from.empty()) && (block + 1 < blocks.end || !bounds.to)) {
      file.read_block(block, out);
      continue;
    }
    BlockEncoder cut(kDeltaOptions.block_bytes);
    for (BlockCursor keys(file.view_block(block, buffer)); keys.next();) {
      const Entry& entry = keys.entry();
      if (bounds.to && entry.key >= *bounds.to) {
        ordinals.end = keys.ordinal();
        break;
      }
      if (entry.key < bounds.from) {
        ordinals.begin += entry.count;
        continue;
      }
      cut.add(entry);
      if (cut.is_full()) cut.finish_block(kDeltaOptions.codec, out);
    }
    if (!cut.is_empty()) cut.finish_block(kDeltaOptions.codec, out);
  }
  return ordinals;
}

class PageWriter {
 public:
  PageWriter(std::string_view key, size_t max_bytes) : key_(key), max_bytes_(max_bytes) {}

  // Adds the segment's layers. False if they have no room.
  bool add(const Segment& segment) {
    if (segment.parent() != nullptr) return add(*segment.parent()) && add_delta(segment.top());
    add_whole(segment.top());
    return true;
  }

  std::string finish() {
    std::string head;
    append_block(ordinals_.begin, bounds_.to.value_or(""), head, [&] {
      head += kForeignMethod;
      append_varint(head, ordinals_.end);
      head += layers_;
    });
    return std::move(blocks_.insert(0, head));
  }

 private:
  void add_whole(const KeyFile& file) {
    blocks_.reserve(max_bytes_ + room_bytes_ + KeyFileOptions().block_bytes);
    const uint64_t begin = file.block_of_key(key_);
    const uint64_t end = append_blocks(file, begin, max_bytes_, blocks_);
    if (begin > 0) bounds_.from = file.first_key(begin);
    if (end < file.blocks()) bounds_.to = file.first_key(end);
    ordinals_ = {file.first_ordinal(begin), file.first_ordinal(end)};
    list_layer(0);
  }

  bool add_delta(const KeyFile& file) {
    const BlockSpan blocks = blocks_within(file, bounds_);
    if (blocks.end > 0 && !take_room(file.extent(blocks.end - 1).end - file.extent(blocks.begin).begin))
      return false;
    std::string spans = SpanReader(file, ordinals_.begin).take_record(ordinals_.begin, ordinals_.end);
    const size_t start = blocks_.size();
    const Ordinals added = append_keys_within(file, blocks, bounds_, blocks_);
    SpanReader removed(spans);
    ordinals_.begin += added.begin - removed.removed_below(ordinals_.begin);
    ordinals_.end += added.end - removed.removed_below(ordinals_.end);
    list_layer(start);
    append_varint(layers_, spans.size());
    layers_ += spans;
    return take_room(spans.size());
  }

  bool take_room(uint64_t bytes) {
    if (bytes > room_bytes_) return false;
    room_bytes_ -= bytes;
    return true;
  }

  void list_layer(size_t start) {
    append_varint(layers_, ordinals_.begin);
    append_varint(layers_, blocks_.size() - start);
  }

  static constexpr size_t kEdgeBlocksBytes = 96 << 10;  // of all deltas, before they are cut

  std::string_view key_;
  size_t max_bytes_;
  uint64_t room_bytes_ = (max_bytes_ / 2) + kEdgeBlocksBytes;
  Bounds bounds_;
  Ordinals ordinals_;  // in the last layer added
  std::string layers_;
  std::string blocks_;
};

ByteReader fields_of(std::string_view layered_page) {
  return ByteReader(parts_of(layered_page).packed_body.substr(1));
}

}  // namespace

uint64_t append_blocks(const KeyFile& file, uint64_t first, size_t max_bytes, std::string& out) {
  const size_t end_bytes = out.size() + max_bytes;
  if (out.capacity() < end_bytes) out.reserve(end_bytes + KeyFileOptions().block_bytes);
  while (first < file.blocks() && out.size() < end_bytes) file.read_block(first++, out);
  return first;
}

std::optional<std::string> read_layered_page(const Segment& segment, std::string_view key, size_t max_bytes) {
  PageWriter page(key, max_bytes);
  return page.add(segment) ? std::optional(page.finish()) : std::nullopt;
}

bool is_layered_page(std::string_view page) {
  return !page.empty() && parts_of(page).packed_body.starts_with(kForeignMethod);
}

PageEnd end_of_page(std::string_view layered_page) {
  return {fields_of(layered_page).varint(), std::string(parts_of(layered_page).first_key)};
}

PageCursor::PageCursor(std::string_view page) : whole_(page) {
  if (!is_layered_page(page)) return;
  ByteReader blocks(page.substr(check_block(page)));
  ByteReader fields = fields_of(page);
  fields.varint();
  ordinal_ = fields.varint();
  whole_ = BlockCursor(blocks.bytes(fields.varint()));
  while (!fields.done()) {
    const uint64_t parent_ordinal = std::exchange(ordinal_, fields.varint());
    BlockCursor added(blocks.bytes(fields.varint()));
    deltas_.push(std::move(added), SpanReader(std::string(fields.sized())), parent_ordinal);
  }
}

}  // namespace prefixsort
