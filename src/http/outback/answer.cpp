#include "http/outback/answer.h"

#include <charconv>
#include <variant>

#include "base/ascii.h"
#include "http/cdx/cdx_routes.h"
#include "http/outback/captures.h"

namespace prefixsort {
namespace {

struct HadEnough : std::exception {};

// Nothing if it would be a number, and the line lacks it.
using Value = std::optional<std::variant<std::string_view, int64_t>>;

Value value_of(const CdxLine& line, std::string_view name) {
  name = own_field_name(name);
  if (name == "range") fail(Fault::kUsage, "the field 'range' is not supported; ask for offset and length");
  const std::string_view text = line.certain_field(name).value_or("-");
  if (name == "digest") return text.substr(text.find(':') + 1);
  if (name != "timestamp" && name != "status" && !name.ends_with("length") && !name.ends_with("offset"))
    return text;
  if (text == "-") return name == "status" ? Value(0) : std::nullopt;
  int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? Value(number) : Value(text);
}

}  // namespace

void OutbackAnswer::add_parameter(std::string_view name, std::string_view value) {
  target_ += fmt::format("&{}=", name);
  for (const char byte : value) target_ += fmt::format("%{:02X}", static_cast<uint8_t>(byte));
}

void OutbackAnswer::run(std::string content_type, std::string opening) {
  content_type_ = std::move(content_type);
  opening_ = std::move(opening);
  const auto reword = [this](CdxLine& line) {
    for (const std::string& name : reworded_) {
      if (!line.is_understood() && !line.field(name)) continue;
      if (const std::string text = outback_text(line, name); line.field(name) != text)
        line.set_field(name, text);
    }
  };
  try {
    read_captures(call_, Target(target_),
                  {.domain_has_ports = true, .reword = reword, .usual_form = in_posted_form}, *this);
  } catch (const HadEnough&) {
    return;
  }
}

void OutbackAnswer::start(const pb::TableSummary& version, ResponseHead head, BodyKeys keys) {
  head.content_type = content_type_;
  response_.start(version, std::move(head), {std::move(keys.watches)});
  if (!opening_.empty()) put(opening_);
}

void OutbackAnswer::write(std::string_view line) {
  if (!take(CdxLine(line.substr(0, line.size() - 1)))) throw HadEnough();
}

std::string_view own_field_name(std::string_view name) {
  if (name == "redirecturl") return "redirect";
  if (name == "originalLength") return "orig.length";
  if (name == "originalOffset") return "orig.offset";
  if (name == "originalFilename") return "orig.filename";
  return pywb_name(name);
}

std::string outback_json(const CdxLine& line, std::string_view name) {
  const Value value = value_of(line, name);
  if (!value) return "null";
  if (const auto* number = std::get_if<int64_t>(&*value)) return fmt::to_string(*number);
  std::string json;
  add_json(json, std::get<std::string_view>(*value));
  return json;
}

std::string outback_text(const CdxLine& line, std::string_view name) {
  const auto value = value_of(line, name).value_or("-");
  if (const auto* number = std::get_if<int64_t>(&value)) return fmt::to_string(*number);
  std::string text(std::get<std::string_view>(value));
  if (text.find('\n') != std::string::npos)
    std::ranges::replace(text, '\n', ' ');  // a JSON string may have one
  return text;
}

std::optional<std::string> record_of(const CdxLine& line) {
  if (!line.is_understood()) return std::nullopt;
  const std::string offset = outback_text(line, "offset");
  const std::string file = outback_text(line, "filename");
  if (!is_digits(offset) || file.empty() || file == "-") return std::nullopt;
  return offset + ' ' + file;
}

}  // namespace prefixsort
