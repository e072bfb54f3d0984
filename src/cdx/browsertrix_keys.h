#pragma once

#include <set>
#include <string>
#include <string_view>

namespace prefixsort {

// The keys that warcio.js, and so Browsertrix, may have given a URL. It parses the URL as a browser does, in
// lower case, so its keys keep a last slash and escapes:
//
//   https://example.org/Doe%27s/?q=a/b      to_surt   org,example)/doe's?q=a/b
//                                           2.4.12    org,example)/doe%27s/?q=a/b
//                                           2.2.1     org,example)/doe%27s/?q=a%2Fb
//
// Up to 2.2.1 at least, it wrote a query anew, as a form. A URL of another scheme, such as urn:, is its own
// key.
std::set<std::string> browsertrix_keys(std::string_view url);

}  // namespace prefixsort
