#include "cdx/browsertrix_keys.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>

#include "base/ascii.h"
#include "cdx/surt.h"

// The rules for paths, queries and forms are those of the WHATWG's URL Standard.
namespace prefixsort {
namespace {

std::vector<std::string_view> pieces_with_empty(std::string_view text, char separator) {
  std::vector<std::string_view> pieces;
  for (size_t end = 0; end != std::string_view::npos; text.remove_prefix(end + 1))
    pieces.push_back(text.substr(0, end = text.find(separator)));
  return pieces;
}

// What a browser escapes is in lower case in the key. What reaches warcio.js unescaped is in upper case.
std::string escape(std::string_view text, std::string_view also, bool in_upper_case) {
  std::string escaped;
  for (const char byte : text) {
    const auto value = static_cast<uint8_t>(byte);
    if (value > ' ' && value < 0x7f && also.find(byte) == std::string_view::npos) {
      escaped += byte;
    } else {
      escaped += in_upper_case ? fmt::format("%{:02X}", value) : fmt::format("%{:02x}", value);
    }
  }
  return escaped;
}

std::string without_dots(std::string_view path) {
  std::string kept;
  bool ends_in_dots = false;
  for (const std::string_view step : pieces_with_empty(path.substr(path.empty() ? 0 : 1), '/')) {
    const bool goes_up = step == ".." || step == ".%2e" || step == "%2e." || step == "%2e%2e";
    ends_in_dots = goes_up || step == "." || step == "%2e";
    if (goes_up && !kept.empty()) kept.resize(kept.rfind('/'));
    if (!ends_in_dots) (kept += '/') += step;
  }
  return ends_in_dots ? kept + '/' : kept;
}

std::string from_form(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    uint8_t value = 0;
    const bool is_escape =
        text[at] == '%' && at + 3 <= text.size() &&
        std::from_chars(&text[at + 1], &text[at + 2] + 1, value, 16).ptr == &text[at + 2] + 1;
    plain += is_escape ? static_cast<char>(value) : (text[at] == '+' ? ' ' : text[at]);
    if (is_escape) at += 2;
  }
  return plain;
}

std::string to_form(std::string_view plain) {
  std::vector<std::string> words;
  for (const std::string_view word : pieces_with_empty(plain, ' '))
    words.push_back(escape(word, R"(!"#$%&'()+,/:;<=>?@[\]^`{|}~)", true));
  return fmt::to_string(fmt::join(words, "+"));
}

std::string as_form(std::string_view query) {
  std::vector<std::pair<std::string, std::string>> fields;  // each name, and its whole new text
  for (const std::string_view field : split(query, '&')) {
    const size_t equals = std::min(field.find('='), field.size());
    std::string name = from_form(field.substr(0, equals));
    std::string text = to_form(name);
    if (equals < field.size() || text != name)
      text += '=' + to_form(from_form(field.substr(std::min(equals + 1, field.size()))));
    fields.emplace_back(std::move(name), std::move(text));
  }
  std::ranges::stable_sort(fields, {}, &decltype(fields)::value_type::first);
  std::string form;
  for (const auto& [name, text] : fields) (form += form.empty() ? '?' : '&') += text;
  return form;
}

// It keeps an empty last label, and the brackets of an IPv6 address.
std::string host_in_key(std::string_view authority, const std::string& usual) {
  if (const size_t end = authority.find(']'); authority.starts_with('[') && usual.size() + 1 >= end)
    return fmt::format("[{}]{}", usual.substr(0, end - 1), usual.substr(end - 1));
  return authority.substr(0, authority.find(':')).ends_with('.') ? ',' + usual : usual;
}

}  // namespace

std::set<std::string> browsertrix_keys(std::string_view url) {
  constexpr size_t kMostBytes = 16 << 10;  // a longer query could take many times its size to sort
  if (url.size() > kMostBytes) return {};
  url = trimmed(url);
  const std::string usual = to_surt(url);
  std::string lower = lower_case(url.substr(0, url.find('#')));
  const size_t host_end = usual.find(")/");
  if (lower.starts_with("urn:")) return {std::string(url)};
  std::replace(lower.begin(), std::ranges::find(lower, '?'), '\\', '/');
  std::string_view rest = lower;
  const bool is_web = take_prefix(rest, "http://") || take_prefix(rest, "https://") ||
                      rest.substr(0, rest.find('/') + 1).find(":/") == std::string_view::npos;
  if (host_end == std::string::npos || !is_web) return {std::string(url)};
  const std::string_view authority = rest.substr(0, rest.find_first_of("/?"));
  rest.remove_prefix(authority.size());
  const std::string_view path = rest.substr(0, rest.find('?'));
  const std::string_view query = rest.substr(std::min(path.size() + 1, rest.size()));
  std::set<std::string> keys;
  for (const bool in_upper_case : {false, true}) {
    const std::string page = host_in_key(authority, usual.substr(0, host_end)) + ')' +
                             escape(without_dots(path), "\"<>`{}", in_upper_case);
    const std::string escaped = escape(query, "\"<>'", in_upper_case);
    std::vector<std::string_view> arguments = pieces_with_empty(escaped, '&');
    std::ranges::sort(arguments);
    keys.insert(query.empty() ? page : fmt::format("{}?{}", page, fmt::join(arguments, "&")));
    keys.insert(page + as_form(query));
  }
  return keys;
}

}  // namespace prefixsort
