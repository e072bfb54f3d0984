// Where a sample sort keeps the lines of its buckets: in pages of memory, and in spill files once those run
// out.

#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/byte_buffer.h"
#include "format/medium.h"
#include "sorter/pages.h"
#include "sorter/spill_code.h"

namespace prefixsort {

// Thread-safe.
class PagePool {
 public:
  static constexpr size_t kPageBytes = 8 << 10;

  explicit PagePool(uint64_t most_bytes) : memory_(most_bytes) {}

  std::vector<char*> take();  // at least one
  void give_back(char* page);
  uint64_t used_bytes();
  // Frees the memory of a pool whose pages have all been given back.
  void release();

 private:
  std::mutex mutex_;
  Pages memory_;
  uint64_t touched_bytes_ = 0;
  std::vector<char*> free_;
};

// Lines with their LFs, end to end across pages.
struct HeldLines {
  std::vector<char*> pages;
  uint64_t bytes = 0;
};

class SpillFile;

// Lines in a spill file. They lie in *pieces*, each of which names the next, so that any amount takes the
// same memory.
struct SpilledLines {
  struct Link {
    uint64_t offset = 0;
    uint32_t bytes = 0;  // 0 at the end
    uint32_t is_packed = 0;
    uint64_t checksum = 0;
  };
  std::shared_ptr<SpillFile> file;
  Link first;
};

// A nameless file that is written to its end, and only then read. It goes with its last lines. Thread-safe.
//
//   piece = link to the next:24 | the text, or sized packed parts of it
class SpillFile : public std::enable_shared_from_this<SpillFile> {
 public:
  struct Options {
    Path folder;
    SpillCode* code = nullptr;
    bool saves_room = false;    // by packing every piece
    bool bypass_cache = false;  // see base/direct_io.h
    size_t piece_bytes = 0;     // as stored
  };
  explicit SpillFile(Options options) : options_(std::move(options)) {}

  // Moves the lines in front of `spilled`, which is empty or in this file.
  void add(HeldLines lines, PagePool& pool, SpilledLines& spilled, bool has_time_to_pack = false);
  void finish();
  SpillCode& code() const { return *options_.code; }
  std::string_view read(SpilledLines::Link link, ByteBuffer& room) const;

 private:
  void add_piece(std::deque<std::string_view> parts, bool is_packed, SpilledLines& spilled);

  const Options options_;
  std::mutex mutex_;
  std::unique_ptr<Medium> medium_;  // from the first piece until `finish`
  File file_;                       // after that
  File direct_;                     // the same, if it bypasses the cache
  uint64_t size_ = 0;
};

struct StoredLines {
  std::vector<HeldLines> held;
  std::vector<SpilledLines> spilled;
};

// Reads stored lines in no particular order. Given their pool, it frees what it has read. Thread-safe.
class StoredLineReader {
 public:
  StoredLineReader(StoredLines lines, PagePool* pool) : lines_(std::move(lines)), pool_(pool) {}
  // As LineReader::read.
  size_t read(char* out, size_t capacity);

 private:
  bool advance();

  std::mutex mutex_;
  StoredLines lines_;
  PagePool* pool_;
  size_t next_page_ = 0;  // of the last held lines
  ByteBuffer piece_;
  std::string_view packed_;  // what is left of it
  const SpillCode* code_ = nullptr;
  std::string unpacked_;
  std::string_view text_;  // what is left of a page, or of that
  std::string cut_line_;   // the start of one that did not fit
};

}  // namespace prefixsort
