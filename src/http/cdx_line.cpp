#include "http/cdx_line.h"

#include "http/ascii.h"

namespace prefixsort {
namespace {

// A table keeps no header line, so a layout is known by its number of columns after the timestamp.
const std::vector<const char*>* layout_of(size_t columns) {
  static const std::vector<std::vector<const char*>> layouts = {
      {"url", "mime", "status", "digest", "redirect", "robotflags", "length", "offset", "filename"},
      {"url", "mime", "status", "digest", "redirect", "robotflags", "offset", "filename"},
      {"url", "mime", "status", "digest", "redirect", "offset", "filename"},
      {"url", "mime", "status", "digest", "offset", "filename"},
      {"url", "mime", "status", "digest", "length"}};
  const auto found = std::ranges::find(layouts, columns, &std::vector<const char*>::size);
  return found == layouts.end() ? nullptr : &*found;
}

Json parse_columns(std::string_view text) {
  const auto* layout = layout_of(static_cast<size_t>(std::ranges::count(text, ' ')) + 1);
  if (layout == nullptr) return {};
  Json fields;
  for (const char* name : *layout) fields[name] = take_word(text);
  return fields;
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
  if (!more.is_object()) more = rest_.empty() ? Json::object() : Json{{"rest", rest_}};
  for (const auto& [name, value] : more.items()) fields_.emplace(name, std::move(value));
  return fields_;
}

std::optional<std::string> CdxLine::field(std::string_view name) const {
  if (name == "urlkey") return std::string(urlkey_);
  if (name == "timestamp") return std::string(timestamp_);
  const auto found = fields().find(std::string(pywb_name(name)));
  if (found == fields().end()) return std::nullopt;
  return found->is_string() ? found->get<std::string>() : found->dump();
}

void CdxLine::set_field(const std::string& name, const std::string& value) {
  fields();
  fields_[name] = value;
}

std::string_view pywb_name(std::string_view name) {
  if (name == "original") return "url";
  if (name == "mimetype") return "mime";
  return name == "statuscode" ? "status" : name;
}

}  // namespace prefixsort
