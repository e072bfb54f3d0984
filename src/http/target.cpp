#include "http/target.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace prefixsort {
namespace {

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> pieces;
  while (!text.empty()) {
    const size_t end = std::min(text.find(separator), text.size());
    if (end > 0) pieces.push_back(text.substr(0, end));
    text.remove_prefix(std::min(end + 1, text.size()));
  }
  return pieces;
}

// A plus is a space, as forms and most client libraries write it.
std::string unescape(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    auto byte = static_cast<uint8_t>(text[at] == '+' ? ' ' : text[at]);
    if (byte == '%') {
      const std::string_view digits = text.substr(at + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) {
        fail(Fault::kUsage, "'{}' has a % without two hex digits; write a % itself as %25", text);
      }
      at += 2;
    }
    plain.push_back(static_cast<char>(byte));
  }
  return plain;
}

}  // namespace

Target::Target(std::string_view text) {
  const size_t mark = std::min(text.find('?'), text.size());
  for (const std::string_view step : split(text.substr(0, mark), '/')) steps_.push_back(unescape(step));
  for (const std::string_view pair : split(text.substr(std::min(mark + 1, text.size())), '&')) {
    const size_t equals = std::min(pair.find('='), pair.size());
    const std::string name = unescape(pair.substr(0, equals));
    if (!parameters_.emplace(name, unescape(pair.substr(std::min(equals + 1, pair.size())))).second) {
      fail(Fault::kUsage, "the parameter '{}' is given twice", name);
    }
  }
}

std::optional<std::vector<std::string>> Target::match(std::string_view pattern) const {
  const std::vector<std::string_view> wanted = split(pattern, '/');
  if (wanted.size() != steps_.size()) return std::nullopt;
  std::vector<std::string> stars;
  for (size_t at = 0; at < wanted.size(); ++at) {
    if (wanted[at] == "*") {
      stars.push_back(steps_[at]);
    } else if (wanted[at] != steps_[at]) {
      return std::nullopt;
    }
  }
  return stars;
}

void Target::allow_only(const std::vector<std::string_view>& names) const {
  for (const auto& [name, value] : parameters_) {
    if (std::ranges::find(names, name) != names.end()) continue;
    fail(Fault::kUsage, "'{}' is not a parameter here; this request takes {}", name,
         names.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")));
  }
}

std::optional<std::string> Target::text(const std::string& name) const {
  const auto found = parameters_.find(name);
  return found == parameters_.end() ? std::nullopt : std::optional(found->second);
}

bool Target::flag(const std::string& name) const {
  const std::string value = text(name).value_or("false");
  if (value != "true" && value != "false") fail(Fault::kUsage, "'{}' must be true or false", name);
  return value == "true";
}

}  // namespace prefixsort
