#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

// One label of a host name as DNS has it: "Bücher" gives "xn--bcher-kva" (RFC 3492). Letters are put in
// lower case, but not normalised. A label that is ASCII, too long or not UTF-8 is returned as it is.
std::string to_punycode(std::string_view label);

}  // namespace prefixsort
