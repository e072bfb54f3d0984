#include "exchange/recovery/rebuild.h"

#include <algorithm>
#include <deque>

#include "exchange/owner/owner_slice.h"

namespace prefixsort {
namespace {

template <typename Cursor>
const Entry& take(Cursor& cursor) {
  if (!cursor.next()) fail(Fault::kCorrupt, "a range's order names more keys than its sources have");
  return cursor.entry();
}

}  // namespace

void rebuild_range(const std::vector<const KeyFile*>& recovery_files, SliceChannel& channel,
                   SpillBudget& budget, SegmentWriter& out) {
  const pb::SegmentMetadata metadata = read_metadata(*recovery_files.front()).segment();
  const Ids source_set = to_ids(metadata.source_set());
  std::vector<std::vector<bool>> covered;
  std::vector<KeyFileCursor> recovery_keys;
  for (const KeyFile* recovery : recovery_files) {
    covered.push_back(positions_of(source_set, to_ids(read_metadata(*recovery).covers())));
    recovery_keys.emplace_back(*recovery);
  }

  Scratch scratch(budget);
  std::deque<OwnerSlice> slices;
  SliceStep step{.step = pb::SliceRequest::WHOLE};
  std::vector<bool> fetched(source_set.size());
  for (size_t at = 0; at < source_set.size(); ++at) {
    slices.emplace_back(scratch);
    fetched[at] = std::ranges::none_of(covered, [&](const auto& positions) { return positions[at]; });
    if (fetched[at]) step.positions.push_back(at);
  }
  step.take_whole = [&](size_t at, const SpillBuffer& reply) { slices[at].take_whole({reply, nullptr}); };
  run_step(channel, scratch, step);

  std::vector<SuffixRecordCursor> slice_keys;
  slice_keys.reserve(slices.size());
  for (const OwnerSlice& slice : slices) slice_keys.emplace_back(slice.keys());
  OrderReader order(*recovery_files.front());
  // What a key shares with the one before it in its slice, it shares with all keys between them.
  KeyBuffer key;
  for (auto positions = order.next(); !positions.empty(); positions = order.next()) {
    uint64_t count = 0;
    for (const uint32_t at : positions) {
      if (!fetched.at(at)) continue;
      const Entry& entry = take(slice_keys[at]);
      key.advance(entry.lcp, entry.key);
      count += entry.count;
      slice_keys[at].release();
    }
    // A recovery file has the count of the whole range, which replaces the sources' own.
    for (size_t recovery = 0; recovery < recovery_files.size(); ++recovery) {
      if (std::ranges::none_of(positions, [&](uint32_t at) { return covered[recovery][at]; })) continue;
      const Entry& entry = take(recovery_keys[recovery]);
      key.advance(0, entry.key);
      count = entry.count;
    }
    for (const uint32_t at : positions) out.add(at, key.view(), std::exchange(count, 0));
  }
}

}  // namespace prefixsort
