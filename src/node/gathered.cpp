#include "node/gathered.h"

#include <algorithm>

namespace prefixsort {

void GatheredRanges::put(Name name, std::unique_ptr<GatheredRange> range) {
  const std::lock_guard lock(mutex_);
  ranges_[name] = std::move(range);
}

std::unique_ptr<GatheredRange> GatheredRanges::take(Name name) {
  const std::lock_guard lock(mutex_);
  auto entry = ranges_.extract(name);
  return entry ? std::move(entry.mapped()) : nullptr;
}

void GatheredRanges::forget(uint64_t job) {
  const std::lock_guard lock(mutex_);
  std::erase_if(ranges_, [&](const auto& entry) { return entry.first.job == job; });
}

void GatheredRanges::forget_all_but(std::span<const uint64_t> jobs) {
  const std::lock_guard lock(mutex_);
  std::erase_if(ranges_, [&](const auto& entry) { return std::ranges::count(jobs, entry.first.job) == 0; });
}

GatheredSlices::GatheredSlices(std::unique_ptr<GatheredRange> gathered, const Ids& source_set,
                               SliceChannel& rest)
    : gathered_(std::move(gathered)), rest_(rest) {
  for (size_t position = 0; gathered_ && position < source_set.size(); ++position) {
    const auto found = gathered_->slices.find(source_set[position]);
    if (found != gathered_->slices.end()) packets_.try_emplace(position, found->second);
  }
}

void GatheredSlices::start(size_t position, pb::SliceRequest request, Counter counter) {
  if (packets_.contains(position)) {
    asked_.push_back(position);
  } else {
    rest_.start(position, std::move(request), counter);
  }
}

SliceChannel::Answer GatheredSlices::next() {
  if (asked_.empty()) return rest_.next();
  Answer answer{asked_.front()};
  asked_.pop_front();
  SpillBuffer::Reader& packets = packets_.at(answer.position);
  if (packets.more()) answer.reply.set_packet(std::string(packets.fields().sized()));
  answer.reply.set_whole(true);
  answer.reply.set_more(packets.more());
  return answer;
}

}  // namespace prefixsort
