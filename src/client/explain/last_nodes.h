#pragma once

#include "client/explain/phases.h"
#include "client/json.h"

namespace prefixsort {

// The few nodes that ended a phase last, if well after the median one, and what sets each apart from that.
// `link_bytes_per_s` is 0 if it is not known.
Json last_nodes_json(const MeasuredJob& job, const PhaseTimes& phase, double link_bytes_per_s);

}  // namespace prefixsort
