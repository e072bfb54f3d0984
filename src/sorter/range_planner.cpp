#include "sorter/range_planner.h"

#include <algorithm>
#include <utility>

namespace prefixsort {

RangePlanner::RangePlanner(std::span<const Run> runs, const std::deque<KeyFile>& files, uint64_t range_bytes)
    : range_bytes_(range_bytes) {
  for (size_t i = 0; i < runs.size(); ++i) {
    if (files[i].blocks() == 0) continue;
    // A range is off by at most one stride of each run, which adds up to a quarter of its size.
    const uint64_t block_bytes = 1 + (runs[i].distinct_bytes / files[i].blocks());
    const uint64_t stride = std::max<uint64_t>(1, range_bytes / (4 * runs.size() * block_bytes));
    // Staggered, or the samples of like runs would come in bunches.
    push({{}, &files[i], 1 + (i % stride), stride, stride * block_bytes});
  }
}

void RangePlanner::push(Sample sample) {
  if (sample.block >= sample.file->blocks()) return;
  sample.key = sample.file->first_key(sample.block);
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
  for (uint64_t bytes = 0; bytes < range_bytes_ && !heap_.empty();) {
    Sample sample = pop();
    bytes += sample.weight_bytes;
    sample.block += sample.stride_blocks;
    push(std::move(sample));
  }
  Range range{ranges_++, std::move(*from_)};
  if (!heap_.empty()) range.to = heap_.front().key;
  from_ = range.to;
  return range;
}

}  // namespace prefixsort
