#include "http/target.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/ascii.h"
#include "base/error.h"

namespace prefixsort {
namespace {

constexpr int kMostSteps = 64;
constexpr int kMostParameters = 4096;

// A plus is a space, as forms and most client libraries write it.
std::string unescape(std::string_view text) {
  std::string plain(text.begin(),
                    std::ranges::find_if(text, [](char one) { return one == '%' || one == '+'; }));
  for (size_t at = plain.size(); at < text.size(); ++at) {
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

// pywb puts this URL into its template without escapes, so it runs up to the `closest` that docs/cdx.md has
// after it. A # in it ends the request there.
std::string_view find_alt_url(std::string_view query) {
  const size_t begin = query.find("&alt_url=");
  if (begin == std::string_view::npos) return {};
  const size_t end = std::min(query.rfind("&closest="), query.size());
  if (end < begin) fail(Fault::kUsage, "closest must come after alt_url; see docs/cdx.md");
  return query.substr(begin + 1, end - begin - 1);
}

}  // namespace

uint64_t parse_number(std::string_view what, std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end())
    fail(Fault::kUsage, "{} must be a number from 0 up, not '{}'", what, text);
  return number;
}

bool has_parameter(std::string_view target, std::string_view name) {
  const std::string_view query = target.substr(std::min(target.find('?'), target.size()));
  const size_t alt_url = std::min(query.find("&alt_url="), query.size());
  const std::string_view after = query.substr(std::clamp(query.rfind("&closest="), alt_url, query.size()));
  const std::string later = fmt::format("&{}=", name);
  return query.starts_with(fmt::format("?{}=", name)) || query.find(later) < alt_url ||
         after.find(later) != std::string_view::npos;
}

Target::Target(std::string_view text) {
  // A proxy may send the whole URL.
  if (const size_t slashes = text.find("://"); !text.starts_with('/') && slashes != std::string_view::npos)
    text.remove_prefix(std::min(text.find_first_of("/?", slashes + 3), text.size()));
  const size_t mark = std::min(text.find('?'), text.size());
  if (std::ranges::count(text.substr(0, mark), '/') > kMostSteps)
    fail(Fault::kMissing, "there is no such path; see docs/http.md");
  for (const std::string_view step : split(text.substr(0, mark), '/')) steps_.push_back(unescape(step));
  query_ = text.substr(std::min(mark + 1, text.size()));
  alt_url_ = find_alt_url(query_);
  if (std::ranges::count(query_, '&') - std::ranges::count(alt_url_, '&') >= kMostParameters)
    fail(Fault::kUsage, "a request may have {} parameters", kMostParameters);
  visit([this](const std::string& /*name*/, std::string_view value) { value_of(value); });
}

void Target::visit(const std::function<void(const std::string&, std::string_view)>& take) const {
  for (std::string_view rest = query_; !rest.empty();) {
    const std::string_view pair =
        rest.begin() == alt_url_.begin() ? alt_url_ : rest.substr(0, rest.find('&'));
    rest.remove_prefix(std::min(pair.size() + 1, rest.size()));
    const size_t equals = std::min(pair.find('='), pair.size());
    if (!pair.empty()) take(unescape(pair.substr(0, equals)), pair.substr(std::min(equals + 1, pair.size())));
  }
}

std::string Target::value_of(std::string_view escaped) const {
  return escaped.end() == alt_url_.end() ? std::string(escaped) : unescape(escaped);
}

std::optional<std::vector<std::string>> Target::match(std::string_view pattern) const {
  if (std::cmp_not_equal(std::ranges::count(pattern, '/') - (pattern == "/" ? 1 : 0), steps_.size()))
    return std::nullopt;
  std::vector<std::string> stars;
  for (const std::string& step : steps_) {
    const std::string_view wanted = pattern.substr(1, pattern.find('/', 1) - 1);
    pattern.remove_prefix(1 + wanted.size());
    if (wanted == "*") {
      stars.push_back(step);
    } else if (wanted != step) {
      return std::nullopt;
    }
  }
  return stars;
}

void Target::allow_only(const std::vector<std::string_view>& names) const {
  visit([&](const std::string& name, std::string_view /*value*/) {
    if (std::ranges::find(names, name) != names.end()) return;
    fail(Fault::kUsage, "'{}' is not a parameter here; this request takes {}", name,
         names.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")));
  });
}

std::optional<std::string> Target::text(const std::string& name) const {
  std::optional<std::string> found;
  visit([&](const std::string& given, std::string_view value) {
    if (given != name) return;
    if (found) fail(Fault::kUsage, "the parameter '{}' is given twice", name);
    found = value_of(value);
  });
  return found;
}

std::vector<std::string> Target::texts(const std::string& name) const {
  std::vector<std::string> values;
  visit([&](const std::string& given, std::string_view value) {
    if (given == name) values.push_back(value_of(value));
  });
  return values;
}

std::optional<uint64_t> Target::number(const std::string& name) const {
  const std::optional<std::string> value = text(name);
  return value ? std::optional(parse_number(name, *value)) : std::nullopt;
}

bool Target::flag(const std::string& name) const {
  const std::string value = text(name).value_or("false");
  if (value != "true" && value != "false") fail(Fault::kUsage, "'{}' must be true or false", name);
  return value == "true";
}

}  // namespace prefixsort
