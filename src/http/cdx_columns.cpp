#include "http/cdx_columns.h"

#include <array>
#include <cctype>
#include <optional>
#include <span>

#include "http/ascii.h"

namespace prefixsort {
namespace {

using Layout = std::vector<std::string_view>;

// A table keeps no header line, so a layout is known by its number of columns after the timestamp. These are
// pywb's, with the widest first, and one of OpenWayback's.
const std::vector<Layout>& layouts() {
  static const std::vector<Layout> all = {
      {"url", "mime", "status", "digest", "redirect", "robotflags", "length", "offset", "filename",
       "orig.length", "orig.offset", "orig.filename"},
      {"url", "mime", "status", "digest", "redirect", "robotflags", "offset", "filename", "orig.length",
       "orig.offset", "orig.filename"},
      {"url", "mime", "status", "digest", "redirect", "offset", "filename", "orig.length", "orig.offset",
       "orig.filename"},
      {"url", "mime", "status", "digest", "redirect", "robotflags", "length", "offset", "filename"},
      {"url", "mime", "status", "digest", "redirect", "robotflags", "offset", "filename"},
      {"url", "mime", "status", "digest", "redirect", "offset", "filename"},
      {"url", "mime", "status", "digest", "offset", "filename"},
      {"url", "mime", "status", "digest", "length"}};
  return all;
}

constexpr size_t kStatus = 2;  // its place in every layout
constexpr size_t kMostColumns = 12;
constexpr size_t kMostWords = 48;
// More than all spaces can add: if a line has a hash, that is its digest.
constexpr size_t kDoubtWithoutHash = 2 * kMostWords;

// Spaces beyond those lie in the first word, which is part of the URL.
std::vector<std::string_view> last_words(std::string_view text) {
  std::vector<std::string_view> words;
  for (size_t space = 0; words.size() < kMostWords && (space = text.rfind(' ')) != std::string_view::npos;) {
    words.push_back(text.substr(space + 1));
    text = text.substr(0, space);
  }
  words.push_back(text);
  std::ranges::reverse(words);
  return words;
}

// As `text/html`, `text/html,` or `text/html;charset=utf-8`.
bool starts_with_type(std::string_view word) {
  if (word.ends_with(',')) word.remove_suffix(1);
  const std::string_view type = word.substr(0, word.find(';'));
  return std::ranges::count(type, '/') == 1 && !type.starts_with('/') && !type.ends_with('/') &&
         type.find_first_of(R"(()<>@,:\"[]?=)") == std::string_view::npos;
}

// Of the words of a URL and types, the last type's first. A type has spaces only in or before its parameters.
size_t find_last_type(std::span<const std::string_view> words) {
  size_t last = words.size() - 1;
  for (size_t at = last; at > 0; --at) {
    if (!starts_with_type(words[at])) continue;
    if (at == last) return at;
    const std::string_view next = words[at + 1];
    const bool has_parameters = words[at].find(';') != std::string_view::npos || next.starts_with(';') ||
                                next.starts_with("charset=");
    if (has_parameters && words[last] != "-" && words[last] != "unk") return at;
    break;
  }
  while (last > 1 && words[last - 1].ends_with(';') && words[last].find('=') != std::string_view::npos)
    --last;
  return last;
}

// Whether a word begins with one of IANA's top-level types, one that servers send, or that of `other`.
bool has_known_top_level(std::string_view word, std::string_view other) {
  constexpr std::array<std::string_view, 10> kRegistered = {
      "application", "audio", "font", "haptics", "image", "message", "model", "multipart", "text", "video"};
  constexpr std::array<std::string_view, 4> kCustomary = {"binary", "chemical", "httpd", "unknown"};
  const std::string top = lower_case(word.substr(0, word.find('/')));
  return std::ranges::count(kRegistered, top) > 0 || std::ranges::count(kCustomary, top) > 0 ||
         top.starts_with("x-") || lower_case(other).starts_with(top + '/');
}

// A header that was sent twice gives a list, as `text/html; charset=utf-8, text/html`. A URL may end in
// `1/2,` too, so the form alone is not enough.
size_t find_type(std::span<const std::string_view> words) {
  const size_t last = find_last_type(words);
  if (words.back() == "-" || words.back() == "unk" || words.back() == "warc/revisit") return last;
  const auto is_continued = [&](size_t at) {
    return words[at].ends_with(',') || words[at].ends_with(';') || words[at + 1].starts_with(';');
  };
  size_t first = last;
  for (size_t at = last - 1; at > 0 && is_continued(at); --at) {
    if (starts_with_type(words[at]) && has_known_top_level(words[at], words[last])) first = at;
  }
  return first;
}

// A hash in Base32 or hex, perhaps after the name of its algorithm.
bool is_hash(std::string_view text) {
  text.remove_prefix(text.find(':') + 1);
  return text.size() >= 16 &&
         std::ranges::all_of(text, [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '='; });
}

// How many spaces each column that may have some is taken to have. The last file name has the rest.
struct Spaces {
  size_t in_url_and_mime = 0;
  size_t in_filename = 0;
};

// One way to give a line's words to the columns of a layout.
class Reading {
 public:
  Reading(const Layout& layout, const std::vector<std::string_view>& words, Spaces spaces)
      : layout_(&layout), spaces_(spaces), all_spaces_(words.size() - layout.size()) {
    size_t next = 0;
    const auto take = [&](size_t count) {
      const std::string_view::const_iterator begin = words[next].begin();
      next += count;
      return std::string_view(begin, words[next - 1].end());
    };
    const size_t head_words = kStatus + spaces.in_url_and_mime;
    values_[0] = take(find_type({words.data(), head_words}));
    values_[1] = take(head_words - next);
    for (size_t at = kStatus; at + 1 < layout.size(); ++at)
      values_[at] = take(1 + (layout[at] == "filename" ? spaces.in_filename : 0));
    values_[layout.size() - 1] = take(words.size() - next);
  }

