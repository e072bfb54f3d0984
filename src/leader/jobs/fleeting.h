#pragma once

#include "leader/records.h"

namespace prefixsort {

// A group of posts is a *fleeting* job: its node has the lines until the verdict, and tries again if it
// fails. So the catalogue gets only its first record, which lets its files be cleared away, and its verdict.
// A new leader fails such a job, since it cannot know its plan.
inline bool is_fleeting(const pb::JobRecord& job) {
  return job.is_append() && job.loader_patience().yields();
}

// For what a later leader needs to go on with the job.
inline void store_progress(Records& records, const pb::JobRecord& job, const Records::Change& change,
                           Charge charge) {
  if (is_fleeting(job)) return records.amend(change);
  records.write(change, charge);
}

}  // namespace prefixsort
