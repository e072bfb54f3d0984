#include "sorter/sorted_inputs.h"

#include <algorithm>
#include <utility>

namespace prefixsort {

SortedInputs::SortedInputs(const InputPieces& pieces, size_t count, uint64_t windows_bytes,
                           const SortOptions& options)
    : windows_bytes_(windows_bytes), scratch_folder_(options.scratch_folders.front()) {
  for (size_t i = 0; i < count; ++i) {
    std::optional<InputPiece> piece = pieces();
    if (!piece) break;
    cursors_.emplace_back(std::move(*piece), SortedTextCursor::Options{.skip_header = options.skip_header,
                                                                       .after_window_grew = [this, i] {
                                                                         make_room_beside(cursors_[i]);
                                                                       }});
  }
}

// A window takes memory as it fills, and the one that has just grown is still nearly empty.
void SortedInputs::make_room_beside(const SortedTextCursor& grown) {
  while (true) {
    uint64_t others_bytes = 0;
    SortedTextCursor* largest = nullptr;
    for (SortedTextCursor& other : cursors_) {
      if (&other == &grown) continue;
      others_bytes += other.window_bytes();
      if (largest == nullptr || other.window_bytes() > largest->window_bytes()) largest = &other;
    }
    if (largest == nullptr) return;
    const uint64_t all_bytes = others_bytes + grown.window_bytes();
    if (all_bytes - std::max(largest->window_bytes(), grown.window_bytes()) <= windows_bytes_) return;
    largest->drop_window(scratch_folder_);
  }
}

}  // namespace prefixsort
