#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "format/text_model.h"

namespace prefixsort {

// Packs the unsorted lines that a sort spills. It is made before the job has a model, so it learns one of its
// own when it is first used. That leaves under half of what Huffman codes do. Thread-safe.
// See journal/first-night-cpu.md.
class SpillCode {
 public:
  // `sort_bytes` is the memory of the sort, which must be large to have room for the training.
  SpillCode(std::string_view first_lines, uint64_t sort_bytes);

  // Appends the packed text, after its size.
  void pack(std::string_view text, std::string& out);
  void unpack(std::string_view packed, std::string& text) const;

 private:
  const bool has_cdx_lines_;
  std::string sample_;
  std::once_flag is_trained_;
  std::optional<TextModel> model_;
};

}  // namespace prefixsort
