#include "base/ascii.h"
#include "http/outback/answer.h"
#include "http/outback/captures.h"

namespace prefixsort {
namespace {

std::string with_own_field(std::string_view text) {
  const std::string_view field = text.substr(0, text.find(':'));
  return std::string(own_field_name(field)).append(text.substr(field.size()));
}

// After a tilde it is text to look for. Otherwise it is Java's expression for the whole field.
std::string to_own_filter(std::string_view text) {
  const bool contains = take_prefix(text, "~");
  const bool is_negated = take_prefix(text, "!");
  const size_t colon = text.find(':');
  if (colon == std::string_view::npos || std::isalpha(static_cast<uint8_t>(text[0])) == 0)
    fail(Fault::kUsage, "a filter is [~][!]FIELD:TEXT");
  std::string expression;
  for (const char byte : text.substr(colon + 1)) {
    if (contains && std::string_view(R"(\^$.|?*+()[]{})").find(byte) != std::string_view::npos)
      expression += '\\';
    expression += byte;
  }
  return fmt::format("{0}{1}:{2}(?:{3}){2}", is_negated ? "!" : "", own_field_name(text.substr(0, colon)),
                     contains ? "(?s:.*)" : "", expression);
}

// A JSON object, as the names and the JSON of their values.
class Members {
 public:
  Members() { members_.reserve(kUsualMembers); }

  // Empty, to be filled.
  std::string& operator[](std::string_view name) {
    const auto found = std::ranges::find(members_, name, &Member::first);
    return (found == members_.end() ? members_.emplace_back(name, "") : *found).second.erase();
  }

  void add_to(std::string& out) const {
    out += '{';
    for (const auto& [name, json] : members_) {
      if (&name != &members_.front().first) out += ',';
      add_json(out, name);
      (out += ':') += json;
    }
    out += '}';
  }

 private:
  static constexpr size_t kUsualMembers = 16;
  using Member = std::pair<std::string_view, std::string>;
  std::vector<Member> members_;
};

class PlainAnswer : public OutbackAnswer {
 public:
  using OutbackAnswer::OutbackAnswer;

  void answer(const Target& target) {
    constexpr size_t kMostFields = 32;
    translate(target);
    const std::string names = target.text("fl").value_or(std::string(kOutbackFields));
    fields_ = split(names, ',');
    if (fields_.size() > kMostFields) fail(Fault::kUsage, "fl may name {} fields", kMostFields);
    has_all_fields_ = !target.text("fl");
    output_ = target.text("output").value_or("");
    if (output_ != "json" && output_ != "jsondict")
      return run(output_ == "cdxj" ? "text/x-cdxj" : "text/plain; charset=utf-8", "");
    has_rows_ = output_ == "json";
    run("application/json", has_rows_ ? "[" + std::string(trimmed(to_text(fields_, -1), "\n")) : "[");
    put("]");
  }

 private:
  void translate(const Target& target) {
    const auto option = [&](const char* name) { return target.text(name).value_or(""); };
    const auto choice = [&](const char* name) {
      const std::string text = lower_case(option(name));
      return text == "default" ? "" : text;
    };
    std::string url = option("url");
    std::string type = choice("matchType");
    // Only the URL's own star is a wildcard, and a body would follow it.
    if (url.ends_with('*') && !url.starts_with("*.") && (type.empty() || type == "prefix")) {
      url.pop_back();
      type = "prefix";
    }
    if (type.empty()) type = url.starts_with("*.") ? "domain" : "exact";
    add_parameter("url", with_request_body(url, option("method"), option("requestBody")) +
                             (type == "prefix" ? "*" : ""));
    add_parameter("matchType", type);
    add_parameter("sort", choice("sort"));
    const std::string closest = choice("sort") == "closest" ? option("closest") : "";
    add_parameter("closest", closest);
    for (const char* name : {"from", "to"}) add_parameter(name, option(name).substr(0, 14));
    if (const auto limit = target.text("limit")) add_parameter("limit", *limit);
    for (const std::string& filter : target.texts("filter")) {
      add_parameter("filter", to_own_filter(filter));
      reword(trimmed(std::string_view(filter).substr(0, filter.find(':')), "~!"));
    }
    const std::string collapse = target.text("collapseToFirst").value_or(option("collapse"));
    // OutbackCDX collapses after it has sorted, and the CDX server before.
    if (!collapse.empty() && (choice("sort") == "reverse" || !closest.empty()))
      fail(Fault::kUsage, "collapse is not supported together with sort");
    add_parameter("collapse", with_own_field(collapse));
    if (!collapse.empty()) reword(collapse.substr(0, collapse.find(':')));
  }

  bool take(const CdxLine& line) override {
    const bool is_json = output_ == "json" || output_ == "jsondict";
    if (is_json || output_ == "cdxj") check_escapes(line);
    row_ = std::exchange(has_rows_, is_json) ? "," : "";
    if (output_ == "cdxj") {
      (((row_ += line.urlkey()) += ' ') += line.timestamp()) += ' ';
      cdxj_object(line).add_to(row_);
      row_ += '\n';
    } else if (output_ == "jsondict") {
      json_object(line).add_to(row_);
    } else if (output_ == "json") {
      row_ += '[';
      add_values(line, outback_json, ',');
      row_ += ']';
    } else {
      add_values(line, outback_text, ' ');
      row_ += '\n';
    }
    put(row_);
    return true;
  }

  void add_values(const CdxLine& line, decltype(outback_text) word, char separator) {
    constexpr size_t kMostHeldBytes = 64 << 10;  // `fl` may repeat a field of a megabyte
    for (const std::string_view name : fields_) {
      if (row_.size() > kMostHeldBytes) put(std::exchange(row_, {}));
      (row_ += word(line, name)) += separator;
    }
    if (!fields_.empty()) row_.pop_back();
  }

  Members json_object(const CdxLine& line) const {
    Members object;
    for (const std::string_view name : fields_) {
      if (std::string json = outback_json(line, name); json != "null" && json != R"("-")")
        object[name] = std::move(json);
    }
    return object;
  }

  Members cdxj_object(const CdxLine& line) const {
    Members object;
    for (const std::string_view name : fields_) {
      const std::string text = outback_text(line, name);
      if (name != "urlkey" && name != "timestamp" && text != "-") add_json(object[name], text);
    }
    for (const auto& [name, value, is_string] : line.fields()) {
      if (has_all_fields_ && std::ranges::count(fields_, pywb_name(name), own_field_name) == 0)
        add_json(object[name], value, is_string);
    }
    return object;
  }

  std::vector<std::string_view> fields_;
  bool has_all_fields_ = false;
  std::string output_;
  std::string row_;
  bool has_rows_ = false;
};

}  // namespace

void answer_plain_query(const ApiCall& call, ReadResponse& response) {
  PlainAnswer(call, response).answer(call.target);
}

}  // namespace prefixsort
