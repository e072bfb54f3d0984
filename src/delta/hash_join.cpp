#include "delta/hash_join.h"

#include <algorithm>

#include "base/cpu.h"

namespace prefixsort {
namespace {

// Enough that a table fits the memory with room to spare. More are better while their chunks stay large,
// since a table that fits the cache is quicker.
size_t count_partitions(uint64_t entries, uint64_t memory_bytes) {
  constexpr uint64_t kCacheBytes = 512 << 10;
  constexpr uint64_t kGoodChunkBytes = 32 << 10;
  constexpr uint64_t kMostCachedChunks = 1024;  // of each, the line that is being filled
  const uint64_t bytes = HashCounts::bytes_for(entries);
  return 1 + std::max(2 * bytes / memory_bytes,
                      std::min({bytes / kCacheBytes, memory_bytes / 2 / kGoodChunkBytes, kMostCachedChunks}));
}

// The table takes a place from the top of the low word, and a tag from the bottom of the high one.
Hash128 widen(uint64_t value) { return (Hash128{value} << 64) | value; }

}  // namespace

HashJoin::Chain::Chain(HashJoin& join, size_t chunk_notes)
    : join_(&join), chunk_notes_(std::max<size_t>(chunk_notes, 8)) {}

uint64_t HashJoin::Chain::reserve_chunk() {
  return std::exchange(join_->file_bytes_, join_->file_bytes_ + (chunk_notes_ * sizeof(Note)));
}

void HashJoin::Chain::start_chunk() {
  if (at_ > 0) {
    chunk_[0] = {reserve_chunk(), 0};
    join_->file_.write_at(offset_, {reinterpret_cast<const char*>(chunk_.data()), at_ * sizeof(Note)});
    offset_ = chunk_[0].value;
    notes_ += at_ - 1;
  }
  chunk_.resize(chunk_notes_);
  at_ = 1;
}

void HashJoin::Chain::end_writing() {
  if (at_ > 0) start_chunk();
  rewind();
}

void HashJoin::Chain::rewind() {
  chunk_ = std::vector<Note>();
  at_ = number_ = 0;
  offset_ = first_offset_;
  unread_ = notes_;
}

bool HashJoin::Chain::read(std::vector<Call>& calls, size_t most) {
  calls.resize(most);
  size_t size = 0;
  for (uint64_t count = 1; unread_ > 0 && size < most; --unread_) {
    if (at_ == chunk_.size()) [[unlikely]] {
      chunk_.resize(std::min<uint64_t>(chunk_notes_, 1 + unread_));
      join_->file_.read_at(offset_, reinterpret_cast<char*>(chunk_.data()), chunk_.size() * sizeof(Note));
      offset_ = chunk_[0].value;
      at_ = 1;
    }
    const Note note = chunk_[at_++];
    if (note.gap == 0) [[unlikely]] {
      count = note.value;
    } else if (note.gap == kLongGap) [[unlikely]] {
      number_ += note.value;
    } else {
      calls[size++] = {number_ += note.gap, note.value, std::exchange(count, 1)};
    }
  }
  calls.resize(size);
  if (size == 0) chunk_ = std::vector<Note>();
  return size > 0;
}

HashJoin::HashJoin(uint64_t entries, uint64_t memory_bytes, File scratch)
    : file_(std::move(scratch)),
      partitions_(count_partitions(entries, memory_bytes)),
      chunk_notes_(std::min<uint64_t>(memory_bytes / 2 / partitions_, 1 << 20) / sizeof(Note)) {
  constexpr size_t kNotesInWholePages = 1024;
  if (chunk_notes_ > kNotesInWholePages) chunk_notes_ -= chunk_notes_ % kNotesInWholePages;
  start_writing(added_);
}

void HashJoin::start_writing(Side& side) {
  while (side.partitions.size() < partitions_) side.partitions.emplace_back(*this, chunk_notes_);
}

void HashJoin::end_adding() {
  for (Chain& chain : added_.partitions) chain.end_writing();
  start_writing(taken_);
}

[[gnu::always_inline]] inline void HashJoin::join_partition(HashJoin& join, size_t partition) {
  constexpr size_t kBatchCalls = 32;
  Chain& added = join.added_.partitions[partition];
  HashCounts table(added.notes());
  std::vector<Chain::Call>& calls = join.calls_;
  const auto read = [&](Chain& chain) {
    chain.read(calls, kBatchCalls);
    for (const Chain::Call& call : calls) table.prefetch(widen(call.value));
    return !calls.empty();
  };
  while (read(added)) {
    for (const auto [number, value, count] : calls) table.add(widen(value), count);
  }
  Chain& missing = join.taken_.results.emplace_back(join, join.chunk_notes_ / 16);
  while (read(join.taken_.partitions[partition])) {
    for (const auto [number, value, count] : calls) {
      if (const uint64_t found = table.take(widen(value), count); found < count)
        missing.write(number, count - found, 1);
    }
  }
  missing.end_writing();
  Chain& left = join.added_.results.emplace_back(join, join.chunk_notes_ / 16);
  for (added.rewind(); read(added);) {
    for (const auto [number, value, count] : calls) {
      if (const uint64_t found = table.take(widen(value), std::min(count, HashCounts::kMostCount)); found > 0)
        left.write(number, found, 1);
    }
  }
  left.end_writing();
}

void HashJoin::join(const std::function<void()>& check) {
  for (Chain& chain : taken_.partitions) chain.end_writing();
  for (size_t partition = 0; partition < partitions_; ++partition) {
    check();
    run_fastest<join_partition>(*this, partition);
    queue_result(added_, partition);
    queue_result(taken_, partition);
  }
}

void HashJoin::queue_result(Side& side, size_t chain) {
  if (side.results[chain].read(calls_, 1)) side.next.emplace(calls_[0].number, calls_[0].value, chain);
}

uint64_t HashJoin::pop_result(Side& side) {
  const auto [call, result, chain] = side.next.top();
  side.next.pop();
  queue_result(side, chain);
  return result;
}

}  // namespace prefixsort
