#pragma once

#include <string>
#include <vector>

namespace prefixsort {

// Gives all names of one machine a single spelling, the first, so that it never counts as two failure
// domains. Names are one machine if they differ only in form, or if they resolve to a common address.
// Throws kUsage for what is not a host, and for `a` beside `a.example.org` unless both resolve.
std::vector<std::string> unify_hosts(const std::vector<std::string>& hosts);

}  // namespace prefixsort
