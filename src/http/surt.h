#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

// A URL's key in a CDX index, by the Internet Archive's rules, which pywb and OpenWayback share:
// "HTTP://www.Example.org:80/A/../B/?z=1&a=2#top" gives "org,example)/b?a=2&z=1".
// See `normalize_host` for `folds_all`.
std::string to_surt(std::string_view url, bool folds_all = false);
// The key that Java indexers give to "dns:" and this host.
std::string java_dns_key(std::string_view host);

}  // namespace prefixsort
