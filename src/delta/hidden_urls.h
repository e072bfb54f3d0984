#pragma once

#include <set>

#include "exchange/planning/key_list.h"

// The key of a POST's capture has the request's body sorted into the URL's query, so no prefix names just the
// captures of one URL. These are told by their `url` field, among the lines that start with the URL's *stem*:
// its key up to and with the question mark.
//
//   prefix             entry of the list   stem          hides, if its URL is that one
//   `org,a)/api?id=7 ` `org,a)/api?id=7 `  `org,a)/api?` `org,a)/api?__wb_method=post&id=7&q=x ...`
//   `org,a)/api `      `org,a)/api? `      `org,a)/api?` `org,a)/api?__wb_method=post&q=x ...`
namespace prefixsort {

inline std::string_view stem_of(std::string_view entry) { return entry.substr(0, entry.find('?') + 1); }

// The list for these prefixes of URLs' lines. No entry starts another.
KeyList list_urls(const std::set<std::string>& prefixes);

// The positions of the first entry that may hide a key within these bounds, and after the last.
std::pair<size_t, size_t> urls_within(const KeyList& urls, std::string_view from,
                                      const std::optional<std::string>& to);

// As KeyMatcher, for ascending keys that are not below `from`. The list must outlive it.
class UrlMatcher {
 public:
  UrlMatcher(const KeyList& urls, std::string_view from);

  bool matches(std::string_view key) { return stem_ && *stem_ <= key && has_stem_of(key) && has_url_of(key); }
  std::optional<std::string_view> first_suspect(std::string_view least);

 private:
  void seek(std::string_view key);
  bool has_stem_of(std::string_view key);
  bool has_url_of(std::string_view key) const;

  const KeyList* urls_;
  std::optional<std::string> stem_;  // the first that may yet start a key
};

}  // namespace prefixsort
