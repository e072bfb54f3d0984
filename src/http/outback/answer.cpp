#include "http/outback/answer.h"

#include <charconv>

#include "http/cdx_routes.h"

namespace prefixsort {
namespace {

struct HadEnough : std::exception {};

}  // namespace

void OutbackAnswer::add_parameter(std::string_view name, std::string_view value) {
  target_ += fmt::format("&{}=", name);
  for (const char byte : value) target_ += fmt::format("%{:02X}", static_cast<uint8_t>(byte));
}

void OutbackAnswer::run(std::string content_type, std::string opening) {
  content_type_ = std::move(content_type);
  opening_ = std::move(opening);
  try {
    read_captures(call_, Target(target_), *this);
  } catch (const HadEnough&) {
    return;
  }
}

void OutbackAnswer::start(const pb::TableSummary& version, ResponseHead head) {
  head.content_type = content_type_;
  response_.start(version, std::move(head));
  if (!opening_.empty()) put(opening_);
}

void OutbackAnswer::write(std::string_view line) {
  if (!take(CdxLine(line.substr(0, line.size() - 1)))) throw HadEnough();
}

std::string_view own_field_name(std::string_view name) {
  static const std::map<std::string_view, std::string_view> names = {{"redirecturl", "redirect"},
                                                                     {"originalLength", "orig.length"},
                                                                     {"originalOffset", "orig.offset"},
                                                                     {"originalFilename", "orig.filename"}};
  const auto found = names.find(name);
  return found == names.end() ? pywb_name(name) : found->second;
}

Json outback_field(const CdxLine& line, std::string_view name) {
  name = own_field_name(name);
  if (name == "range") fail(Fault::kUsage, "the field 'range' is not supported; ask for offset and length");
  std::string text = line.certain_field(name).value_or("-");
  if (name == "digest") return text.substr(text.find(':') + 1);
  if (name != "timestamp" && name != "status" && !name.ends_with("length") && !name.ends_with("offset"))
    return text;
  if (text == "-") return name == "status" ? Json(0) : Json();
  int64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? Json(number) : Json(text);
}

std::string outback_text(const CdxLine& line, std::string_view name) {
  const Json value = outback_field(line, name);
  if (!value.is_string()) return value.is_null() ? "-" : value.dump();
  std::string text = value;
  std::ranges::replace(text, '\n', ' ');  // a JSON string may have one
  return text;
}

}  // namespace prefixsort
