#pragma once

#include <vector>

#include "exchange/owner/segment_writer.h"
#include "exchange/owner/slice_channel.h"

namespace prefixsort {

// Merges a range again from its first copy: the stored order, the recovery files, and the runs of the sources
// that no recovery file covers. `recovery_files` are of one attempt, and there is at least one.
void rebuild_range(const std::vector<const KeyFile*>& recovery_files, SliceChannel& channel,
                   SpillBudget& budget, SegmentWriter& out);

}  // namespace prefixsort
