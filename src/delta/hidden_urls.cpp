#include "delta/hidden_urls.h"

#include "base/ascii.h"
#include "base/error.h"
#include "cdx/cdx_line.h"
#include "cdx/surt.h"

namespace prefixsort {
namespace {

constexpr std::string_view kUrn = "urn:";
// Browsertrix stores a page's text and screenshots under keys such as `urn:text:https://a.org/b`. Each prefix
// of hosts' keys has a second entry for those, which is this and the prefix. No key starts so.
constexpr std::string_view kOfPage = "urn:\n";

// The URL in such a key, or nothing.
std::string_view page_in(std::string_view key) {
  if (!take_prefix(key, kUrn)) return {};
  key.remove_prefix(key.find(':') + 1);
  return key.starts_with("http:") || key.starts_with("https:") ? key : std::string_view();
}

}  // namespace

std::string_view stem_of(std::string_view entry) {
  if (entry.starts_with(kUrn)) return kUrn;
  const size_t end = entry.find(")/");
  return entry.substr(0, end == std::string_view::npos ? 0 : end + 2);
}

KeyList list_urls(const std::set<std::string>& prefixes) {
  std::set<std::string> entries = prefixes;
  for (const std::string& prefix : prefixes) {
    if (!prefix.starts_with(kUrn) && prefix.find_first_of(",)") != std::string::npos)
      entries.insert(std::string(kOfPage) + prefix);
  }
  KeyList list;
  for (const std::string* last = nullptr; const std::string& entry : entries) {
    // A prefix that ends with its host, or within it, covers every form by itself.
    const std::string_view stem = stem_of(entry);
    if (stem.empty() || stem == entry || (last != nullptr && entry.starts_with(*last))) continue;
    list.add(entry, 1);
    last = &entry;
  }
  return list;
}

void complete_urls(pb::Takedown& takedown, pb::HiddenKeys& hidden) {
  if (takedown.lists_all_urls()) return;
  takedown.set_lists_all_urls(true);
  std::set<std::string> prefixes;
  const KeyList stored(hidden.prefixes());
  for (KeyList::Cursor prefix(stored); prefix.next();) prefixes.emplace(prefix.entry().key);
  const KeyList urls = list_urls(prefixes);
  hidden.set_urls(urls.size() > 0 ? urls.stored() : "");
}

std::vector<std::string> likely_starts(std::string_view entry) {
  if (entry.starts_with(kOfPage)) return {};
  const size_t end =
      entry.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789/._-", stem_of(entry).size());
  if (end == std::string_view::npos) return {};
  const std::string plain(entry.substr(0, end));
  if (entry[end] == ' ' || entry[end] == '?') return {plain + "/ ", plain + "/?", plain + '?'};
  return entry[end] == '%' ? std::vector{plain + '%'} : std::vector{plain + '%', plain + entry[end]};
}

std::pair<size_t, size_t> urls_within(const KeyList& urls, std::string_view from,
                                      const std::optional<std::string>& to) {
  const size_t begin = urls.count_while(
      [&](std::string_view entry) { return stem_of(entry) < from && !from.starts_with(stem_of(entry)); });
  const size_t end = urls.count_while([&](std::string_view entry) { return !to || stem_of(entry) < *to; });
  return {begin, std::max(begin, end)};
}

UrlMatcher::UrlMatcher(const KeyList& urls, std::string_view from) : urls_(&urls) {
  if (urls.size() > 0) seek(from);
}

void UrlMatcher::seek(std::string_view key) {
  const size_t at = urls_within(*urls_, key, std::nullopt).first;
  stem_.reset();
  if (at < urls_->size()) stem_ = stem_of(urls_->key(at));
}

bool UrlMatcher::has_stem_of(std::string_view key) {
  if (stem_ && *stem_ < key && !key.starts_with(*stem_)) seek(key);
  return stem_ && key.starts_with(*stem_);
}

std::optional<std::string_view> UrlMatcher::first_suspect(std::string_view least) {
  if (has_stem_of(least)) return least;
  return stem_;
}

// A reader has only the entries whose stems lie within its bounds, and all readers must agree.
bool UrlMatcher::covers(const std::string& standard_key) const {
  const std::string start = standard_key + ' ';
  const size_t before = urls_->count_while([&](std::string_view entry) { return entry <= start; });
  return stem_of(start) == stem_ && before > 0 && start.starts_with(urls_->key(before - 1));
}

bool UrlMatcher::may_cover_query_of(const std::string& page) const {
  const std::string start = page + '?';
  const size_t at = urls_->count_while([&](std::string_view entry) { return entry < start; });
  return (at < urls_->size() && urls_->key(at).starts_with(start)) || covers(page);
}

bool UrlMatcher::has_url_of(std::string_view line) const try {
  std::string_view rest = line;
  const std::string_view key = take_word(rest);
  if (is_surely_standard(key) || !is_digits(take_word(rest))) return false;
  if (const std::string_view url = page_in(key); !url.empty() && covers(std::string(kOfPage) + to_surt(url)))
    return true;
  const std::string_view page = key.substr(0, key.find('?'));
  if (page == key) return covers(standard_key(key));
  if (!may_cover_query_of(is_surely_standard(page) ? std::string(page) : standard_key(page))) return false;
  if (covers(standard_key(key))) return true;
  const CdxLine capture(line);
  const std::optional<std::string_view> url = capture.field("url");
  return url && (covers(to_surt(*url)) || covers(to_surt(*url, true)));
} catch (const Error&) {
  return false;  // its URL can be given no key, so no takedown has named it
}

}  // namespace prefixsort
