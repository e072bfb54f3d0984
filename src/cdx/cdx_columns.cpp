#include "cdx/cdx_columns.h"

#include <boost/regex.hpp>
#include <cctype>
#include <optional>
#include <span>

#include "base/ascii.h"
#include "base/error.h"
#include "cdx/surt.h"

namespace prefixsort {
namespace {

using Layout = std::vector<std::string_view>;
using Words = std::span<const std::string_view>;

constexpr size_t kDigest = 3;        // its place, if the head has no spaces
constexpr size_t kUsualColumns = 9;  // 11, with the key and the timestamp
constexpr size_t kMostWords = 48;

// Spaces beyond those lie in the first word, which is part of the URL.
std::vector<std::string_view> last_words(std::string_view text) {
  std::vector<std::string_view> words;
  words.reserve(kMostWords + 1);
  for (size_t space = 0; words.size() < kMostWords && (space = text.rfind(' ')) != std::string_view::npos;) {
    words.push_back(text.substr(space + 1));
    text = text.substr(0, space);
  }
  words.push_back(text);
  std::ranges::reverse(words);
  return words;
}

std::string_view joined(Words words) { return {words.front().begin(), words.back().end()}; }

// For a number that is not known, OutbackCDX writes -1 and others a dash.
bool is_number(std::string_view word) { return word == "-" || word == "-1" || is_digits(word); }

// At least 128 bits in Base32 or hex, perhaps after the name of the algorithm.
bool is_hash(std::string_view word) {
  word.remove_prefix(word.find(':') + 1);
  return word.size() >= 26 &&
         std::ranges::all_of(word, [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '='; });
}

bool names_archive(std::string_view word) {
  static const boost::regex ending(R"(\.(w?arc|wacz|gz|zst)(\.open)?$)", boost::regex::icase);
  return boost::regex_search(word.begin(), word.end(), ending);
}

// Whether each word is what its column holds. Spaces can give a tail the length of a wider one.
bool fits(const Layout& layout, Words tail) {
  const bool has_length = std::ranges::count(layout, "length") > 0;
  return std::ranges::equal(layout, tail, [&](std::string_view name, std::string_view word) {
    if (name.ends_with("length") || name.ends_with("offset")) return is_number(word);
    if (name == "robotflags" || (name == "redirect" && !has_length)) return !is_digits(word);
    if (name != "filename" || name == layout.back()) return true;
    if (is_number(word)) return word == "-" && has_length && tail.front() == "-";
    return names_archive(word) || !names_archive(tail.back());
  });
}

// A table keeps no header line, so a layout is known by its length. These are pywb's, and one of
// OpenWayback's.
const Layout* find_layout(Words tail) {
  static const std::vector<Layout> layouts = {
      {"redirect", "robotflags", "length", "offset", "filename"},
      {"redirect", "robotflags", "offset", "filename"},
      {"redirect", "offset", "filename"},
      {"offset", "filename"},
      {"length"},
      {"redirect", "robotflags", "length", "offset", "filename", "orig.length", "orig.offset",
       "orig.filename"},
      {"redirect", "robotflags", "offset", "filename", "orig.length", "orig.offset", "orig.filename"},
      {"redirect", "offset", "filename", "orig.length", "orig.offset", "orig.filename"}};
  const auto layout = std::ranges::find(layouts, tail.size(), &Layout::size);
  return layout != layouts.end() && fits(*layout, tail) ? &*layout : nullptr;
}

// Where the digest may be: at a hash, or in a line without one, in its usual place or after any number.
std::vector<size_t> places_for_digest(Words words) {
  std::vector<size_t> hashes;
  std::vector<size_t> others;
  for (size_t at = kDigest; at < words.size(); ++at) {
    const bool has_moved = at != kDigest;
    if (has_moved && (!is_number(words[at - 1]) || at + 1 == words.size())) continue;
    if (is_hash(words[at]) && (!has_moved || !is_digits(words[at - 2]))) hashes.push_back(at);
    const bool is_status_or_type = is_digits(words[at]) || words[at].find('/') != std::string_view::npos;
    if (!is_status_or_type || (!has_moved && words.size() == kUsualColumns)) others.push_back(at);
  }
  return hashes.empty() ? others : hashes;
}

// A media type with any parameters. A header that was sent twice gives a list, as in `text/html, text/html`.
bool may_be_type(std::string_view text) {
  static const boost::regex start(
      R"((-|unk)\z|[\w.+*-]+/[\w.+*-]+(,?\z| ?;|,? [\w-]+=)|)"
      R"((application|audio|binary|font|image|message|model|multipart|text|video)/[\w.+*-]+,)",
      boost::regex::icase);
  return boost::regex_search(text.begin(), text.end(), start, boost::match_continuous);
}

bool has_key(std::string_view url, std::string_view urlkey) {
  constexpr size_t kMostBytes = 16 << 10;
  try {
    return url.size() <= kMostBytes && (to_surt(url) == urlkey || to_surt_with_www(url) == urlkey);
  } catch (const Error&) {
    return false;  // it can be given none
  }
}

// The usual place, if what follows bears it out, or the key shows that no space has moved it. Otherwise the
// only hash, or else the only place with a sound tail, if none comes before it.
std::optional<size_t> find_digest(std::string_view urlkey, Words words) {
  const std::vector<size_t> places = places_for_digest(words);
  const auto has_tail = [&](size_t at) { return find_layout(words.subspan(at + 1)) != nullptr; };
  const bool is_only_hash = places.size() == 1 && is_hash(words[places[0]]);
  const size_t first = places.empty() ? 0 : places[0];
  if (first == kDigest && (is_only_hash || has_tail(first))) return first;
  if (words.size() > kDigest && is_number(words[2]) && may_be_type(words[1]) && has_key(words[0], urlkey))
    return kDigest;
  if (is_only_hash || (first > 0 && has_tail(first) && std::ranges::count_if(places, has_tail) == 1))
    return first;
  return std::nullopt;
}

// How many of the head's words are the URL. The key was made from it, and so can prove where it ends.
std::optional<size_t> find_url_end(std::string_view urlkey, Words head) {
  if (head.size() == 2) return 1;
  std::vector<size_t> by_key;
  std::vector<size_t> by_type;
  for (size_t end = 1; end < head.size(); ++end) {
    if (has_key(joined(head.first(end)), urlkey)) by_key.push_back(end);
    if (may_be_type(joined(head.subspan(end)))) by_type.push_back(end);
  }
  if (by_key.size() == 1) return by_key[0];
  return by_type.size() == 1 ? std::optional(by_type[0]) : std::nullopt;
}

}  // namespace

const std::vector<std::string_view>& cdx_column_names() {
  static const Layout names = split(
      "url mime status digest redirect robotflags length offset filename orig.length orig.offset "
      "orig.filename",
      ' ');
  return names;
}

CdxColumns parse_cdx_columns(std::string_view urlkey, std::string_view text) {
  const std::vector<std::string_view> words = last_words(text.substr(0, text.find_last_not_of(" \r") + 1));
  const std::optional<size_t> digest = find_digest(urlkey, words);
  if (!digest) return {};
  const Words head = Words(words).first(*digest - 1);
  const Words tail = Words(words).subspan(*digest + 1);
  const std::optional<size_t> url_end = find_url_end(urlkey, head);
  const Layout* layout = find_layout(tail);

  CdxColumns columns{.is_whole = url_end && layout != nullptr};
  columns.fields.reserve(cdx_column_names().size() + 2);  // a line adds its key and timestamp
  if (url_end) {
    columns.fields.push_back({"url", joined(head.first(*url_end))});
    columns.fields.push_back({"mime", joined(head.subspan(*url_end))});
  }
  columns.fields.push_back({"status", words[*digest - 1]});
  columns.fields.push_back({"digest", words[*digest]});
  for (size_t at = 0; layout != nullptr && at < tail.size(); ++at)
    columns.fields.push_back({(*layout)[at], tail[at]});
  return columns;
}

}  // namespace prefixsort
