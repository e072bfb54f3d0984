#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/byte_buffer.h"
#include "format/block.h"
#include "format/cdx_fold.h"
#include "format/codec.h"
#include "format/key_model.h"
#include "tails/tail_column.h"
#include "text/field_list.h"

namespace prefixsort {

// A block's entries before they are packed, without their tails. See block_builder.cpp.
struct BlockColumns {
  // `is_plain` marks a key without a tail, where the model packs tails.
  [[gnu::always_inline]] void add(uint32_t lcp, auto suffix, uint64_t count, bool is_plain) {
    const int64_t step = int64_t{lcp} - std::exchange(last_lcp, lcp);
    const bool is_odd = count != 1 || is_plain;
    const uint64_t number = (2 * ((2 * step) ^ (step >> 63))) + (is_odd ? 1 : 0);
    if (number < 1 << 14) [[likely]] {  // nothing foretells whether it takes one byte or two
      const uint64_t has_two = (number + (1 << 14) - 128) >> 14;
      const uint16_t bytes = (number & 127) | has_two << 7 | number >> 7 << 8;
      std::memcpy(numbers.extend(1 + has_two), &bytes, sizeof bytes);
    } else {
      numbers.add_varint(number);
    }
    if (is_plain) numbers.add_byte(1);
    if (is_odd) numbers.add_varint(count);
    char* const out = text.extend(suffix.size() + 1);
    copy_text(suffix, out);
    out[suffix.size()] = '\n';
  }

  ByteBuffer text;
  ByteBuffer numbers;
  uint32_t last_lcp = 0;
};

// Packs sorted entries into one block after another.
class BlockBuilder {
 public:
  // `general` packs the blocks that the model does not.
  explicit BlockBuilder(std::shared_ptr<const KeyModel> model, BlockScale scale = BlockScale::kSmall,
                        Codec general = Codec::kLight);

  // Whether the block must be finished before this entry is added. It waits for an entry that shares little
  // with the one before, as that makes a short separator. The start that they share is already in the block,
  // and does not count against the wait, however long it is.
  bool ends_before(const Entry& next) const {
    if (weight_ < full_weight_) [[likely]]
      return false;
    const size_t shared_bytes = next.lcp - std::min(next.lcp, least_lcp_);
    const size_t shared_text_bytes = std::min(shared_bytes, columns_.text.size());  // tails come whole
    return weight_ >= full_weight_ + shared_text_bytes + (15 * std::min<size_t>(shared_bytes, 4 << 10));
  }

  // The key has no LF, and the count is any number. `Text` may be Padded, which is quicker.
  // Even a block's first key is stored without its first `entry.lcp` bytes, which the reader takes from a
  // *base*: any text that starts with them, such as the key before, a separator or a range's lower bound.
  // With an LCP of 0 there, the block needs no base.
  // `packed_tail` is from a BlockIterator with the same model. With it, the key may be only its head.
  template <typename Text = std::string_view>
  [[gnu::always_inline]] void add(const Entry& entry, Padded packed_tail = {}) {
    invariant(!ends_before(entry), "a full block takes no more entries");
    least_lcp_ = std::min(least_lcp_, entry.lcp);
    ++entries_;
    if (tails_) return add_with_tail(entry, with_padding(Text(entry.key), key_), packed_tail);
    if (entries_ == 1) holds_cdx_lines_ = is_cdx_line(entry.key);
    columns_.add(entry.lcp, Text(entry.key.substr(entry.lcp)), entry.count, false);
    weigh(0);
  }

  // Whoever knows the fields of each entry's text may add them here, after the entry.
  text::FieldList& known_fields() { return known_fields_; }

  size_t entries() const { return entries_; }
  bool empty() const { return entries() == 0; }
  // Of its heads, LCPs and counts, in order. A BlockIterator gives the same.
  uint64_t columns_digest() const {
    return checksum(columns_.text.view()) + (31 * checksum(columns_.numbers.view()));
  }

  // Appends the stored block, which must not be empty, and starts the next. `seed` goes into the checksum,
  // so that a block can be tied to its place.
  void finish(std::string& out, uint64_t seed = 0);

 private:
  // A number takes about as long to read as four bytes of text.
  void weigh(size_t tail_bytes) {
    weight_ = columns_.text.size() + (4 * columns_.numbers.size()) + tail_bytes;
  }
  void add_with_tail(const Entry& entry, Padded key, Padded packed_tail);
  void start_block();
  void pack_columns();
  void pack_generally(std::string& out) const;

  std::shared_ptr<const KeyModel> model_;
  BlockScale scale_;
  Codec general_;
  size_t losses_ = 0;               // of the model to the general codec, in a row
  size_t general_blocks_left_ = 0;  // before the model gets another try
  double general_share_ = 0;        // of their size, that the general codec is thought to pack columns to

  BlockColumns columns_;
  text::FieldList known_fields_;
  std::optional<TailColumnWriter> tails_;
  size_t entries_ = 0;
  uint32_t least_lcp_ = 0;
  bool holds_cdx_lines_ = false;  // whole, in its text
  size_t weight_ = 0;
  size_t full_weight_ = 0;
  size_t finished_weight_ = 0;  // of all blocks so far

  ByteBuffer key_;
  ByteBuffer packed_tail_;
  std::string spare_;
  std::string body_;
};

}  // namespace prefixsort
