#pragma once

#include <mutex>

#include "delta/hash_join.h"
#include "delta/kept_hashes.h"
#include "input/line_reader.h"

namespace prefixsort {

// Takes the keys that an origin had last night out of its input, so that only the new ones are sorted and
// sent. What it does not find again is dropped. See journal/unsorted-nights.md.
class Sieve {
 public:
  // Whether the input is mostly known keys. If not, keys have moved to other nodes or many are new, and it is
  // better to sort them all. `open(share, shares)` reads one of so many equal shares of the input.
  using OpenShare = std::function<std::unique_ptr<LineReader>(uint32_t, uint32_t)>;
  static bool would_find_keys(const KeptHashes& kept, const OpenShare& open);
  static uint64_t memory_bytes(uint64_t entries) { return HashCounts::bytes_for(entries); }

  // `check` is called often, and may throw to stop.
  Sieve(const KeptHashes& kept, std::function<void()> check);
  // For hashes that do not fit the memory. It reads all of the input now, and `sift` must then get the same
  // lines in the same order. From then on it holds a sixteenth of the memory.
  Sieve(const KeptHashes& kept, std::function<void()> check, LineReader& input, uint64_t memory_bytes,
        File scratch);

  // Moves the unknown ones of some whole lines to their start, and returns their size. Thread-safe.
  size_t sift(std::span<char> lines);
  unsigned readings() const { return table_ ? 1 : 2; }  // of the input
  // Of the lines that it has taken out.
  const Totals& known() const { return known_; }
  // Lists the dropped keys. Throws kCorrupt if a new key was taken for an old one, at odds of 1 in 10^11
  // each, or if a second reading gave other new lines than the first.
  pb::Sifted finish(File dropped);

 private:
  size_t sift_by_table(std::span<char> lines);
  size_t sift_by_join(std::span<char> lines);

  const KeptHashes& kept_;
  std::function<void()> check_;
  std::mutex mutex_;
  // One of these has the copies that have yet to be found.
  std::unique_ptr<HashCounts> table_;
  std::unique_ptr<HashJoin> join_;
  Totals known_;
  Hash128 known_sum_ = 0;
};

}  // namespace prefixsort
