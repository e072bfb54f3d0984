#pragma once

#include <atomic>
#include <mutex>

#include "delta/hash_counts.h"
#include "delta/kept_hashes.h"

namespace prefixsort {

// Takes the keys that an origin had last night out of its input, so that only the new ones are sorted and
// sent. What it does not find again is dropped. See journal/unsorted-nights.md.
//
// It takes nothing out until nine in ten of some lines are known. So where keys have moved to other nodes it
// does next to nothing, and the source has all keys. An old key that it lets through is dropped and added
// again, which costs only bytes.
class Sieve {
 public:
  static uint64_t memory_bytes(uint64_t entries) { return HashCounts::bytes_for(entries); }

  // `check` is called often, and may throw to stop.
  Sieve(const KeptHashes& kept, std::function<void()> check);

  // Moves the unknown ones of some whole lines to their start, and returns their size. Thread-safe.
  size_t sift(std::span<char> lines);
  // Of the lines that it has taken out.
  const Totals& known() const { return known_; }
  // Lists the dropped keys. Throws kCorrupt if a key was taken for another, at odds of 1 in 10^11 for each.
  pb::Sifted finish(File dropped);

 private:
  void load();
  bool is_worth_loading(std::span<const Hash128> hashes);

  const KeptHashes& kept_;
  std::function<void()> check_;
  std::atomic<bool> has_given_up_ = false;
  std::mutex mutex_;
  std::vector<uint64_t> sample_;
  uint64_t tried_ = 0;  // against the sample
  uint64_t found_ = 0;
  uint64_t passed_keys_ = 0;         // before the table was loaded
  std::optional<HashCounts> table_;  // the copies that have yet to be found
  Totals known_;
  Hash128 known_sum_ = 0;
};

}  // namespace prefixsort
