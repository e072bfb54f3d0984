#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/byte_buffer.h"
#include "format/block.h"
#include "format/key_model.h"
#include "tails/tail_column.h"
#include "text/room.h"

namespace prefixsort {

namespace text {
class FieldList;
}

// Reads one block at a time, in any order of its entries. Loading decodes the heads, and a tail is decoded
// only when its entry is wanted. Damage throws kCorrupt or gives wrong keys, but never overruns: checksums
// are the caller's (verify_block).
class BlockIterator {
 public:
  // With kHeads, entries hold only heads and the LCPs of those, which is all that a merge needs until two are
  // equal. If the model packs no tails, a head is the whole key. Such an iterator also reads a block whose
  // tails have been taken out.
  enum class Gives : uint8_t { kKeys, kHeads };

  explicit BlockIterator(std::shared_ptr<const KeyModel> model, Gives gives = Gives::kKeys);

  // Moves to the first entry of the first of some stored blocks, and keeps no pointer into them or `base`
  // (see BlockBuilder::add). That entry's LCP is with the key at which the iterator stood, which may itself
  // be the base: `load(block, entry().key)`. For `fields`, see text::unpack_text.
  void load(std::string_view stored_blocks, std::string_view base = {}, text::FieldList* fields = nullptr);
  // The same for blocks that follow each other, of which only the first needs `base`. False if there is none.
  bool load_next(std::optional<std::string_view> block, std::string_view base) {
    if (block) load(*block, entries_ == 0 ? base : entry_.key);
    return block.has_value();
  }
  // Forgets the block, but keeps the entry.
  void unload() { entries_ = 0; }

  // Moves to the block's next entry. At its last, or with no block, it stays and returns false.
  [[gnu::always_inline]] bool next() {
    if (number_ + 1 >= entries_) return false;
    const Row& row = rows()[++number_];
    copy_text(suffix_of(row), head_.data() + row.lcp);
    show(row, row.lcp);
    return true;
  }
  // Moves to the block's first entry that is not below `key`. If all are, it moves to the last and returns
  // false.
  bool seek(std::string_view key);
  // Moves to any entry of the block. After this and `seek`, the LCP is with the entry before it in the block,
  // or 0 for the first.
  void move_to(size_t number);

  const Entry& entry() const { return entry_; }  // its key is padded (padded.h)
  const KeyModel& model() const { return *model_; }
  void make_first() { entry_.lcp = 0; }
  size_t number() const { return number_; }
  size_t entries() const { return entries_; }
  // The sum of the counts of the entries before that number.
  uint64_t keys_before(size_t number) const;
  // An entry as it is stored, with only what follows the LCP in its head.
  Entry stored_entry(size_t number) const {
    return {suffix_of(rows()[number]), rows()[number].lcp, rows()[number].count};
  }
  uint64_t columns_digest() const {
    return checksum({text_.data(), text_.size() - kPaddingBytes}) + (31 * checksum(numbers_));
  }

  // Of the entry. The texts last until the next move. The tail is empty if there is none.
  bool has_tail() const { return rows()[number_].tail != kNoTail; }
  Padded whole_key();
  Padded packed_tail();

 private:
  static constexpr uint32_t kNoTail = UINT32_MAX;

  struct Row {
    uint32_t lcp;
    uint32_t start;  // of its suffix in the text
    uint32_t suffix_bytes;
    uint32_t tail;  // its number in the column
    uint64_t count;
  };

  struct Extent {
    size_t entries = 0;
    size_t tails = 0;
    size_t head_bytes = 0;  // of the longest
  };

  const Row* rows() const { return rows_.get(); }
  Padded suffix_of(const Row& row) const { return Padded({text_.data() + row.start, row.suffix_bytes}); }
  Padded head_of(const Row& row) const { return Padded({head_.data(), row.lcp + row.suffix_bytes}); }

  // The row's head must be in place.
  [[gnu::always_inline]] void show(const Row& row, uint32_t lcp) {
    entry_ = {head_of(row), lcp, row.count};
    if (row.tail != kNoTail && gives_ == Gives::kKeys) show_tail(row);
  }
  void show_tail(const Row& row);
  Padded unpack_key(const Row& row);
  void unpack_columns(ByteReader body, text::FieldList* fields);
  Extent list_rows(size_t base_bytes);
  void build_head(size_t number);

  std::shared_ptr<const KeyModel> model_;
  Gives gives_;

  ByteBuffer tail_column_;
  std::string numbers_;
  std::string text_;
  std::string base_;
  std::optional<TailColumnReader> tails_;
  text::Room<uint32_t> line_ends_;
  text::Room<Row> rows_;
  size_t entries_ = 0;

  size_t number_ = 0;
  Entry entry_;
  std::vector<char> head_;
  ByteBuffer key_;       // with its tail
  ByteBuffer last_key_;  // the one that was unpacked before it
  ByteBuffer packed_tail_;
};

}  // namespace prefixsort
