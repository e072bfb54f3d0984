#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "input/line_reader.h"
#include "load/chunk_file.h"

namespace prefixsort {

constexpr uint64_t kMostChunkBytes = 64 << 20;

struct CutOptions {
  Path scratch;
  uint64_t expected_bytes = 0;  // a lower bound on the input, if one is known
  uint64_t wanted_chunks = 1;   // fewer for tiny input, more for huge input or input of unknown size
  LineReaderOptions reading;    // but for `take_header`
};

// Deals lines into chunks without looking at keys. Several threads may each build a chunk at once.
class ChunkCutter {
 public:
  ChunkCutter(InputPieces pieces, CutOptions options);

  // Returns nothing at the end of the input. `check` is called often, and may throw to stop.
  std::optional<ChunkFile> next(const std::function<void()>& check);
  // After the end: the header lines of CDX files, which no other chunk holds.
  std::optional<ChunkFile> take_headers();

 private:
  // Replaces `lines` with about this many bytes of whole lines. False at the end.
  bool take_lines(uint64_t bytes, std::string& lines, const std::function<void()>& check);
  bool refill();  // false at the end
  void add_header(std::string_view line);
  void flush_headers();

  CutOptions options_;
  std::atomic<uint64_t> taken_bytes_ = 0;
  std::mutex mutex_;
  LineReader reader_;
  std::string buffer_;
  std::string_view unread_;
  bool ended_ = false;
  std::string header_lines_;
  std::optional<ChunkFile> headers_;
};

}  // namespace prefixsort
