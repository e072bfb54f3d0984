#pragma once

#include "format/block_index.h"
#include "format/block_iterator.h"

namespace prefixsort {

// What KeyFileCursor does in a file of version 5.
class IndexedCursor {
 public:
  IndexedCursor(const BlockIndex& index, std::shared_ptr<const KeyModel> model)
      : blocks_(index), keys_(std::move(model)) {}
  ~IndexedCursor();

  [[gnu::always_inline]] bool next() {
    const uint64_t count = entry().count;
    if (!keys_.next()) [[unlikely]]
      return next_block();
    ordinal_ += count;
    return true;
  }
  bool seek_key(std::string_view key);
  bool seek_ordinal(uint64_t ordinal);

  const Entry& entry() const { return keys_.entry(); }
  uint64_t ordinal() const { return ordinal_; }
  uint64_t position();
  void make_first() { keys_.make_first(); }

 private:
  bool next_block();
  void load();
  uint64_t text_bytes() const { return (entry().key.size() + 1) * entry().count; }

  StoredBlockCursor blocks_;
  BlockIterator keys_;
  std::shared_ptr<BlockIterator> hot_;  // where `keys_` came from, and will return to
  uint64_t loaded_offset_ = UINT64_MAX;
  uint64_t ordinal_ = 0;
};

// A cursor over consecutive blocks of such a file, laid end to end, as a reader on another machine gets them.
// It needs the separator and the ordinal of the first. The bytes must outlive it.
class StretchCursor {
 public:
  StretchCursor(std::shared_ptr<const KeyModel> model, std::string_view separator, uint64_t ordinal,
                std::string_view stored_blocks)
      : keys_(std::move(model)), separator_(separator), rest_(stored_blocks), end_(ordinal) {}

  [[gnu::always_inline]] bool next() {
    if (!keys_.next() && !next_block()) return false;
    end_ += entry().count;
    return true;
  }
  const Entry& entry() const { return keys_.entry(); }
  uint64_t ordinal() const { return end_ - entry().count; }  // of the entry's first repeat

 private:
  bool next_block();

  BlockIterator keys_;
  std::string_view separator_;
  std::string_view rest_;
  uint64_t end_;
};

}  // namespace prefixsort
