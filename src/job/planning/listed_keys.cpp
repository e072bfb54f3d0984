#include "job/planning/listed_keys.h"

#include <algorithm>

namespace prefixsort {

// An origin that has not seen the lists proves nothing of D, since all of its keys may go. But the base's
// distinct keys that are not listed stay, and at most 257 of those have a prefix of under two bytes. A prefix
// might take any number of them.
void choose_to_apply_by_range(pb::JobRecord& record, const pb::Dataset& chunks, uint64_t base_distinct_keys) {
  constexpr uint64_t kShortestKeys = 257;
  Totals listed;
  for (const pb::Chunk& chunk : chunks.chunks()) {
    if (chunk.role() == pb::Chunk::INPUT) continue;
    if (!chunk.has_bounds()) return;
    listed += to_totals(chunk.totals());
  }
  if (!record.spec().merge() || !is_applied_by_range(listed.keys, base_distinct_keys)) return;
  record.set_listed_bytes(listed.bytes);
  record.set_base_credit(2 * (base_distinct_keys - listed.keys - kShortestKeys));
}

pb::RemovalChunks place_removals(const pb::Dataset& chunks, const JobFiles& files, const World& world,
                                 const Bounds& bounds) {
  pb::RemovalChunks located;
  for (const pb::Chunk& chunk : chunks.chunks()) {
    if (chunk.role() == pb::Chunk::INPUT || (bounds.to && *bounds.to <= chunk.bounds().from()) ||
        (chunk.bounds().has_to() && chunk.bounds().to() <= bounds.from))
      continue;
    pb::RemovalChunks::Placed& placed = *located.add_chunks();
    *placed.mutable_chunk() = chunk;
    placed.mutable_chunk()->clear_bounds();
    for (const NodeId node : files.holders(pb::KIND_CHUNK, chunk.id())) {
      if (world.up(node)) placed.add_holders(node);
    }
  }
  return located;
}

}  // namespace prefixsort
