#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "input/cdx_headers.h"
#include "input/line_reader.h"
#include "sorter/pages.h"
#include "sorter/sort_chunks.h"
#include "sorter/sort_files.h"
#include "strings/entry.h"

namespace prefixsort {

// A cursor over a text file that should already be in order. It gives a repeated key once, with its
// count. A line out of order throws Disorder.
class SortedTextCursor {
 public:
  static constexpr uint64_t kMemoryBytes = kReaderMemoryBytes + (2 * kMaxKeyBytes);

  struct Options {
    bool skip_header = false;
    bool refuse_repeats = false;
  };

  SortedTextCursor(InputPiece piece, Options options);

  bool next();
  const Entry& entry() const { return entry_; }

 private:
  std::optional<std::string_view> read_line();
  [[noreturn]] void refuse(std::string_view line, bool is_repeat) const;

  std::string name_;
  std::optional<InputPiece> piece_;
  bool refuse_repeats_;
  bool skip_header_;
  CdxHeaders headers_;
  uint64_t lines_ = 0;
  LineReader reader_;
  Pages buffer_;
  std::string_view unread_;
  std::string kept_key_;  // the entry's, once the buffer has moved on
  bool started_ = false;
  std::optional<Entry> ahead_;
  Entry entry_;
};

}  // namespace prefixsort
