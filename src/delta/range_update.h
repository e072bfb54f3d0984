#pragma once

#include <deque>

#include "base/keyed_hash.h"
#include "delta/delta_writer.h"
#include "delta/dropped_keys.h"
#include "delta/removals.h"
#include "exchange/owner/owner_slice.h"
#include "exchange/owner/slice_channel.h"

namespace prefixsort {

// An owner's work on a range whose base it holds: fetches what has changed, and writes that as a delta.
class RangeUpdate {
 public:
  // Opens a channel whose first request to each origin has these fields too.
  using Connect = std::function<std::unique_ptr<SliceChannel>(const pb::SliceRequest& opening)>;
  struct Options {
    Bounds bounds;
    pb::Layout layout;
    Packing packing;
    size_t sources = 0;
    uint64_t shuffle_seed = 0;
    Connect connect;
    std::function<void()> check;  // called often; may throw to stop
    bool may_copy_base = true;    // not if very many updates run at once
    uint64_t keys_per_seek = 12;  // a scan passes so many in the same time
  };
  RangeUpdate(const Segment& base, SpillBudget& budget, Options options);

  // Call one of these three. The sources have only keys to add; or those and the hashes of keys to drop; or
  // all keys.
  void fetch_additions() { fetch_new_keys(nullptr); }
  void fetch_changes(std::string_view secret, uint64_t memory_bytes);
  void compare(std::string_view secret, uint64_t memory_bytes);

  // Writes the delta, and completes `metadata`, which must name the parent. Removals apply to the base's
  // keys. If the base has the `same_shape`, bounds and part size, and few keys change, only their blocks are
  // read.
  void write(std::unique_ptr<Medium> out, const Removals* removals, bool same_shape,
             pb::SegmentMetadata& metadata);

 private:
  void fetch_new_keys(SpillBuffer* dropped);
  void resolve_dropped();
  bool leaves_base_as_it_is() const;
  bool should_seek(const Removals* removals) const;
  void apply_by_seeks(DeltaWriter& delta, const Removals* removals, pb::SegmentMetadata& metadata);
  template <typename Cursor>
  void apply(Cursor& base, DeltaWriter& delta, const Removals* removals, bool same_shape,
             pb::SegmentMetadata& metadata);
  void join_fetched();

  const Segment& base_;
  Options options_;
  Scratch scratch_;
  std::vector<size_t> positions_;
  std::deque<OwnerSlice> fetched_;
  SpillBuffer added_{scratch_};  // all fetched keys, merged
  uint64_t added_entries_ = 0;
  uint64_t added_bytes_ = 0;  // front-coded
  // After `compare`: the base's keys within the bounds if memory has room, the ordinal of the first, and the
  // counts that have changed (see BaseMatcher::write_changes).
  std::optional<SpillBuffer> base_keys_;
  uint64_t first_ordinal_ = 0;
  std::optional<SpillBuffer> counts_;
  // After `fetch_changes`: the dropped keys that are not in `counts_`.
  std::vector<CountedHash> dropped_;
  std::optional<KeyHasher> hasher_;
  KeyBuffer last_added_;
  std::unique_ptr<SliceChannel> channel_;  // after its last step, it still holds the core to merge on
};

}  // namespace prefixsort
