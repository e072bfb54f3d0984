#pragma once

#include <cstdint>
#include <deque>

#include "sorter/sorted_text_cursor.h"

namespace prefixsort {

// Sorted files that are open at once, to be merged by one thread. A zstd window shows only as a frame
// begins, so it is then that others make room for it.
class SortedInputs {
 public:
  // Opens up to `count` more pieces. All windows but one are kept within `windows_bytes`.
  SortedInputs(const InputPieces& pieces, size_t count, uint64_t windows_bytes, const SortOptions& options);
  SortedInputs(const SortedInputs&) = delete;
  SortedInputs& operator=(const SortedInputs&) = delete;

  std::deque<SortedTextCursor>& cursors() { return cursors_; }

 private:
  void make_room_beside(const SortedTextCursor& grown);

  uint64_t windows_bytes_;
  Path scratch_folder_;
  std::deque<SortedTextCursor> cursors_;
};

}  // namespace prefixsort
