#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

// Folds case and normalises. With `folds_all` it does so as RFC 3491 does: "Straße。ORG" gives "strasse.org".
// Otherwise ß, ς and joiners stay, as in browsers. A name that is too long or not UTF-8 is returned as it is.
std::string normalize_host(const std::string& host, bool folds_all);

// One label of such a name as DNS has it: "bücher" gives "xn--bcher-kva" (RFC 3492). A label that is ASCII,
// too long or not UTF-8 is returned as it is.
std::string to_punycode(std::string_view label);

}  // namespace prefixsort
