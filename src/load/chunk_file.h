#pragma once

#include <memory>
#include <mutex>
#include <string_view>

#include "base/file.h"
#include "strings/entry.h"

namespace prefixsort {

constexpr size_t kMostFrameBytes = size_t{4} << 20;  // of lines

Totals totals_of(std::string_view lines);  // each ends with LF
std::string pack_frame(std::string_view lines);
// These throw kCorrupt.
std::string read_frame(const File& chunk, uint64_t offset);
void check_chunk(File chunk);
// Checks it, and unpacks it too. Only this digest shows a chunk that is cut between frames, or is another.
uint64_t digest_chunk(File chunk);
bool starts_as_chunk(const File& file);
bool is_trailer(std::string_view frame);

// A chunk being built in a nameless file: whole lines, as zstd frames with checksums. The *trailer* lets a
// node check it without unpacking it. It is a frame that zstd skips, and chunks of release 0.3.0 lack it:
//
//   5c 2a 4d 18 | 8:4 | sum of each frame's checksum, seeded with its offset:8
class ChunkFile {
 public:
  // Without a folder, it is built in memory.
  explicit ChunkFile(const Path& scratch);

  // Appends one frame. Every line ends with LF. Thread-safe.
  void add(std::string_view lines);
  void finish();  // appends the trailer

  const File& file() const { return file_; }
  const Totals& totals() const { return totals_; }

 private:
  File file_;
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();
  uint64_t size_ = 0;
  uint64_t checksum_ = 0;
  Totals totals_;
};

}  // namespace prefixsort
