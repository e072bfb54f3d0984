#include "cdx/cdx_line.h"

#include <fmt/ranges.h>

#include <array>
#include <boost/regex.hpp>
#include <nlohmann/json.hpp>

#include "base/ascii.h"
#include "base/error.h"

namespace prefixsort {
namespace {

using Json = nlohmann::ordered_json;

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
  std::string quoted;
  add_json(quoted, text);
  return boost::regex_replace(Json::parse(quoted).get<std::string>(), escapes, mend);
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

// Whether JSON in ASCII has it as it is. With no early exit, the loop runs on vectors.
bool needs_no_escape(std::string_view text) {
  uint8_t found = 0;
  for (const char byte : text) {
    found |= static_cast<uint8_t>(static_cast<uint8_t>(byte - ' ') > '~' - ' ') |
             static_cast<uint8_t>(byte == '"') | static_cast<uint8_t>(byte == '\\');
  }
  return found == 0;
}

// Both skip spaces first.
bool take_sign(std::string_view& text, char sign) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  return take_prefix(text, {&sign, 1});
}

bool take_plain_string(std::string_view& text, std::string_view& value) {
  if (!take_sign(text, '"')) return false;
  value = text.substr(0, text.find('"'));
  text.remove_prefix(value.size());
  return take_sign(text, '"') && needs_no_escape(value);
}

// Nearly every line has only a few strings without escapes, and a tree of those would take most of a scan's
// time.
bool read_plain_object(std::string_view text, std::vector<CdxField>& fields) {
  constexpr size_t kMostFields = 20;
  fields.reserve(kMostFields);
  if (!take_sign(text, '{')) return false;
  do {
    CdxField field;
    if (!take_plain_string(text, field.name) || !take_sign(text, ':') ||
        !take_plain_string(text, field.value) || fields.size() == kMostFields ||
        std::ranges::count(fields, field.name, &CdxField::name) > 0)
      return false;
    fields.push_back(field);
  } while (take_sign(text, ','));
  return take_sign(text, '}') && trimmed(text, " \r").empty();
}

// Whether it differs from a column's name only in case, and in at most two letters side by side.
bool resembles_column(std::string_view name) {
  const auto resembles = [text = lower_case(name)](std::string_view column) {
    const auto front = std::ranges::mismatch(text, column).in1 - text.begin();
    const auto back =
        std::mismatch(text.rbegin(), text.rend(), column.rbegin(), column.rend()).first - text.rbegin();
    return std::cmp_greater_equal(front + back + (column.size() > 4 ? 2 : 1),
                                  std::max(text.size(), column.size()));
  };
  return std::ranges::any_of(cdx_column_names(), resembles) || resembles("urlkey") ||
         resembles("timestamp") ||
         std::ranges::any_of(kWaybackNames, [&](const auto& names) { return resembles(names.first); });
}

// Stricter, since CDXJ may have any field, such as `time` or `status2`: only case, the order of letters, or
// one that is left out or doubled.
bool is_slip_for(std::string_view name, std::string_view usual) {
  const std::string text = lower_case(name);
  if (text.size() == usual.size()) return text[0] == usual[0] && std::ranges::is_permutation(text, usual);
  const auto at = static_cast<size_t>(std::ranges::mismatch(text, usual).in1 - text.begin());
  if (text.size() + 1 == usual.size()) return text.substr(at) == usual.substr(at + 1);
  return at > 0 && text.substr(at) == usual.substr(at - 1);
}

}  // namespace

CdxLine::CdxLine(std::string_view text)
    : text_(text), urlkey_(take_word(text)), timestamp_(take_word(text)), rest_(text) {}

std::span<const CdxField> CdxLine::fields() const {
  if (!fields_.empty()) return fields_;
  const std::initializer_list<CdxField> first = {{"urlkey", urlkey_}, {"timestamp", timestamp_}};
  if (is_cdxj()) {
    fields_ = first;
    is_understood_ = read_plain_object(rest_, fields_);
    if (!is_understood_) {
      fields_ = first;
      is_understood_ = read_any_object();
    }
  } else {
    CdxColumns columns = parse_cdx_columns(urlkey_, rest_);
    fields_ = std::move(columns.fields);
    fields_.insert(fields_.begin(), first);
    is_understood_ = columns.is_whole;
  }
  if (!is_understood_ && !rest_.empty()) fields_.push_back({"rest", rest_});
  return fields_;
}

