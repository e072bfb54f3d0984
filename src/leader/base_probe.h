#pragma once

#include "job/base.h"
#include "job/sourcing.h"
#include "leader/context.h"

namespace prefixsort {

// Draws keys from tonight's sources, looks each up in the base, and gives `done` the share that it has, and
// what that cost: at most `most_bytes`, which is kProbeBytes or more. Keys that are too long for that are
// known by their starts. Calls that fail are left out of the share.
constexpr uint64_t kProbeBytes = 96 << 10;
using Probed = std::function<void(double share, uint64_t cost_bytes)>;
void probe_base(LeaderContext& context, uint64_t job, const Base& base, const SourceSet& source_set,
                const KeyList& sample, uint64_t most_bytes, const Probed& done);

}  // namespace prefixsort
