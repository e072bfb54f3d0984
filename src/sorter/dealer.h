// One pass of a sample sort: it deals lines into buckets.

#pragma once

#include "base/byte_buffer.h"
#include "sorter/chunk.h"
#include "sorter/line_store.h"

namespace prefixsort {

// Picks the lines that lie at about even steps of bytes, in one text after another.
struct LinePicker {
  void pick(std::string_view lines, const std::function<void(std::string_view)>& take);

  uint64_t step_bytes = 1;
  uint64_t next = 0;  // where the next line to pick lies, in the next text
  uint64_t picked = 0;
};

// Keeps such lines. The step doubles whenever they outgrow their room. Not thread-safe.
class LineSample {
 public:
  explicit LineSample(uint64_t step_bytes = 1, uint64_t most_bytes = 0)
      : picker_{step_bytes}, most_bytes_(most_bytes) {}

  void draw_from(std::string_view lines);
  void add(std::string_view key);

  size_t size() const { return keys_.size(); }
  uint64_t bytes() const { return text_.size() + size(); }  // with LFs
  // Nothing may be added afterwards.
  SortedKeyCursor sorted() { return {text_.view().data(), keys_}; }

 private:
  LinePicker picker_;
  uint64_t most_bytes_;
  ByteBuffer text_{0};
  std::vector<KeyRef> keys_;
};

struct Bucket {
  std::string lower_bound;
  size_t shared_bytes = 0;   // that all of its keys share with that
  bool has_one_key = false;  // which is its lower bound, and is only counted
  uint64_t keys = 0;
  uint64_t bytes = 0;  // with LFs
  uint64_t prefix_credit = 0;
  StoredLines lines;
  LineSample sample;  // if it is large
};

struct Dealing {
  PagePool& pool;
  SpillFile::Options spilling;
  uint64_t pages_bytes = 0;  // of the pool. Each thread may take what one read gives beyond its share
  size_t threads = 1;
  size_t buckets = 2;
  uint64_t splitters_bytes = 0;
  std::function<void(uint64_t)> progress;
};

// Deals the lines of `first` and then all that `read` gives, which lie within the bounds of `parent`.
// Splitters come from `first` and from the parent's sample. Returns the buckets that are not empty, draws
// `sample`, and adds to `totals` if they are given, in which case `first` must have added up.
std::vector<Bucket> deal(std::unique_ptr<Chunk> first, const ReadLines& read, Bucket& parent,
                         const Dealing& dealing, LineSample& sample, Totals* totals = nullptr);

}  // namespace prefixsort
