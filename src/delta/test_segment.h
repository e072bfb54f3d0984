#pragma once

#include "exchange/owner/range_summary.h"
#include "exchange/test_exchange.h"

namespace prefixsort {

// A whole segment of one part, in small blocks.
inline void write_segment(const KeyCounts& keys, const Path& path,
                          std::shared_ptr<const KeyModel> model = nullptr, const Bounds& bounds = {}) {
  KeyFileWriter file(File::create(path), {.codec = Codec::kFast, .block_bytes = 512, .tiny = true},
                     std::move(model));
  pb::Layout layout;
  layout.set_part_bytes(uint64_t{1} << 50);
  RangeSummary summary(file, bounds, layout);
  for (const Entry& entry : entries_of(keys)) {
    summary.add(entry);
    file.add(entry);
  }
  pb::SegmentMetadata metadata;
  summary.finish(metadata);
  finish_segment(file, metadata);
}

}  // namespace prefixsort
