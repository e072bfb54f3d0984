#pragma once

#include "delta/segment.h"

namespace prefixsort {

// Writes `top` again as one delta that does what so many do in turn, itself included, or all that can be
// merged if those are fewer. It does not read what they rest on. The metadata's `change` stays that of the
// top's job, whose report may yet need it. One that is `for_bundle` keeps a model however small it is.
void merge_deltas(const KeyFile& top, const Segment& parent, size_t deltas, std::unique_ptr<Medium> out,
                  bool for_bundle = false);

// Throws kCorrupt unless `merged` takes its keys from where `top` and the deltas below it do, at a sample of
// its edits. Both holders of a range merge alike and then delete those deltas, so a slip would be a loss.
void check_merged(const KeyFile& merged, const KeyFile& top, const Segment& parent);

}  // namespace prefixsort
