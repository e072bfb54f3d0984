// A *packed run* is a key file whose blocks are packed by the job's model and end at the plan's splitters, so
// that an origin serves a slice without decoding it. See journal/runs-in-wire-form.md.

#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "exchange/origin/stored_slice.h"
#include "exchange/planning/plan.h"
#include "format/key_file.h"
#include "sorter/sorted_bucket.h"

namespace prefixsort {

// Where the slices of a packed run lie, as far as it is written. This is kept only in memory: without it, a
// slice is found by the run's index, and costs some decoding. Thread-safe.
class SliceTable {
 public:
  static constexpr size_t kWholeRun = SIZE_MAX - 1;  // in place of a range

  // Returns false if the range can be served now. Otherwise `resume` is called once it can, or never will be.
  bool defer(size_t range, const std::function<void()>& resume);
  // Nothing unless that range is written, and was cut and packed by this plan.
  std::optional<SlicePlace> find(const Plan& plan, size_t range) const;
  // The run is in the store, or has been given up.
  void close() { reach(SIZE_MAX); }
  bool is_closed() const;
  // How many ranges are written beyond the last that has been asked for.
  size_t lead() const;

 private:
  friend class RunPacker;
  void reach(size_t ranges);

  mutable std::mutex mutex_;
  uint64_t plan_id_ = 0;
  std::vector<SlicePlace> slices_;  // of the ranges that are written
  size_t reached_ = 0;
  size_t furthest_asked_ = 0;
  std::multimap<size_t, std::function<void()>> deferred_;  // by range
};

// Writes sorted buckets as one run. If the plan's slices cannot travel as blocks, or there is no plan,
// packing would be in vain, so the run then gets no model and `plain_codec`.
class RunPacker {
 public:
  struct Options {
    const Plan* plan = nullptr;  // must outlive the packer
    Codec plain_codec = Codec::kFast;
    size_t read_bytes = 1 << 20;  // of a slice, at once
    bool tiny = false;            // see KeyFileOptions
    // Gets each block's separator, and its front-coded bytes, in order.
    std::function<void(std::string_view, uint64_t)> note_block;
  };
  RunPacker(const Path& path, Options options, SliceTable& table);
  RunPacker(RunPacker&&) = delete;
  ~RunPacker();

  // Threads may call this at once. A bucket that is ready before its turn is left for the thread before it.
  void add(SortedBucket& bucket);
  // Makes those that wait for their turn throw.
  void give_up();
  // Does not sync.
  void finish();

  uint64_t prefix_credit() const { return prefix_credit_; }
  uint64_t front_coded_bytes() const { return front_coded_bytes_; }

 private:
  class BucketPacker;
  struct Sums;
  struct Block;
  Codec general_codec() const;
  void write(const Block& block);
  void publish();

  const Options options_;
  const bool is_wire_form_;
  const std::shared_ptr<const KeyModel> model_;
  SliceTable& table_;

  std::mutex mutex_;
  std::condition_variable turn_passed_;
  std::atomic<size_t> turn_ = 0;  // the bucket that may write, and use `file_` and all after it
  bool is_given_up_ = false;
  std::map<size_t, std::vector<Block>> parked_;  // by bucket
  size_t parked_bytes_ = 0;

  KeyFileWriter file_;
  const std::shared_ptr<const File> readable_;
  std::deque<SlicePlace> unpublished_;
  size_t published_ = 0;
  uint64_t prefix_credit_ = 0;
  uint64_t front_coded_bytes_ = 0;
};

}  // namespace prefixsort
