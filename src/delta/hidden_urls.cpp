#include "delta/hidden_urls.h"

#include "base/error.h"
#include "cdx/cdx_line.h"
#include "cdx/surt.h"

namespace prefixsort {
namespace {

std::string to_entry(std::string prefix) {
  if (stem_of(prefix).empty() && prefix.ends_with(' ')) prefix.insert(prefix.size() - 1, "?");
  return prefix;
}

}  // namespace

KeyList list_urls(const std::set<std::string>& prefixes) {
  std::set<std::string> entries;
  for (const std::string& prefix : prefixes) entries.insert(to_entry(prefix));
  KeyList list;
  for (const std::string* last = nullptr; const std::string& entry : entries) {
    // A prefix that ends within the path covers every query by itself.
    if (stem_of(entry).empty() || (last != nullptr && entry.starts_with(*last))) continue;
    list.add(entry, 1);
    last = &entry;
  }
  return list;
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

bool UrlMatcher::has_url_of(std::string_view key) const try {
  const CdxLine line(key);
  const std::optional<std::string_view> url = line.field("url");
  if (!url) return false;
  for (const bool folds_all : {false, true}) {
    const std::string own = to_entry(to_surt(*url, folds_all) + ' ');
    // A reader has only the entries whose stems lie within its bounds, and all readers must agree.
    if (stem_of(own) != stem_) continue;
    const size_t before = urls_->count_while([&](std::string_view entry) { return entry <= own; });
    return before > 0 && own.starts_with(urls_->key(before - 1));
  }
  return false;
} catch (const Error&) {
  return false;  // its URL can be given no key, so no takedown has named it
}

}  // namespace prefixsort
