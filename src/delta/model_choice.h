#pragma once

#include "delta/segment.h"

namespace prefixsort {

// Adds about so many bytes of the segment's keys, from evenly spaced places.
void sample_segment(const Segment& segment, uint64_t bytes, KeySample& sample);

// The model with which the segment would be smallest as a whole file, by a trial: the one that it has, the
// rival or none. A change must save a sixteenth, since each further model costs readers time and memory.
// A rival that is preferred may take an eighth more.
std::shared_ptr<const KeyModel> better_model(const Segment& segment,
                                             const std::shared_ptr<const KeyModel>& rival,
                                             bool prefers_rival = false);

}  // namespace prefixsort
