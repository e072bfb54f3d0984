#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>

#include "input/line_reader.h"
#include "load/chunk_file.h"
#include "sorter/reader_pool.h"

namespace prefixsort {

constexpr uint64_t kMostChunkBytes = 64 << 20;

struct CutOptions {
  Path scratch;
  uint64_t expected_bytes = 0;  // a lower bound on the input, if one is known
  uint64_t wanted_chunks = 1;   // fewer for tiny input, more for huge input or input of unknown size
  LineReaderOptions reading;    // but for `take_header`
  size_t readers = 1;           // of as many files at once, which must then be regular ones
};

// Deals lines into chunks without looking at keys. All threads pack frames for the same chunk, so chunks are
// finished one after another, and can be sent while later ones are read.
class ChunkCutter {
 public:
  ChunkCutter(InputPieces pieces, CutOptions options);

  // Works until this thread has finished a chunk. Returns nothing once the input has ended, though other
  // threads may still have chunks to return. `check` is called often, and may throw to stop.
  std::optional<ChunkFile> next(const std::function<void()>& check);
  // After the end: the header lines of CDX files, which no other chunk holds.
  std::optional<ChunkFile> take_headers();

 private:
  struct OpenChunk {
    ChunkFile file;
    uint64_t room_bytes = 0;
    std::atomic<int> holders = 1;  // the threads that pack for it, and `open_`
  };
  using Held = std::shared_ptr<OpenChunk>;

  // These give the chunk that `lines` are for, which the caller then holds.
  Held read_lines(std::string& lines);
  Held take_unplaced(std::string& lines);
  Held place(std::string& lines);
  void add_header(std::string_view line);
  void flush_headers();

  CutOptions options_;
  std::deque<LineReader> readers_;
  ReaderPool pool_;
  std::mutex mutex_;
  uint64_t taken_bytes_ = 0;
  Held open_;
  std::deque<std::string> unplaced_;  // lines, in the order of reading
  std::string header_lines_;
  std::optional<ChunkFile> headers_;
};

}  // namespace prefixsort
