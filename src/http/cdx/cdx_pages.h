#pragma once

#include "client/reading/table_set.h"

namespace prefixsort {

// The lines within some bounds, cut into pages by their ordinals. Finding a page reads none before it.
// Lines that are taken down count too, so that no takedown shifts them. If all are, there are no pages, or a
// client could spell out a hidden key, by asking which of ever longer prefixes still have a page. A view's
// pages end at the keys where those of its largest table do.
class CdxPages {
 public:
  static constexpr uint64_t kBlockLines = 3000;  // as in ZipNum, which clients assume

  // The tables must have been opened with these bounds.
  CdxPages(TableSet& tables, const KeyBounds& bounds, uint64_t page_blocks);

  uint64_t blocks() const { return (lines_ + kBlockLines - 1) / kBlockLines; }
  uint64_t count() const { return (lines_ + page_lines_ - 1) / page_lines_; }
  // Of a table's page. Only these can part the copies of one line.
  std::vector<OrdinalSpan> slices_of(uint64_t number) const;
  KeyBounds bounds_of(uint64_t number) const;

 private:
  TableSeeker* largest_ = nullptr;  // of the tables
  KeyBounds bounds_;
  uint64_t page_lines_;
  std::vector<OrdinalSpan> spans_;
  uint64_t lines_ = 0;
};

}  // namespace prefixsort
