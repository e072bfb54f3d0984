#pragma once

#include <set>

#include "exchange/planning/key_list.h"
#include "protocol/records.pb.h"

// No prefix names all the captures of a URL. Some indexers keep a last slash or escapes in a key, and the key
// of a POST's capture has the request's body sorted into the URL's query. So a takedown by URL also has a
// list of *entries*, which are its prefixes again. An entry hides a capture if it starts the standard form of
// that one's key, or of its `url` field. Only the lines of the same host, the entry's *stem*, are looked at.
//
//   entry               stem        hides
//   `org,a)/doe's `     `org,a)/`   `org,a)/doe%27s/ 2026 ...`
//   `org,a)/api?id=7 `  `org,a)/`   `org,a)/api?__wb_method=post&id=7&q=x 2026 ...`, if its URL is that one
namespace prefixsort {

// Empty if it is neither of a host nor a urn:.
std::string_view stem_of(std::string_view entry);

// The list for these prefixes of URLs' lines. No entry starts another.
KeyList list_urls(const std::set<std::string>& prefixes);
// Releases up to 0.9.0 listed few entries or none, and did not say which prefixes came from URLs. So any may.
void complete_urls(pb::Takedown& takedown, pb::HiddenKeys& hidden);
// The starts of nearly all keys that the entry hides and does not start. None starts another.
std::vector<std::string> likely_starts(std::string_view entry);

// The positions of the first entry that may hide a key within these bounds, and after the last.
std::pair<size_t, size_t> urls_within(const KeyList& urls, std::string_view from,
                                      const std::optional<std::string>& to);

// As KeyMatcher, for ascending keys that are not below `from`. It may pass over a key that an entry starts,
// since that entry is a prefix too. The list must outlive it.
class UrlMatcher {
 public:
  UrlMatcher(const KeyList& urls, std::string_view from);

  bool matches(std::string_view key) { return stem_ && *stem_ <= key && has_stem_of(key) && has_url_of(key); }
  std::optional<std::string_view> first_suspect(std::string_view least);

 private:
  void seek(std::string_view key);
  bool has_stem_of(std::string_view key);
  bool has_url_of(std::string_view line) const;
  bool covers(const std::string& standard_key) const;
  bool may_cover_query_of(const std::string& page) const;

  const KeyList* urls_;
  std::optional<std::string> stem_;  // the first that may yet start a key
};

}  // namespace prefixsort
