#include "exchange/origin/stored_slice.h"

#include "format/block_builder.h"
#include "format/record_file.h"

namespace prefixsort {
namespace {

std::string_view take_block(std::string_view& blocks) {
  const std::string_view block = blocks.substr(0, size_of_block(blocks));
  blocks.remove_prefix(block.size());
  return block;
}

// Adds the block's keys that lie within the bounds.
void add_part(std::string_view block, std::string_view separator, const Bounds& bounds, StoredSlice& slice) {
  BlockIterator keys(slice.model);
  keys.load(block, separator);
  BlockBuilder builder(slice.model, BlockScale::kLarge, Codec::kSmall);
  const auto end_block = [&] {
    if (builder.empty()) return;
    std::string packed;
    builder.finish(packed);
    slice.blocks.add_text(packed);
  };
  for (bool more = keys.seek(bounds.from); more && (!bounds.to || keys.entry().key < *bounds.to);
       more = keys.next()) {
    Entry entry = keys.entry();
    if (builder.ends_before(entry)) end_block();
    // What a key shares with the lower bound, it shares with all keys between them.
    if (builder.empty())
      entry.lcp = first_lcp(Padded(entry.key), common_prefix(bounds.from, entry.key), *slice.model);
    builder.add<Padded>(entry, keys.packed_tail());
  }
  end_block();
}

// Returns about how many bytes they have.
uint64_t add_blocks(const BlockIndex& index, const Bounds& bounds, uint64_t read_bytes, StoredSlice& slice) {
  const auto is_before_end = [&](const StoredBlockCursor& at) {
    return !bounds.to || at.entry().separator < *bounds.to;
  };
  StoredBlockCursor blocks(index);
  StoredBlockCursor ahead(index);  // at the first block that has not been read
  bool has_more_ahead = ahead.seek_key(bounds.from);
  ByteBuffer buffer;
  uint64_t buffer_offset = 0;
  uint64_t bytes = 0;
  for (bool more = blocks.seek_key(bounds.from); more && is_before_end(blocks);) {
    const IndexEntry entry = blocks.entry();
    if (entry.offset >= buffer_offset + buffer.size()) {
      uint64_t end = buffer_offset = entry.offset;
      for (; has_more_ahead && is_before_end(ahead) && end <= buffer_offset + read_bytes;
           has_more_ahead = ahead.next())
        end = ahead.entry().offset + ahead.entry().bytes;
      buffer.clear();
      index.file().medium().read_at(buffer_offset, buffer.extend(end - buffer_offset), end - buffer_offset);
    }
    const std::string_view block = buffer.view().substr(entry.offset - buffer_offset, entry.bytes);
    bytes += verify_block(block, entry.ordinal);
    more = blocks.next();
    const bool is_cut =
        entry.separator < bounds.from || (bounds.to && (!more || blocks.entry().separator > *bounds.to));
    is_cut ? add_part(block, entry.separator, bounds, slice) : slice.blocks.add_text(block);
  }
  return bytes;
}

void take_notes(StoredSlice& slice, uint64_t enough_bytes) {
  SliceNotes& notes = slice.notes;
  SpillBuffer::Reader blocks(slice.blocks);
  BlockIterator heads(slice.model, BlockIterator::Gives::kHeads);
  while (notes.earnings.for_keys < enough_bytes && heads.load_next(next_block(blocks), slice.lower_bound)) {
    bool has_tails = false;
    for (bool more = true; more;) {
      const Entry head = heads.entry();
      const size_t size = head.key.size();
      const bool has_tail = heads.has_tail();
      has_tails |= has_tail;
      // After a block of text, a twin is a whole line.
      notes.has_twins |=
          has_tail ? head.lcp == size
                   : heads.number() == 0 && TailCode::split(Padded(head.key)).value_or(SIZE_MAX) <= head.lcp;
      more = heads.next();
      const size_t proven =
          distinguishing_prefix(size, head.count, std::max(head.lcp, more ? heads.entry().lcp : 0));
      notes.earnings.add(head.count, proven, has_tail ? std::optional(size) : std::nullopt);
    }
    notes.has_block_without_tails |= !has_tails;
  }
  if (!blocks.at_end()) notes.has_twins = notes.has_block_without_tails = true;  // for all that is known
}

}  // namespace

void SliceNotes::operator+=(const SliceNotes& other) {
  earnings += other.earnings;
  has_twins |= other.has_twins;
  has_block_without_tails |= other.has_block_without_tails;
}

StoredSlice::StoredSlice(const SlicePlace& place, std::shared_ptr<const KeyModel> its_model, std::string from,
                         Scratch& scratch)
    : model(std::move(its_model)), lower_bound(std::move(from)), blocks(scratch), notes(place.notes) {
  ByteBuffer buffer;
  for (const SlicePlace::Extent& extent : place.extents) {
    buffer.clear();
    place.file->read_at(extent.offset, buffer.extend(extent.bytes), extent.bytes);
    uint64_t sum = 0;
    for (std::string_view rest = buffer.view(); !rest.empty();) {
      const std::string_view block = take_block(rest);
      sum = checksum(block, sum);
      blocks.add_text(block);
    }
    if (sum != extent.checksum) {
      fail(Fault::kCorrupt, "{} is damaged: the blocks at {} fail their checksum",
           place.file->path().string(), extent.offset);
    }
  }
  blocks.seal();
}

StoredSlice::StoredSlice(const KeyFile& run, const Bounds& bounds, bool stops_when_paid, Scratch& scratch)
    : model(run.key_model()), lower_bound(bounds.from), blocks(scratch) {
  const uint64_t bytes = add_blocks(run.index(), bounds, run_read_bytes(scratch.budget()), *this);
  blocks.seal();
  take_notes(*this, stops_when_paid ? call_cost_bytes(bytes + (bytes / 32)) : UINT64_MAX);
}

}  // namespace prefixsort
