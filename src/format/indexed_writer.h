#pragma once

#include <functional>

#include "format/block_builder.h"
#include "format/block_index.h"
#include "format/block_iterator.h"

namespace prefixsort {

// Makes the blocks and the index of a key file of version 5. Its caller stores them: `out` always takes the
// bytes that will lie at `offset`.
// Checksums are taken of packed bytes, and so cannot show a packer's bug. So each block is decoded again, and
// kCorrupt is thrown unless that gives the entries that went in.
class IndexedWriter {
 public:
  IndexedWriter(std::shared_ptr<const KeyModel> model, Codec general, bool tiny,
                BlockScale scale = BlockScale::kSmall)
      : model_(std::move(model)), builder_(model_, scale, general), tiny_(tiny) {}

  bool ends_block_before(const Entry& entry) const {
    return builder_.ends_before(entry) || (tiny_ && builder_.entries() == 3);
  }
  template <typename Text = std::string_view>
  void add(const Entry& entry, Padded packed_tail = {}) {
    if (builder_.empty()) start_block(entry.key.substr(0, head_.blocks > 0 ? entry.lcp + 1 : 0));
    if (!proven_) given_ = digest_with(entry, given_);
    builder_.add<Text>(entry, packed_tail);
  }
  // See KeyFileWriter.
  void show_proven(std::function<void(const Entry&, BlockIterator&)> proven) { proven_ = std::move(proven); }
  text::FieldList& known_fields() { return builder_.known_fields(); }
  // Packs and proves the block, if it has an entry. `store_block` must follow.
  void end_block();
  void store_block(uint64_t offset, std::string& out);
  // In place of all those. Whoever packed the block sees to its proof.
  void add_block(const PackedBlock& block, uint64_t offset, std::string& out);
  // Returns the top level.
  std::string finish(uint64_t offset, std::string& out);

  const KeyModel& model() const { return *model_; }
  uint64_t keys() const { return block_.ordinal + block_.keys; }
  uint64_t front_coded_bytes() const { return front_coded_bytes_; }

 private:
  static uint64_t digest_with(const Entry& entry, uint64_t digest) {
    return (31 * digest) + (checksum(entry.key) * ((2 * entry.count) + 1));
  }
  void start_block(std::string_view separator);
  void index_block(uint64_t offset, size_t bytes, std::string& out);
  void start_page(std::string_view separator);
  void end_page(uint64_t offset, std::string& out);

  std::shared_ptr<const KeyModel> model_;
  BlockBuilder builder_;
  std::string ended_block_;
  std::function<void(const Entry&, BlockIterator&)> proven_;
  BlockIterator decoded_{model_};
  uint64_t given_ = 0;  // the digest of the block's entries, in order
  bool tiny_;
  BlockIndex::Head head_{.model_id = model_->id()};
  IndexEntry block_;
  IndexEntry page_;
  std::string coded_page_;
  std::string coded_top_;
  uint64_t front_coded_bytes_ = 0;
};

}  // namespace prefixsort
