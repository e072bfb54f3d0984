#pragma once

#include "job/job_setting.h"

namespace prefixsort {

// On a *sifted* night, each origin's source has only what differs from the keys that it gave to the base: see
// delta/sieve.h. Such sources serve only updates in place, and ranges that were empty. For anything else, all
// input is sorted after all.

// The number of the table, if the origins should keep the hashes of tonight's keys, or else 0. Those must be
// the version's keys, one for one.
uint64_t keeps_hashes_for(const pb::JobRecord& record);
// The most bytes of the base's keys that tonight's removals may take, if that is known. A merge obeys no
// takedown, so those that the submit before it left out can still cover what it added.
std::optional<uint64_t> most_removed_bytes(const JobSetting& job);
// Notes that for later nights, in the record of a merge that has added so many bytes.
void note_merged_bytes(pb::JobRecord& merge, const pb::JobRecord& base, uint64_t bytes);
// The least that the base's keys add to D, if so many bytes of them go.
uint64_t prefixes_left(const Base& base, uint64_t gone_bytes);
// Whether the hashes that the origins have listed make up the base.
bool can_sift(const JobSetting& job);
// Completes a source set, if any of its sources is sifted. Returns false if it is then of no use, or would
// cost more than sorting.
bool accept_sifted(const JobSetting& job, SourceSet& source_set);
// For the report of a night that has compared keys, with its last source set. Empty if it was sifted.
std::string why_not_sifted(const JobSetting& job, const Ids& sources);

inline bool has_only_changes(const JobSetting& job, const SourceSet& source_set) {
  return job.extends_base() || source_set.is_sifted();
}

}  // namespace prefixsort
