#pragma once

#include "exchange/owner/range_summary.h"
#include "exchange/test_exchange.h"

namespace prefixsort {

// A whole segment of one part, in small blocks.
inline void write_segment(const KeyCounts& keys, const Path& path) {
  KeyFileWriter file(File::create(path), {Codec::kFast, 512});
  const Bounds all;
  pb::Layout layout;
  layout.set_part_bytes(uint64_t{1} << 50);
  RangeSummary summary(file, all, layout);
  for (const Entry& entry : entries_of(keys)) {
    summary.add(entry);
    file.add(entry);
  }
  pb::SegmentMetadata metadata;
  summary.finish(metadata);
  finish_segment(file, metadata);
}

}  // namespace prefixsort
