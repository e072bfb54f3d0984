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
  // Drops the slices that need their sessions, so that another attempt can go on from the rest.
  void keep_only_whole();

  size_t asked_slices() const { return slices_.size(); }
  size_t complete_slices() const { return complete_slices_; }
  bool is_complete() const { return complete_slices_ == sources_.size(); }
  bool are_all_whole() const;
  uint64_t bytes() const { return bytes_; }
  bool has(size_t position) const { return slices_.contains(sources_[position]); }
  Slice& at(size_t position) { return slices_.at(sources_[position]); }

 private:
  void drop_if(const std::function<bool(uint64_t source, const Slice&)>& is_dropped);

  SpillBudget no_memory_;
  Scratch in_memory_;  // while the budget lasts
  Scratch on_disk_{no_memory_};
  Ids sources_;
  std::map<uint64_t, Slice> slices_;  // by source, once asked for
  size_t complete_slices_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace prefixsort
