#include "http/cdx_line.h"

#include <fmt/ranges.h>

#include <array>
#include <boost/regex.hpp>

#include "base/error.h"
#include "http/ascii.h"

namespace prefixsort {
namespace {

constexpr size_t kMostMendedBytes = 64 << 10;  // it takes several copies, each up to three times as long
constexpr std::array<std::pair<std::string_view, std::string_view>, 3> kWaybackNames = {
    {{"original", "url"}, {"mimetype", "mime"}, {"statuscode", "status"}}};

using Layout = std::vector<const char*>;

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

// The columns from the status on are counted from the right, since a URL or a type may have spaces.
Json parse_as(const Layout& layout, std::string_view text) {
  Json fields = {{"url", ""}, {"mime", ""}};
  for (size_t at = 2; at < layout.size(); ++at) fields[layout[at]] = "";
  for (size_t at = layout.size() - 1; at >= 2; --at) {
    fields[layout[at]] = text.substr(text.rfind(' ') + 1);
    text = text.substr(0, text.rfind(' '));
  }
  for (const char* name : {"status", "length", "offset"}) {
    const std::string value = fields.value(name, "-");
    if (value != "-" && !is_digits(value)) return {};
  }
  const bool has_spaces = text.find(' ') != text.rfind(' ');
  if (has_spaces && fields.value("status", "").size() != 3) return {};
  const size_t url_bytes = std::min(text.rfind(' ', has_spaces ? text.rfind("; ") : text.npos), text.size());
  fields["url"] = text.substr(0, url_bytes);
  fields["mime"] = text.substr(std::min(url_bytes + 1, text.size()));
  return fields;
}

Json parse_columns(std::string_view text) {
  text = trimmed(text, "\r");
  const size_t columns = static_cast<size_t>(std::ranges::count(text, ' ')) + 1;
  for (const Layout& layout : layouts()) {
    if (Json fields = layout.size() <= columns ? parse_as(layout, text) : Json(); fields.is_object())
      return fields;
  }
  return {};
}

// Python writes a byte that is not UTF-8 as half of a surrogate pair, and other indexers write the byte
// itself.
std::string with_valid_unicode(std::string_view text) {
  static const boost::regex escapes(R"((\\ud[89ab]..\\ud[c-f]..|\\[^u])|\\ud[89a-f]..)", boost::regex::icase);
  const auto mend = [](const boost::smatch& escape) {
    return escape[1].matched ? escape.str() : R"(\ufffd)";
  };
  return boost::regex_replace(Json::parse(to_text(Json(text), -1)).get<std::string>(), escapes, mend);
}

// Lines come from the web, and a tree takes many times the memory of its text.
Json parse_object(std::string_view text) {
  constexpr size_t kMostTokens = 1000;
  struct TooComplex : std::exception {};
  size_t tokens = 0;
  const auto count = [&](int /*depth*/, Json::parse_event_t /*event*/, Json& /*value*/) {
    if (++tokens > kMostTokens) throw TooComplex();
    return true;
  };
  try {
    return Json::parse(text, count, false);
  } catch (const TooComplex&) {
    return {};
  }
}

}  // namespace

CdxLine::CdxLine(std::string_view text)
    : text_(text), urlkey_(take_word(text)), timestamp_(take_word(text)), rest_(text) {}

const Json& CdxLine::fields() const {
  if (!fields_.is_null()) return fields_;
  fields_ = {{"urlkey", urlkey_}, {"timestamp", timestamp_}};
  Json more = is_cdxj() ? parse_object(rest_) : parse_columns(rest_);
  if (more.is_discarded() && rest_.size() <= kMostMendedBytes) more = parse_object(with_valid_unicode(rest_));
  is_understood_ = more.is_object();
  if (!is_understood_) more = rest_.empty() ? Json::object() : Json{{"rest", rest_}};
  for (const auto& [name, value] : more.items()) fields_.emplace(name, std::move(value));
  return fields_;
}

std::optional<std::string> CdxLine::field(std::string_view name) const {
  if (name == "urlkey") return std::string(urlkey_);
  if (name == "timestamp") return std::string(timestamp_);
  auto found = fields().find(std::string(name));
  for (const auto& [waybacks, pywbs] : kWaybackNames) {
    if (found == fields().end() && pywb_name(name) == pywbs)
      found = fields().find(std::string(name == pywbs ? waybacks : pywbs));
  }
  if (found == fields().end()) return std::nullopt;
  return found->is_string() ? found->get<std::string>() : found->dump();
}

bool CdxLine::is_understood() const {
  fields();
  return is_understood_;
}

void CdxLine::check_can_have(std::string_view name) const {
  constexpr size_t kShownBytes = 200;
  if (name == "rest" || field(name)) return;
  if (!is_understood_) {
    fail(Fault::kUsage,
         "the field '{}' cannot be found in this line, which is neither CDX nor simple CDXJ: {}", name,
         text_.substr(0, kShownBytes));
  }
  if (!is_cdxj() && std::ranges::count(layouts().front(), pywb_name(name)) == 0) {
    fail(Fault::kUsage, "CDX lines have no field '{}', but urlkey, timestamp, {}", name,
         fmt::join(layouts().front(), ", "));
  }
}

void CdxLine::set_field(const std::string& name, const std::string& value) {
  fields();
  fields_[name] = value;
}

std::string_view pywb_name(std::string_view name) {
  for (const auto& [waybacks, pywbs] : kWaybackNames) {
    if (name == waybacks) return pywbs;
  }
  return name;
}

}  // namespace prefixsort