  // How much of it is unusual, or nothing if it cannot be right. A well-formed line is never read otherwise,
  // even if its type is odd.
  std::optional<size_t> doubt() const {
    for (const std::string_view name : {"status", "length", "offset", "orig.length", "orig.offset"}) {
      const std::string_view value = column(name).value_or("-");
      if (value != "-" && !is_digits(value)) return std::nullopt;
    }
    const std::string_view mime = values_[1];
    const std::string_view status = values_[kStatus];
    const std::string_view digest = column("digest").value_or("");
    const bool has_odd_mime = mime != "-" && mime != "unk" && mime.find('/') == std::string_view::npos;
    const bool has_odd_digest = is_digits(digest) && digest.size() < 16;
    const bool has_odd_filename =
        column("filename").value_or("none").find_first_not_of("0123456789- ") == std::string_view::npos;
    // Where columns have moved, those around them must bear it out.
    if (all_spaces_ > 0 && has_odd_digest) return std::nullopt;
    if (spaces_.in_url_and_mime > 0 && (status == "-" ? has_odd_mime : status.size() != 3))
      return std::nullopt;
    const bool may_be_in_redirect = column("length") == "-" && column("redirect") != "-";
    if (all_spaces_ > spaces_.in_url_and_mime && (may_be_in_redirect || column("offset") == "-"))
      return std::nullopt;
    const bool has_late_digest =
        digest == "-" && column("redirect").value_or("-").find_first_of("-./") == std::string_view::npos;
    return (is_hash(digest) ? 0 : kDoubtWithoutHash) + all_spaces_ + spaces_.in_url_and_mime +
           (has_odd_mime ? 2 : 0) + (has_odd_digest || has_late_digest ? 3 : 0) + (has_odd_filename ? 3 : 0);
  }

  Json fields() const {
    Json fields;
    for (size_t at = 0; at < layout_->size(); ++at) fields[std::string((*layout_)[at])] = values_[at];
    return fields;
  }

 private:
  std::optional<std::string_view> column(std::string_view name) const {
    const auto found = std::ranges::find(*layout_, name);
    if (found == layout_->end()) return std::nullopt;
    return values_[static_cast<size_t>(found - layout_->begin())];
  }

  const Layout* layout_;
  Spaces spaces_;
  size_t all_spaces_;
  std::array<std::string_view, kMostColumns> values_;
};

}  // namespace

const std::vector<std::string_view>& cdx_column_names() { return layouts().front(); }

// Indexers leave spaces in URLs, types and file names, so the reading that is least in doubt is taken.
Json parse_cdx_columns(std::string_view text) {
  const std::vector<std::string_view> words = last_words(text.substr(0, text.find_last_not_of(" \r") + 1));
  std::optional<Reading> best;
  size_t least_doubt = SIZE_MAX;
  for (const Layout& layout : layouts()) {
    if (layout.size() > words.size()) continue;
    const size_t spare = words.size() - layout.size();
    for (size_t early = 0; early <= spare && spare + early < least_doubt; ++early) {
      if (const std::string_view status = words[kStatus + early]; status != "-" && !is_digits(status))
        continue;
      const size_t most_late = layout.back() == "orig.filename" ? spare - early : 0;
      for (size_t late = 0; late <= most_late; ++late) {
        const Reading reading(layout, words, {early, late});
        const size_t doubt = reading.doubt().value_or(SIZE_MAX);
        if (doubt >= least_doubt) continue;
        least_doubt = doubt;
        best = reading;
      }
    }
  }
  return best ? best->fields() : Json();
}

}  // namespace prefixsort
