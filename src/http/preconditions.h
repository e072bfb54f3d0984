#pragma once

#include "http/routes.h"

// If-Match and If-None-Match, as in section 13 of RFC 9110. A failed one throws HttpError, with 412.
namespace prefixsort {

// It has the job as well as the number, which a table that is removed and made again may use twice.
std::string entity_tag(const pb::TableSummary& version);

bool is_conditional(const RequestHead& request);

// For a read. Whether to answer 304.
bool is_not_modified(const RequestHead& request, const pb::TableSummary& version);

// For a change of the table that the call names. Returns the version that the leader must still find when
// it makes the change, if the headers or `if_version` ask for one; 0 stands for no table.
std::optional<uint64_t> expected_version(const ApiCall& call);

}  // namespace prefixsort
