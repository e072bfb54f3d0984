#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/padded.h"
#include "format/block.h"
#include "format/key_model.h"

namespace prefixsort {

// Reads one block at a time, in any order of its entries. Damage throws kCorrupt or gives wrong keys, but
// never overruns: checksums are the caller's (verify_block).
class BlockIterator {
 public:
  explicit BlockIterator(std::shared_ptr<const KeyModel> model) : model_(std::move(model)) {}
  BlockIterator(BlockIterator&&) = default;  // but no copies: they would point into the original
  BlockIterator& operator=(BlockIterator&&) = default;

  // Moves to the first entry of the first of some stored blocks, and keeps no pointer into them or `base`
  // (see BlockBuilder::add). That entry's LCP is with the key at which the iterator stood, which may itself
  // be the base: `load(block, entry().key)`.
  void load(std::string_view stored_blocks, std::string_view base = {});

  // Moves to the block's next entry. At its last, or with no block, it stays and returns false.
  bool next();
  // Moves to the block's first entry that is not below `key`. If all are, it moves to the last and returns
  // false.
  bool seek(std::string_view key);
  // Moves to any entry of the block. After this and `seek`, the LCP is with the entry before it in the block,
  // or 0 for the first.
  void move_to(size_t number);

  const Entry& entry() const { return entry_; }  // its key is padded (padded.h)
  void make_first() { entry_.lcp = 0; }
  size_t number() const { return number_; }
  size_t entries() const { return items_.size(); }
  // What the entries before that number add up to, repeats included.
  uint64_t keys_before(size_t number) const;

  // Forgets the block, but keeps the entry.
  void unload() { items_.clear(); }

 private:
  struct Item {
    uint32_t lcp;
    uint32_t start;  // of its suffix in the text
    uint32_t suffix_bytes;
    uint64_t count;
  };

  void step_to(size_t number);

  std::shared_ptr<const KeyModel> model_;
  std::string text_;
  std::string base_;
  std::vector<Item> items_;
  std::vector<char> key_;
  size_t number_ = 0;
  Entry entry_;
};

}  // namespace prefixsort
