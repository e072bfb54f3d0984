#include "http/cdx_line.h"

#include <fmt/ranges.h>

#include <array>
#include <boost/regex.hpp>

#include "base/error.h"
#include "http/ascii.h"
#include "http/cdx_columns.h"

namespace prefixsort {
namespace {

constexpr size_t kMostMendedBytes = 64 << 10;  // it takes several copies, each up to three times as long
constexpr std::array<std::pair<std::string_view, std::string_view>, 3> kWaybackNames = {
    {{"original", "url"}, {"mimetype", "mime"}, {"statuscode", "status"}}};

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
  Json more;
  if (is_cdxj()) {
    more = parse_object(rest_);
    if (more.is_discarded() && rest_.size() <= kMostMendedBytes)
      more = parse_object(with_valid_unicode(rest_));
    is_understood_ = more.is_object();
    if (!is_understood_) more = Json::object();
  } else {
    CdxColumns columns = parse_cdx_columns(urlkey_, rest_);
    more = std::move(columns.fields);
    is_understood_ = columns.is_whole;
  }
  if (!is_understood_ && !rest_.empty()) more["rest"] = rest_;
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

std::optional<std::string> CdxLine::certain_field(std::string_view name) const {
  constexpr size_t kShownBytes = 200;
  std::optional<std::string> value = field(name);
  if (!value && !is_understood() && !rest_.empty()) {
    fail(Fault::kUsage,
         "the field '{}' cannot be told in a line that is neither simple CDXJ nor CDX with clear columns. "
         "Ask for "
         "it as stored, or index it again without spaces in its values: {}",
         name, text_.substr(0, kShownBytes));
  }
  return value;
}

void CdxLine::check_can_have(std::string_view name) const {
  if (name == "rest" || field(name)) return;
  if (!is_cdxj() && std::ranges::count(cdx_column_names(), pywb_name(name)) == 0) {
    fail(Fault::kUsage, "CDX lines have no field '{}', but urlkey, timestamp, {}", name,
         fmt::join(cdx_column_names(), ", "));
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
