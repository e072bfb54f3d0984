#pragma once

#include "http/routes.h"

// A request's If-Match and If-None-Match: see protocol/conditions.h. A failed one throws kConflict.
namespace prefixsort {

std::string entity_tag(const pb::TableSummary& version);

bool is_conditional(const RequestHead& request);

// For a read. Whether to answer 304.
bool is_not_modified(const RequestHead& request, const pb::TableSummary& version);

// For a change of the table that the call names. The leader judges them when it makes the change.
pb::Conditions conditions_of_change(const ApiCall& call);
// Judges them at once, which spares the client an upload.
void check_in_advance(const ApiCall& call, const pb::Conditions& conditions);

}  // namespace prefixsort
