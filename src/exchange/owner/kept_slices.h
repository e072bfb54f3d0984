#pragma once

#include <map>

#include "exchange/owner/slice_channel.h"
#include "protocol/ids.h"

namespace prefixsort {

// What the origins of one range have answered to HEADS, still packed: whole keys, or else first heads. It is
// kept until all have answered and the range has a core, which may take most of a job.
class KeptSlices {
 public:
  struct Slice {
    explicit Slice(Scratch& scratch) : packets(scratch) {}
    bool goes_by_heads() const { return complete && !whole && bytes > 0; }

    SpillBuffer packets;
    uint64_t bytes = 0;
    bool whole = false;
    bool complete = false;
    bool has_pieces = false;  // of a packet that is too long for one reply
  };

  explicit KeptSlices(SpillBudget& budget);
  KeptSlices(KeptSlices&&) = delete;  // its slices point to its files

  // In the order of the channel's positions. The slices of any other sources are dropped.
  void set_sources(Ids sources);
  const Ids& sources() const { return sources_; }
  // Does nothing if the slice has been asked for.
  void ask(SliceChannel& channel, size_t position);
  // It goes to disk once half of the budget is in use, since merges need the rest.
  void add(const SliceChannel::Answer& answer);

  size_t asked_slices() const { return slices_.size(); }
  size_t complete_slices() const { return complete_slices_; }
  bool is_complete() const { return complete_slices_ == sources_.size(); }
  // Whether more than a few of its slices do.
  bool goes_by_heads() const { return 8 * slices_of_heads_ > complete_slices_; }
  uint64_t bytes() const { return bytes_; }
  Slice& at(size_t position) { return slices_.at(sources_[position]); }

 private:
  SpillBudget no_memory_;
  Scratch in_memory_;  // while the budget lasts
  Scratch on_disk_{no_memory_};
  Ids sources_;
  std::map<uint64_t, Slice> slices_;  // by source, once asked for
  size_t complete_slices_ = 0;
  size_t slices_of_heads_ = 0;  // of those
  uint64_t bytes_ = 0;
};

}  // namespace prefixsort
