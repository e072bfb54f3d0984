#pragma once

#include "delta/segment.h"

namespace prefixsort {

// A *page* is a holder's reply to a reader: stored blocks, laid end to end. A *layered* page has some blocks
// of a segment's whole file as they are stored, and what each delta adds to and removes from them. The reader
// merges them, so the holder unpacks and packs next to nothing. The format is drawn in layered_page.cpp.

// Appends blocks from `first` on, until they take `max_bytes`. Returns the one after them.
uint64_t append_blocks(const KeyFile& file, uint64_t first, size_t max_bytes, std::string& out);

// Starts at or before `key`. Gives nothing where the deltas would add much more than `max_bytes`, which
// bounds the reader's memory.
std::optional<std::string> read_layered_page(const Segment& segment, std::string_view key, size_t max_bytes);

// The next page starts at this ordinal, with the first key from `key` on.
struct PageEnd {
  uint64_t ordinal = 0;
  std::string key;
};

bool is_layered_page(std::string_view page);
PageEnd end_of_page(std::string_view layered_page);  // its key means nothing at the end of the segment

// A cursor over a page of either kind, which must outlive it.
class PageCursor {
 public:
  PageCursor() = default;
  explicit PageCursor(std::string_view page);

  [[gnu::always_inline]] bool next() {
    if (!deltas_.has_deltas()) return whole_.next();
    ordinal_ += std::exchange(entry_.count, 0);
    return deltas_.next(whole_, entry_);
  }
  const Entry& entry() const { return deltas_.has_deltas() ? entry_ : whole_.entry(); }
  uint64_t ordinal() const { return deltas_.has_deltas() ? ordinal_ : whole_.ordinal(); }

 private:
  BlockCursor whole_{{}};
  DeltaMerge<BlockCursor> deltas_;
  Entry entry_{.count = 0};
  uint64_t ordinal_ = 0;
};

}  // namespace prefixsort