bool CdxLine::read_any_object() const {
  Json object = parse_object(rest_);
  if (object.is_discarded() && rest_.size() <= kMostMendedBytes)
    object = parse_object(with_valid_unicode(rest_));
  if (!object.is_object()) return false;
  for (const auto& [name, value] : object.items()) {
    if (name == "urlkey" || name == "timestamp") continue;
    fields_.push_back({keep(name),
                       keep(value.is_string() ? std::move(value.get_ref<std::string&>()) : value.dump()),
                       value.is_string()});
  }
  return true;
}

std::optional<std::string_view> CdxLine::field(std::string_view name) const {
  if (name == "urlkey") return urlkey_;
  if (name == "timestamp") return timestamp_;
  const std::span<const CdxField> all = fields();
  auto found = std::ranges::find(all, name, &CdxField::name);
  for (const auto& [waybacks, pywbs] : kWaybackNames) {
    if (found == all.end() && pywb_name(name) == pywbs)
      found = std::ranges::find(all, name == pywbs ? waybacks : pywbs, &CdxField::name);
  }
  if (found == all.end() || (!found->is_string && found->value == "null")) return std::nullopt;
  return found->value;
}

bool CdxLine::is_understood() const {
  fields();
  return is_understood_;
}

std::optional<std::string_view> CdxLine::certain_field(std::string_view name) const {
  constexpr size_t kShownBytes = 200;
  const std::optional<std::string_view> value = field(name);
  if (!value && !is_understood() && !rest_.empty()) {
    fail(Fault::kUsage,
         "the field '{}' cannot be told in a line that is neither simple CDXJ nor CDX with clear columns. "
         "Ask for "
         "it as stored, or index it again without spaces in its values: {}",
         name, text_.substr(0, kShownBytes));
  }
  // Beside CDXJ lines, a CDX line may rightly lack any field, so only a likely slip is refused.
  if (!value && !is_cdxj() && resembles_column(name)) check_can_have(name);
  return value;
}

void CdxLine::check_can_have(std::string_view name) const {
  if (name == "rest" || field(name)) return;
  if (!is_cdxj() && std::ranges::count(cdx_column_names(), pywb_name(name)) == 0) {
    fail(Fault::kUsage, "CDX lines have no field '{}', but urlkey, timestamp, {}", name,
         fmt::join(cdx_column_names(), ", "));
  }
}

void CdxLine::check_spelling(std::string_view name) const {
  if (!is_cdxj() || field(name)) return;
  const auto check = [&](std::string_view usual) {
    if (is_slip_for(name, usual) && field(usual))
      fail(Fault::kUsage, "the lines have no field '{}', but '{}'", name, usual);
  };
  for (const std::string_view usual : cdx_column_names()) check(usual);
  for (const auto& names : kWaybackNames) check(names.first);
  for (const std::string_view usual : {"urlkey", "timestamp"}) check(usual);
}

void CdxLine::set_field(std::string_view name, std::string_view value) {
  fields();
  const auto is_named = [&](const CdxField& field) { return pywb_name(field.name) == pywb_name(name); };
  if (std::ranges::none_of(fields_, is_named)) fields_.push_back({keep(std::string(name))});
  for (CdxField& field : fields_)
    if (is_named(field)) field = {field.name, keep(std::string(value))};
}

void check_escapes(const CdxLine& line) {
  constexpr int kMostEscapes = 128 << 10;
  const auto is_escaped = [](char byte) { return static_cast<uint8_t>(byte - ' ') > '~' - ' '; };
  if (line.text().size() > kMostEscapes && std::ranges::count_if(line.text(), is_escaped) > kMostEscapes)
    fail(Fault::kUsage, "a line has over {} bytes that are not printable ASCII; ask for it as stored",
         kMostEscapes);
}

void add_json(std::string& out, std::string_view text, bool is_string, bool in_ascii) {
  if (is_string && needs_no_escape(text)) {
    ((out += '"') += text) += '"';
  } else {
    out +=
        (is_string ? Json(text) : Json::parse(text)).dump(-1, ' ', in_ascii, Json::error_handler_t::replace);
  }
}

std::string to_json_line(std::span<const CdxField> fields) {
  constexpr size_t kUsualBytes = 512;
  std::string line;
  line.reserve(kUsualBytes);
  line += '{';
  for (const CdxField& field : fields) {
    if (line.size() > 1) line += ',';
    add_json(line, field.name, true, true);
    add_json(line += ':', field.value, field.is_string, true);
  }
  line += "}\n";
  return line;
}

std::string_view pywb_name(std::string_view name) {
  for (const auto& [waybacks, pywbs] : kWaybackNames) {
    if (name == waybacks) return pywbs;
  }
  return name;
}

}  // namespace prefixsort
