#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "exchange/slice_channel.h"
#include "protocol/ids.h"

namespace prefixsort {

// Slices that came whole ahead of their range, as the packets in which they came. They are on disk, but are
// no copy that anything counts on.
struct GatheredRange {
  explicit GatheredRange(const SpillBudget& usual) : budget{0, usual.chunk_bytes, usual.folder} {}

  SpillBudget budget;
  Scratch scratch{budget};
  std::map<uint64_t, SpillBuffer> slices;  // by source
};

// Thread-safe.
class GatheredRanges {
 public:
  struct Name {
    uint64_t job = 0;
    uint64_t plan_epoch = 0;  // whose models packed them
    uint32_t range = 0;
    auto operator<=>(const Name&) const = default;
  };

  void put(Name name, std::unique_ptr<GatheredRange> range);
  std::unique_ptr<GatheredRange> take(Name name);  // null if there is none
  void forget(uint64_t job);
  void forget_all_but(std::span<const uint64_t> jobs);

 private:
  std::mutex mutex_;
  std::map<Name, std::unique_ptr<GatheredRange>> ranges_;
};

// Answers for the slices that were gathered, if any, and passes the other requests on.
class GatheredSlices : public SliceChannel {
 public:
  GatheredSlices(std::unique_ptr<GatheredRange> gathered, const Ids& source_set, SliceChannel& rest);

  void start(size_t position, pb::SliceRequest request, Counter counter) override;
  Answer next() override;

 private:
  std::unique_ptr<GatheredRange> gathered_;
  SliceChannel& rest_;
  std::map<size_t, SpillBuffer::Reader> packets_;  // by position
  std::deque<size_t> asked_;
};

}  // namespace prefixsort
