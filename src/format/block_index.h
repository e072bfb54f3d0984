#pragma once

#include <atomic>
#include <memory>

#include "format/index_page.h"
#include "format/key_model.h"

namespace prefixsort {

class RecordFile;

class BlockIterator;

// How much memory the index pages and hot blocks of all open files may take. A node sets it from its memory.
inline std::atomic<size_t> most_index_cache_bytes = 1 << 20;

// The index of an open key file of version 5. Its top level is in memory, and takes about a 10,000th of the
// file. The format is drawn in indexed_writer.cpp. Thread-safe. Damage throws kCorrupt.
class BlockIndex {
 public:
  struct Head {
    uint64_t model_id;
    uint64_t text_bytes;
    uint64_t blocks;
    uint64_t digest;
    uint64_t longest_key_bytes;
  };
  static uint64_t digest_with(std::string_view block, uint64_t digest);

  // The file must outlive it.
  explicit BlockIndex(const RecordFile& file);
  BlockIndex(const BlockIndex&) = delete;
  BlockIndex& operator=(const BlockIndex&) = delete;
  ~BlockIndex();

  const RecordFile& file() const { return file_; }
  const Head& head() const { return head_; }
  const IndexPage& top() const { return top_; }
  // Of an entry of the top level.
  std::shared_ptr<const IndexPage> read_page(const IndexEntry& entry) const;
  std::shared_ptr<const IndexPage> cached_page(const IndexEntry& entry) const;
  // A *hot* block is one that a look-up has unpacked lately. Whoever takes it, if it is there, has it alone.
  std::shared_ptr<BlockIterator> take_hot_block(const IndexEntry& block) const;
  void keep_hot_block(const IndexEntry& block, const std::shared_ptr<BlockIterator>& keys) const;
  // Verifies all pages and blocks, and returns their size.
  uint64_t check() const;

 private:
  std::string read_coded(const IndexEntry& entry) const;

  const RecordFile& file_;
  Head head_{};
  IndexPage top_{{}, {}};
};

// A cursor over the stored blocks of an index, which must outlive it. It starts before the first.
class StoredBlockCursor {
 public:
  static constexpr uint64_t kMostAheadBytes = 64 << 10;

  explicit StoredBlockCursor(const BlockIndex& index) : index_(&index) {}

  bool next();
  // Moves to the only block that may hold the key. False if the file has no keys.
  bool seek_key(std::string_view key);
  // Moves to the block that holds it. False if it is past the end.
  bool seek_ordinal(uint64_t ordinal);

  const BlockIndex& index() const { return *index_; }
  const IndexEntry& entry() const { return block_; }
  // The block, verified. Its checksum is seeded with its first ordinal. Valid until the next call. After a
  // seek this reads the block alone, and then ever further ahead.
  std::string_view read();

 private:
  friend class BlockIndex;

  void open_page();

  const BlockIndex* index_;
  IndexEntry top_;
  IndexEntry block_;
  std::shared_ptr<const IndexPage> page_;
  uint64_t page_offset_ = 0;
  std::string buffer_;
  uint64_t buffer_offset_ = 0;
  uint64_t buffer_end_ = 0;
  uint64_t scanned_bytes_ = 0;  // since the last seek
};

}  // namespace prefixsort
