#pragma once

#include <vector>

#include "exchange/segment_writer.h"
#include "exchange/slice_channel.h"

namespace prefixsort {

// Weaves a range again from its first copy: the stored order, the spares, and the runs of the sources that
// no spare covers. `spares` are of one attempt, and there is at least one.
void rebuild_range(const std::vector<const KeyFile*>& spares, SliceChannel& channel, TapeBudget& budget,
                   SegmentWriter& out);

}  // namespace prefixsort
