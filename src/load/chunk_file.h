#pragma once

#include <string_view>

#include "base/file.h"
#include "strings/entry.h"

namespace prefixsort {

constexpr size_t kMostFrameBytes = size_t{4} << 20;  // of lines

// The result is valid until this thread's next call.
std::string_view pack_frame(std::string_view lines);
// These throw kCorrupt.
std::string read_frame(const File& chunk, uint64_t offset);
std::string unpack_frame(std::string_view frame);

// A chunk being built in a nameless file: whole lines, as zstd frames with checksums.
class ChunkFile {
 public:
  explicit ChunkFile(const Path& scratch) : file_(File::temporary(scratch)) {}

  // Appends one frame. Every line ends with LF.
  void add(std::string_view lines);

  const File& file() const { return file_; }
  const Totals& totals() const { return totals_; }

 private:
  File file_;
  uint64_t size_ = 0;
  Totals totals_;
};

}  // namespace prefixsort
