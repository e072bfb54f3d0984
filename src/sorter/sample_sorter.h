// Sorts an input of any size in two passes, with no merge. The first *deals* lines into buckets that lie
// between splitters. The second sorts one bucket after another, in the cache. A bucket that has come out too
// large is dealt again. See journal/runs-in-wire-form.md.

#pragma once

#include <deque>

#include "sorter/dealer.h"
#include "sorter/sample_spacer.h"
#include "sorter/sorted_bucket.h"

namespace prefixsort {

// Whether lines seem to be sorted, either way.
bool are_in_order(std::string_view lines);
// The same for the input's next bytes. It keeps those that it has looked at, up to the first disorder.
bool goes_on_in_order(LineReader& input, uint64_t bytes);

class SampleSorter {
 public:
  struct Options {
    uint64_t memory_bytes = 0;  // for all threads, and for packing what they sort; 16 MiB at least
    unsigned threads = 1;
    uint64_t expected_bytes = 0;  // a hint of the input's size, compressed files as stored
    Path scratch;
    bool bypass_cache = false;  // see base/direct_io.h
    uint64_t cheap_bytes = 0;   // the largest input whose lines may be spilled unpacked, to a fast disk
    TakeSampleKey sample = [](std::string_view, uint64_t) {};  // gets keys in the order of the input
    // Called often, on any thread, with the bytes of input just read. It may throw to stop.
    std::function<void(uint64_t)> progress = [](uint64_t) {};
  };

  // Reads and deals all input.
  SampleSorter(LineReader& input, Options options);

  // What is known before any bucket is sorted.
  const Totals& totals() const { return totals_; }
  // As far as the splitters prove it. If that is less than `wanted`, some buckets are sorted to prove more.
  uint64_t prefix_credit(uint64_t wanted = 0) const;
  // Whether so many keys repeat that the lines drawn for `Options::sample` say little of the table.
  bool has_many_repeats() const { return has_many_repeats_; }
  // Another sample, which takes a sort of all lines. `take` is called on several threads.
  void sample_distinct_keys(const TakeSampleKey& take) const;
  std::pair<std::string, std::string> first_and_last_key(size_t most_bytes) const;
  uint64_t estimate_front_coded_bytes();
  // Gives stretches of neighbouring keys from all over, in order, with about so many front-coded bytes.
  void preview(uint64_t bytes, const std::function<void(const Entry&)>& take) const;

  // Calls `take` for each bucket, on several threads, starting them in order. If one throws, `on_failure` is
  // called once.
  void sort(const std::function<void(SortedBucket&)>& take, const std::function<void()>& on_failure = [] {});

 private:
  void share_memory(uint64_t bytes);
  LineSample sample_for(uint64_t bytes) const;
  Bucket read_start(const ReadLines& read, uint64_t bytes);
  bool fits_chunk(const Bucket& bucket) const;
  SpillFile::Options spilling() const;
  Dealing dealing_for(uint64_t bytes);
  void spill_until(const std::function<bool()>& has_room);
  void share_out(LineSample& sample, size_t begin, size_t end);
  void deal_again(size_t index);

  const Options options_;
  const size_t threads_;
  const uint64_t piece_bytes_;
  const uint64_t thread_bytes_;  // for its pages, its chunk and its packing
  uint64_t chunk_bytes_;
  uint64_t pages_bytes_ = 0;
  bool has_many_repeats_ = false;
  bool spills_all_ = false;
  PagePool pool_;
  bool packs_spills_ = false;  // of the latest pass
  std::unique_ptr<SpillCode> spill_code_;
  Totals totals_;
  LineSample sample_;
  std::deque<Bucket> buckets_;  // that are not empty, in key order
};

}  // namespace prefixsort
