#pragma once

#include "leader/records.h"

// Whether a job may take a version's keys for those of the files that it was made from.
namespace prefixsort {

// The files of that job's version, if a job with this spec drops the same headers and listed keys.
std::optional<pb::InputFiles> files_read_alike(const Records& records, uint64_t job, const pb::JobSpec& spec);
// The same, if a job that begins now need not read them again.
std::optional<pb::InputFiles> reusable_files(const Records& records, uint64_t job, const pb::JobSpec& spec);

// Whether their version lacks keys that later ones must have.
bool has_lifted_takedown(const Records& records, const std::string& table, const pb::InputFiles& files);
// Whether --keep-removed left keys out of their version, and this job might not.
bool lacks_marked_keys(const Records& records, const pb::InputFiles& files, const pb::JobSpec& spec);
// The takedowns whose keys a job leaves out. A merge has none, since no input could bring the keys back.
// A submit has those in force, and those that the version whose files its client has reused was made with:
// one that was lifted during the upload must apply to the new files too, as if it had been lifted just after.
Ids takedowns_to_apply(const Records& records, const pb::JobSpec& spec, uint64_t reused_job);
// Whether a version lacks keys that the job's removals might have matched.
bool hides_matches(const pb::InputFiles& files, const pb::JobSpec& spec);

}  // namespace prefixsort
