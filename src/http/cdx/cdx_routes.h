#pragma once

#include "http/cdx/cdx_query.h"
#include "http/read_response.h"

namespace prefixsort {

// Answers a query to the CDX server. Unless it asks for gzip, each line is written by itself.
void read_captures(const ApiCall& call, const Target& target, const CdxVariant& variant,
                   ReadResponse& response);

// The status for a request to this target, which need not parse. Clients that page take any 400 for the end,
// and any 404 for a page without captures, so their mistakes get others.
unsigned status_of(const std::exception& error, std::string_view target);

}  // namespace prefixsort
