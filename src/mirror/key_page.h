#pragma once

#include <string>
#include <string_view>

#include "exchange/origin/source_runs.h"
#include "format/codec.h"

namespace prefixsort {

// Consecutive blocks of a segment, repacked for the wire. The format is drawn in key_page.cpp.
class KeyPageWriter {
 public:
  // `is_known` says that the target has the key in its own files.
  void add(const Entry& entry, bool is_known);
  // Follows the block's keys.
  void end_block(std::string_view stored_block);
  size_t text_bytes() const { return text_.size(); }
  // Long keys would take too much memory at both ends. Such a page cannot be finished.
  bool is_too_long() const { return too_long_; }
  std::string finish(const TextModel* model) const;

 private:
  std::string blocks_;
  std::string counts_;
  std::string lcps_;
  std::string text_;
  uint64_t block_keys_ = 0;
  uint32_t lcp_ = 0;  // with the last key that was sent
  uint32_t last_lcp_ = 0;
  bool too_long_ = false;
};

// Returns the blocks, byte for byte as the sender stores them, or throws kCorrupt. `known` must have each
// key that was left out, and no key of that stretch that the blocks lack.
std::string restore_blocks(std::string_view page, const TextModel* model, const SourceRuns& known);

}  // namespace prefixsort
