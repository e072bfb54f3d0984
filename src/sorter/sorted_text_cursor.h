#pragma once

#include <cstdint>
#include <functional>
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
    std::function<void()> after_window_grew = [] {};
  };

  SortedTextCursor(InputPiece piece, Options options);

  bool next();
  const Entry& entry() const { return entry_; }

  // The memory that the file's zstd window may take, beyond kMemoryBytes.
  uint64_t window_bytes() const { return window_bytes_; }
  // Frees that, by packing the rest of the file again into scratch. The entry stays valid.
  void drop_window(const Path& scratch_folder);

 private:
  void open(InputPiece piece);
  size_t refill();
  std::optional<std::string_view> read_line();
  [[noreturn]] void refuse(std::string_view line, bool is_repeat) const;

  std::string name_;
  std::optional<InputPiece> piece_;
  Options options_;
  CdxHeaders headers_;
  uint64_t lines_ = 0;
  std::optional<LineReader> reader_;
  uint64_t window_bytes_ = 0;
  Pages buffer_;
  std::string_view unread_;
  std::string kept_key_;  // the entry's, once the buffer has moved on
  bool started_ = false;
  std::optional<Entry> ahead_;
  Entry entry_;
};

}  // namespace prefixsort
