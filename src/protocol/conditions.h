#pragma once

#include <string>

#include "protocol/records.pb.h"

// If-Match and If-None-Match, as in section 13 of RFC 9110. A table that does not exist has the empty tag.
namespace prefixsort {

// It has the job as well as the number, which a table that is removed and made again may use twice.
// `hiding` is a hash of the takedowns that hide keys of the version, or 0.
std::string entity_tag(uint64_t version, uint64_t job, uint64_t hiding);

// These throw kConflict.
void check_match(const pb::Conditions& conditions, const std::string& tag);
void check_conditions(const pb::Conditions& conditions, const std::string& tag);
// For a job that has passed them once. Its output replaces no takedown, so If-Match overlooks later ones.
void recheck_conditions(pb::Conditions conditions, const std::string& tag);

bool fails_none_match(const pb::Conditions& conditions, const std::string& tag);

}  // namespace prefixsort
