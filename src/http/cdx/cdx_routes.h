#pragma once

#include "http/read_response.h"

namespace prefixsort {

// Answers a query to the CDX server. Unless it asks for gzip, each line is written by itself.
void read_captures(const ApiCall& call, const Target& target, ReadResponse& response);

}  // namespace prefixsort
