#pragma once

#include <functional>
#include <queue>
#include <utility>

#include "base/file.h"
#include "delta/hash_counts.h"

namespace prefixsort {

// Does what a HashCounts would that is too large for memory, as a partitioned hash join: all calls go to a
// file, sorted into partitions by hash, and `join` then plays each partition on a table of its own. A call
// takes 12 bytes of the file, and knows its hash by 64 bits beyond its partition.
class HashJoin {
 public:
  // `entries` is about how often `add` will be called.
  HashJoin(uint64_t entries, uint64_t memory_bytes, File scratch);

  [[gnu::always_inline]] void add(Hash128 hash, uint64_t count) { note(added_, hash, count); }
  void end_adding();
  [[gnu::always_inline]] void take(Hash128 hash, uint64_t count) { note(taken_, hash, count); }
  // After this it holds a sixteenth of the memory. `check` is called often, and may throw to stop.
  void join(const std::function<void()>& check);

  // For each call of `add` in turn, how many of its copies are left.
  uint64_t next_left() {
    ++added_.answered;
    return has_result(added_) ? pop_result(added_) : 0;
  }
  // Of the next so many calls of `take`, gives the place of each that did not find all of its copies.
  void for_each_missing(uint64_t calls, const auto& take) {
    const uint64_t first = taken_.answered + 1;
    for (taken_.answered += calls; has_result(taken_); pop_result(taken_))
      take(std::get<0>(taken_.next.top()) - first);
  }

 private:
  // `gap` is the number of its call, less that of the note before. With a gap of 0, the value is the count of
  // the next call, and with `kLongGap` it is a part of the next gap.
  struct [[gnu::packed]] Note {
    uint64_t value;
    uint32_t gap;
  };
  static constexpr uint32_t kLongGap = UINT32_MAX;

  // Notes in the file, in chunks of one size. Each chunk starts with the offset of the next. A chain is
  // written, and then read any number of times.
  class Chain {
   public:
    Chain(HashJoin& join, size_t chunk_notes);

    [[gnu::always_inline]] void write(uint64_t number, uint64_t value, uint64_t count) {
      uint64_t gap = number - std::exchange(number_, number);
      if (gap >= kLongGap) [[unlikely]]
        put({std::exchange(gap, 1) - 1, kLongGap});
      if (count != 1) put({count, 0});
      put({value, static_cast<uint32_t>(gap)});
    }
    void end_writing();
    uint64_t notes() const { return notes_; }

    struct Call {
      uint64_t number;
      uint64_t value;
      uint64_t count;
    };
    void rewind();
    // Replaces `calls` by the next few, or returns false.
    bool read(std::vector<Call>& calls, size_t most);

   private:
    [[gnu::always_inline]] void put(Note note) {
      if (at_ == chunk_.size()) [[unlikely]]
        start_chunk();
      chunk_[at_++] = note;
    }
    void start_chunk();
    uint64_t reserve_chunk();

    HashJoin* join_;
    size_t chunk_notes_;
    uint64_t first_offset_ = reserve_chunk();
    uint64_t offset_ = first_offset_;
    std::vector<Note> chunk_;
    size_t at_ = 0;
    uint64_t number_ = 0;
    uint64_t notes_ = 0;
    uint64_t unread_ = 0;
  };

  struct Side {
    std::vector<Chain> partitions;
    uint64_t calls = 0;
    // The calls that have a result other than 0: a chain for each partition, and the next of each chain.
    std::vector<Chain> results;
    using Result = std::tuple<uint64_t, uint64_t, size_t>;  // call, result, chain
    std::priority_queue<Result, std::vector<Result>, std::greater<>> next;
    uint64_t answered = 0;
  };

  [[gnu::always_inline]] void note(Side& side, Hash128 hash, uint64_t count) const {
    const auto partition = static_cast<size_t>(((hash >> 96) * partitions_) >> 32);
    side.partitions[partition].write(++side.calls, static_cast<uint64_t>(hash), count);
  }
  static bool has_result(const Side& side) {
    return !side.next.empty() && std::get<0>(side.next.top()) <= side.answered;
  }
  uint64_t pop_result(Side& side);
  void queue_result(Side& side, size_t chain);
  void start_writing(Side& side);
  static void join_partition(HashJoin& join, size_t partition);

  File file_;
  uint64_t file_bytes_ = 0;
  size_t partitions_;
  size_t chunk_notes_;
  Side added_;
  Side taken_;
  std::vector<Chain::Call> calls_;
};

}  // namespace prefixsort
