#pragma once

#include "input/roots.h"
#include "s3/client.h"

namespace prefixsort {

using ObjectVisitor = std::function<void(const S3Object&)>;

// As `for_each_match`, for a pattern that starts with s3://. Slashes in keys count as folders.
// Returns how many looks that took: one for each object or page, and two for a page that kept changing.
uint64_t for_each_object(const std::string& pattern, const Roots& roots, const ObjectVisitor& visit);
// Visits the objects with exactly these URLs, and returns one that is missing, or nothing.
std::string for_each_named_object(const std::vector<std::string>& urls, const Roots& roots,
                                  const ObjectVisitor& visit);

}  // namespace prefixsort
