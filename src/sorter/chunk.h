#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "sorter/pages.h"
#include "sorter/reader_pool.h"
#include "strings/sort_keys.h"

namespace prefixsort {

// As LineReader::read.
using ReadLines = std::function<size_t(char* out, size_t capacity)>;

// As many lines as can be sorted at once. Text grows up from the start of one reused buffer and the
// keys' places grow down from its end, so that short and long keys alike can fill it.
class Chunk {
 public:
  static constexpr size_t kMinBytes = size_t{4} << 20;
  static constexpr size_t kMaxBytes = size_t{2} << 30;  // offsets have 32 bits

  // With `adds_up`, it takes its keys' totals as it reads them, while they are in the cache.
  explicit Chunk(size_t memory_bytes, bool adds_up = false);

  // With which one `fill` takes so many lines, of so many bytes with their LFs.
  static uint64_t memory_for(uint64_t bytes, uint64_t lines);

  // Drops the keys held and takes new ones, until it has about `goal_bytes` or is full. Returns false
  // if there are none.
  bool fill(const ReadLines& read, size_t goal_bytes) {
    return fill_up_to(read, [=] { return goal_bytes; });
  }
  bool fill(ReaderPool& readers, size_t goal_bytes) {
    return fill(readers, [=] { return goal_bytes; });
  }
  // The same, for a goal that may change as the input is read.
  bool fill(ReaderPool& readers, const std::function<size_t()>& goal_bytes);
  // Spares the next `fill` a page fault for each page of this much text.
  void expect(size_t text_bytes) const { pages_.populate(text_bytes); }
  // Drops the leftover too.
  void clear() { read_bytes_ = indexed_bytes_ = 0; }
  std::string_view lines() const { return {pages_.data(), indexed_bytes_}; }
  std::span<const KeyRef> keys() const { return {keys_, keys_end()}; }
  size_t bytes() const { return indexed_bytes_; }
  const Totals& totals() const { return totals_; }
  // Whether lines were read that the next `fill` will take first.
  bool has_leftover() const { return indexed_bytes_ < read_bytes_; }
  // Whether it holds the last lines of the input.
  bool is_last() const { return input_ended_ && !has_leftover(); }
  // The result is valid until the next `fill`.
  SortedKeyCursor sort();
  // Sorts `keys` at once.
  void sort_all() { sort_keys(pages_.data(), {keys_, keys_end()}); }

 private:
  bool fill_up_to(const ReadLines& read, const std::function<size_t()>& goal_bytes);
  size_t free_bytes() const;
  KeyRef* keys_end() const;
  void index_lines();

  Pages pages_;
  bool adds_up_;
  Totals totals_;
  size_t read_bytes_ = 0;
  size_t indexed_bytes_ = 0;
  bool input_ended_ = false;
  KeyRef* keys_;
};

}  // namespace prefixsort
