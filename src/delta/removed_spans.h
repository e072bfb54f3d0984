#pragma once

#include "delta/edits.h"

namespace prefixsort {

// Counts a delta's removed keys below ascending ordinals of its parent.
class SpanReader {
 public:
  // Starts at `ordinal`. The file and the index must outlive it.
  SpanReader(const KeyFile& file, uint64_t ordinal, EditIndex* index = nullptr);
  // Reads what `take_record` gave.
  explicit SpanReader(std::string record) : edits_(std::move(record)) { note_span(); }
  // Removes nothing.
  SpanReader() : SpanReader(std::string(2, '\0')) {}

  [[gnu::always_inline]] uint64_t removed_below(uint64_t ordinal) {
    while (ordinal >= end_) [[unlikely]]
      next_span();
    return keys_before_ + (ordinal - std::min(ordinal, begin_));
  }
  // At least so many keys in a row are kept from the ordinal last asked about.
  uint64_t kept_from(uint64_t ordinal) const { return begin_ - std::min(ordinal, begin_); }
  // One record of any length, with all the spans that reach into [begin, end).
  std::string take_record(uint64_t begin, uint64_t end);

 private:
  void note_span();
  void next_span();

  EditCursor edits_;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  uint64_t keys_before_ = 0;
};

}  // namespace prefixsort
