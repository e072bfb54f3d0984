#pragma once

#include <set>
#include <string>
#include <string_view>

namespace prefixsort {

// A URL's key in a CDX index, by the Internet Archive's rules, which pywb and OpenWayback share:
// "HTTP://www.Example.org:80/A/../B/?z=1&a=2#top" gives "org,example)/b?a=2&z=1".
// See `normalize_host` for `folds_all`.
std::string to_surt(std::string_view url, bool folds_all = false);
// As some indexers make it.
std::string to_surt_with_www(std::string_view url);
// What `to_surt` gives the URL that another indexer has given this key, as far as the key tells.
std::string standard_key(std::string_view key);
// A quick test that holds for most keys which that would not change, but for none with a query.
bool is_surely_standard(std::string_view key);
// The start of the keys of all URLs that start with this one.
std::string to_surt_prefix(std::string_view url, bool folds_all = false);
// The starts of the CDX lines of one URL, or of all that "example.org/a/*" or "*.example.org" stands for. A
// whole host includes its other ports, and a folder its own page. Throws kUsage, also if they would
// cover more.
std::set<std::string> prefixes_of_urls(std::string_view pattern);
// The key that Java indexers give to "dns:" and this host.
std::string java_dns_key(std::string_view host);

}  // namespace prefixsort
