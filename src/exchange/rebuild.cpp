#include "exchange/rebuild.h"

#include <algorithm>
#include <deque>
#include <random>

#include "exchange/owner_slice.h"

namespace prefixsort {
namespace {

template <typename Cursor>
const Entry& take(Cursor& cursor) {
  if (!cursor.next()) fail(Fault::kCorrupt, "a range's order names more keys than its sources have");
  return cursor.entry();
}

}  // namespace

void rebuild_range(const std::vector<const KeyFile*>& spares, SliceChannel& channel, TapeBudget& budget,
                   SegmentWriter& out) {
  const pb::SegmentNote note = read_note(*spares.front()).segment();
  const Ids lineup = to_ids(note.lineup());
  std::vector<std::vector<bool>> covered;
  std::vector<KeyFileCursor> spare_keys;
  for (const KeyFile* spare : spares) {
    covered.push_back(positions_of(lineup, to_ids(read_note(*spare).covers())));
    spare_keys.emplace_back(*spare);
  }

  Scratch scratch(budget);
  std::deque<OwnerSlice> slices;
  SliceStep step{.step = pb::SliceRequest::WHOLE};
  std::vector<bool> fetched(lineup.size());
  for (size_t at = 0; at < lineup.size(); ++at) {
    slices.emplace_back(scratch);
    fetched[at] = std::ranges::none_of(covered, [&](const auto& positions) { return positions[at]; });
    if (fetched[at]) step.positions.push_back(at);
  }
  std::shuffle(step.positions.begin(), step.positions.end(), std::mt19937_64(note.range()));
  step.take = [&](size_t at, const Tape& reply) { slices[at].take_whole({reply, nullptr}); };
  run_step(channel, scratch, step);

  std::vector<SuffixTapeCursor> slice_keys;
  slice_keys.reserve(slices.size());
  for (const OwnerSlice& slice : slices) slice_keys.emplace_back(slice.keys());
  OrderReader order(*spares.front());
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
    // A spare has the count of the whole range, which replaces the sources' own.
    for (size_t spare = 0; spare < spares.size(); ++spare) {
      if (std::ranges::none_of(positions, [&](uint32_t at) { return covered[spare][at]; })) continue;
      const Entry& entry = take(spare_keys[spare]);
      key.advance(0, entry.key);
      count = entry.count;
    }
    for (const uint32_t at : positions) out.add(at, key.view(), std::exchange(count, 0));
  }
}

}  // namespace prefixsort
