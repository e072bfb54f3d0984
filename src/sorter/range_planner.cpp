#include "sorter/range_planner.h"

#include <algorithm>
#include <utility>

namespace prefixsort {

RangePlanner::RangePlanner(std::span<const Run> runs, const std::deque<KeyFile>& files, uint64_t range_bytes)
    : files_(files), range_bytes_(range_bytes), starts_(runs.size()) {
  for (size_t i = 0; i < runs.size(); ++i) {
    if (files[i].blocks() == 0) continue;
    // A range is off by at most one stride of each run, which adds up to a quarter of its size.
    const uint64_t block_bytes = 1 + (runs[i].distinct_bytes / files[i].blocks());
    const uint64_t stride = std::max<uint64_t>(1, range_bytes / (4 * runs.size() * block_bytes));
    // Staggered, or the samples of like runs would come in bunches.
    starts_[i].end = 1 + (i % stride);
    push({{}, i, starts_[i].end, stride, stride * block_bytes});
  }
}

void RangePlanner::push(Sample sample) {
  if (sample.block >= files_[sample.run].blocks()) return;
  sample.key = files_[sample.run].first_key(sample.block);
  heap_.push_back(std::move(sample));
  std::ranges::push_heap(heap_, std::greater(), &Sample::key);
}

RangePlanner::Sample RangePlanner::pop() {
  std::ranges::pop_heap(heap_, std::greater(), &Sample::key);
  Sample sample = std::move(heap_.back());
  heap_.pop_back();
  return sample;
}

std::optional<RangePlanner::Range> RangePlanner::next() {
  const std::scoped_lock lock(mutex_);
  if (!from_) return std::nullopt;
  Range range{.number = ranges_++, .from = std::move(*from_), .starts = starts_};
  // Samples equal to the bound are taken too, so that each run's last one taken is never above it and
  // its next one always is.
  for (uint64_t bytes = 0; !heap_.empty() && (!range.to || heap_.front().key == *range.to);) {
    Sample sample = pop();
    bytes += sample.weight_bytes;
    if (bytes >= range_bytes_ && !range.to) range.to = sample.key;
    starts_[sample.run] = {sample.block, sample.block + sample.stride_blocks};
    sample.block += sample.stride_blocks;
    push(std::move(sample));
  }
  from_ = range.to;
  return range;
}

}  // namespace prefixsort
