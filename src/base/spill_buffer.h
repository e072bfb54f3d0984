#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/file.h"
#include "base/padded.h"
#include "base/varint.h"

namespace prefixsort {

// The memory that all of a node's spill buffers share, and where they go when it runs out.
struct SpillBudget {
  std::atomic<int64_t> free_bytes;
  size_t chunk_bytes = 64 << 10;  // held by each spill buffer that is being written, or read back from disk
  Path folder;
  uint64_t merge_bytes = UINT64_MAX;  // for the oversized records that one merge holds
  int64_t serving_bytes = 0;          // the last of the free bytes, which frugal tasks leave alone
};

// Memory from outside the budget.
struct MemoryLoan {
  std::shared_ptr<void> token;  // ends the loan
  uint64_t bytes = 0;
};

// The spill file of one task's spill buffers. It is made on first need and gone with the task.
class Scratch {
 public:
  // An owner's task is frugal. If it used the budget up, each small reply to another owner would need a file.
  enum class Habit : uint8_t { kPlain, kFrugal };

  explicit Scratch(SpillBudget& budget, Habit habit = Habit::kPlain) : budget_(budget), habit_(habit) {}
  const SpillBudget& budget() const { return budget_; }
  // It is spent first, each byte once, and ends with the task.
  void add_loan(MemoryLoan loan) { loan_ = std::move(loan); }

 private:
  friend class SpillBuffer;
  SpillBudget& budget_;
  Habit habit_;
  MemoryLoan loan_;
  File file_;
  uint64_t end_ = 0;
};

// Records that are written once and then read in order: in memory while the budget lasts, else on disk.
// An algorithm on spill buffers therefore has one code path, and a large input costs it time but not memory.
// Each record is padded (padded.h), for its writer and for its readers.
class SpillBuffer {
 public:
  using Bytes = std::unique_ptr<char[]>;  // NOLINT(*-avoid-c-arrays): a vector would zero them first

  explicit SpillBuffer(Scratch& scratch) : scratch_(&scratch) {}
  SpillBuffer(SpillBuffer&& other) noexcept : scratch_(other.scratch_) { swap(other); }
  SpillBuffer& operator=(SpillBuffer&& other) noexcept {
    swap(other);
    return *this;
  }
  ~SpillBuffer() { clear(); }

  // Appends one record: the numbers as varints, then the text with its length.
  template <typename... Numbers>
  [[gnu::always_inline]] void add_text(std::string_view text, Numbers... numbers) {
    std::copy(text.begin(), text.end(), add_blank(text.size(), numbers...));
  }
  // The same, but the caller writes the text, at the address returned.
  template <typename... Numbers>
  [[gnu::always_inline]] char* add_blank(size_t text_bytes, Numbers... numbers) {
    char* out = room((kMaxVarintBytes * (sizeof...(numbers) + 1)) + text_bytes);
    ((out = put_varint(out, numbers)), ...);
    out = put_varint(out, text_bytes);
    at_ = out + text_bytes;
    if (oversized_) end_ = at_;  // it keeps its chunk to itself, so a reader can drop that
    return out;
  }
  template <typename... Numbers>
  [[gnu::always_inline]] void add_numbers(Numbers... numbers) {
    char* out = room(kMaxVarintBytes * sizeof...(numbers));
    ((out = put_varint(out, numbers)), ...);
    at_ = out;
  }
  [[gnu::always_inline]] void add_number(uint64_t number) { add_numbers(number); }
  // A record whose length the reader knows. Returns the copy, which lasts until the next record.
  [[gnu::always_inline]] std::string_view add_bytes(std::string_view bytes) {
    char* const out = extend(bytes.size());
    copy_text(bytes, out);
    return {out, bytes.size()};
  }
  // The same, but the caller writes the bytes, at the address returned.
  [[gnu::always_inline]] char* extend(size_t bytes) {
    char* const out = room(bytes);
    at_ = out + bytes;
    if (oversized_) end_ = at_;
    return out;
  }

  // Ends the writing. Must come before any reading.
  void seal();
  void clear();
  // The longest record that is too long for a usual chunk. A reader holds it whole.
  size_t oversized_bytes() const { return oversized_bytes_; }
  bool empty() const { return chunks_.empty() && at_ == open_.get(); }

  // Where a spilled chunk is. Each is followed in the file by the link to the next of its chain, so the
  // memory that a spill buffer takes does not grow with what it spills.
  struct Link {
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t checksum = 0;
  };

  // The spill buffer must stay where it is while this lives.
  class Reader {
   public:
    explicit Reader(const SpillBuffer& buffer) : buffer_(&buffer) {}
    // Whether another record follows. Its fields are then in `fields()` until the next call.
    bool more() {
      if (fields_.done()) return load();
      constexpr size_t kFurtherBytes = 256;  // one reader comes back sooner than a merge does
      const std::string_view rest = fields_.rest();
      fetch_ahead(rest.data() + kFurtherBytes, std::exchange(left_bytes_, rest.size()) - rest.size());
      return true;
    }
    ByteReader& fields() { return fields_; }
    // The opposite of `more`, without reading anything.
    bool at_end() const {
      return fields_.done() && links_left_ == 0 && next_chunk_ == buffer_->chunks_.size();
    }
    // Frees a chunk from disk once all of it has been read. That ends the views of its records.
    void drop_used_chunk() {
      if (fields_.done()) loaded_ = nullptr;
    }

   private:
    bool load();
    void load_link();

    const SpillBuffer* buffer_;
    size_t next_chunk_ = 0;
    uint64_t links_left_ = 0;
    Link link_;
    Bytes loaded_;
    ByteReader fields_;
    size_t left_bytes_ = 0;  // of those, before the last record
  };

 private:
  // One chunk in memory, or a chain of spilled ones.
  struct Chunk {
    Bytes bytes;
    Link first;  // in memory, only its size
    uint64_t links = 0;
  };

  char* room(size_t bytes) {
    if (static_cast<size_t>(end_ - at_) <= bytes) [[unlikely]]  // an empty record is padded too
      open_chunk(bytes);
    return at_;
  }
  void open_chunk(size_t bytes);
  void spill(std::string_view content);
  void swap(SpillBuffer& other) noexcept;

  Scratch* scratch_;
  std::vector<Chunk> chunks_;
  int64_t reserved_bytes_ = 0;
  size_t oversized_bytes_ = 0;
  uint64_t last_link_offset_ = 0;  // where the link to the next spilled chunk goes
  size_t chunks_opened_ = 0;
  bool oversized_ = false;
  Bytes open_;
  char* at_ = nullptr;
  char* end_ = nullptr;
};

}  // namespace prefixsort
