#pragma once

#include "client/reading/copy_call.h"
#include "client/reading/spread_cursor.h"

namespace prefixsort {

struct ReadOptions {
  std::vector<OrdinalSpan> slices;  // in order, and none empty
  KeyBounds bounds;
  NodeId only_holder = kNoNode;  // see CopyCall
  bool as_stored = false;        // with the keys that are taken down, which the caller must show to nobody
  uint32_t sharers = 1;          // streams that have the memory of one read between them
};

// A page that has passed its checksum. It may start before the wanted keys, and end after them.
struct Batch {
  std::string page;
  ReadModels::Model model = KeyModel::none();
  OrdinalSpan slice;  // the ordinals that are wanted, as the page counts them
  std::string from;   // keys below this are not
  bool may_pass_bound = false;
  bool reaches_bound = false;  // so it is the last
};

// Fetches the blocks of some slices, one batch ahead of its caller. Batches start at one block, so that
// a look-up is quick, and then double. While no segment of a range answers, they are made from its spread
// copy. Whenever the one keeps the reader waiting, it is raced by the other.
class BlockStream {
 public:
  BlockStream(OpenTable& table, ReadOptions options);

  const KeyBounds& bounds() const { return options_.bounds; }
  // False at the end.
  bool next(Batch& batch);

 private:
  // Where the last batch ended: before the first key from `from` on. A read that began at a key learns
  // that key's ordinal only from a segment.
  struct Place {
    std::string from;
    std::optional<uint64_t> ordinal;
  };

  OrdinalSpan& slice() { return options_.slices[slice_]; }
  uint32_t most_batch_bytes() const { return table_.client().read_budget().batch_bytes / options_.sharers; }
  // Any reply may have one of the longest keys.
  bool may_fetch_ahead() const {
    return std::cmp_less_equal((options_.sharers - 1) * kMaxKeyBytes,
                               table_.client().read_budget().merge_bytes.load());
  }
  std::optional<uint64_t> wanted_ordinal() {
    return place_.ordinal ? std::optional(slice().begin) : std::nullopt;
  }
  void request();
  bool poll_segments(int64_t wait_ms);
  void accept(std::string reply);
  bool try_spread_copy();
  void race_segments();
  void merge_batch();

  OpenTable& table_;
  ReadOptions options_;
  bool ended_;
  bool is_look_up_ = bounds().to.has_value();  // so its first batch may be all that is wanted
  size_t slice_ = 0;                           // whose `begin` moves on as it is fetched
  Place place_;
  Batch batch_;
  uint32_t batch_bytes_;
  int64_t started_ms_ = 0;  // to wait for this batch
  int64_t last_wait_ms_ = 0;
  int64_t next_spread_ms_ = 0;
  std::optional<CopyCall> call_;
  std::optional<std::string> hot_page_;     // in its place
  std::vector<ReadModels::Model> offered_;  // by that call
  std::optional<SpreadCursor> spread_;
};

}  // namespace prefixsort
