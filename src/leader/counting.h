#pragma once

#include <functional>
#include <vector>

#include "leader/office.h"

namespace prefixsort {

// Folds one round of the nodes' counts into a report. Counts only ever rise, so a round can be repeated.
// A node that could not answer is credited with what the others received from it.
void merge_counts(pb::Report& report, const std::vector<pb::Counts>& round);

// The same for a committed job, of which only the mirror's bytes may still rise.
void merge_mirror_counts(pb::Report& report, std::vector<pb::Counts> round);

// Asks every node that is up what the job has cost it. `counter` pays for the asking.
void collect_counts(Office& office, const pb::JobRecord& job, Counter counter, bool job_over,
                    std::function<void(const std::vector<pb::Counts>&)> done);

}  // namespace prefixsort
