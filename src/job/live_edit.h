#pragma once

#include "protocol/records.pb.h"

namespace prefixsort {

// A *live edit* is an append, or an urgent merge that removes keys, as /outback's do. Writers wait behind it,
// so it does not wait for a drain.
inline bool is_live_edit(const pb::JobRecord& job) {
  const pb::JobSpec& spec = job.spec();
  return job.is_append() || (spec.merge() && spec.priority() > 0 && !spec.removals_digest().empty());
}

}  // namespace prefixsort
