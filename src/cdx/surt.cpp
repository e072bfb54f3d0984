#include "cdx/surt.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <array>
#include <boost/regex.hpp>
#include <charconv>
#include <ranges>

#include "base/ascii.h"
#include "base/error.h"
#include "cdx/browsertrix_keys.h"
#include "cdx/punycode.h"

namespace prefixsort {
namespace {

// Escapes may be nested, as in %2541, so each byte that is undone may complete another.
std::string unescape_fully(std::string_view text) {
  std::string plain;
  plain.reserve(text.size());
  for (const char byte : text) {
    plain += byte;
    for (uint8_t value = 0; plain.size() >= 3 && plain[plain.size() - 3] == '%';) {
      const char* const end = plain.data() + plain.size();
      if (std::from_chars(end - 2, end, value, 16).ptr != end) break;
      plain.replace(plain.size() - 3, 3, 1, static_cast<char>(value));
    }
  }
  return plain;
}

std::string escape_in_lower_case(std::string_view plain) {
  std::string text;
  text.reserve(plain.size());
  for (const char byte : lower_case(plain)) {
    const auto value = static_cast<uint8_t>(byte);
    if (value <= ' ' || value >= 0x7f || byte == '#' || byte == '%') {
      text += fmt::format("%{:02x}", value);
    } else {
      text += byte;
    }
  }
  return text;
}

// With the empty ones. A URL may have a million, so they are not listed.
auto pieces_of(std::string_view text, char separator) {
  return std::views::split(text, separator) |
         std::views::transform([](auto piece) { return std::string_view(piece.begin(), piece.end()); });
}

std::string reverse_host(std::string_view escaped, bool folds_all, bool keeps_www = false) {
  std::string host = normalize_host(unescape_fully(escaped), folds_all);
  // An address may be written as one number, of which the low 32 bits count, or in octal.
  if (is_digits(host)) {
    uint32_t number = 0;
    for (const char digit : host) number = (10 * number) + static_cast<uint32_t>(digit - '0');
    host = std::to_string(number);
  }
  if (in_addr address{}; host.find_first_not_of("0123456789.") == std::string::npos &&
                         ::inet_aton(host.c_str(), &address) != 0) {
    const auto bytes = std::bit_cast<std::array<uint8_t, 4>>(address);
    host = fmt::to_string(fmt::join(bytes, "."));
  }
  static const boost::regex www("www\\d*");
  std::string key;
  for (std::string_view rest = trimmed(host, "."); !rest.empty();) {
    const size_t begin = rest.rfind('.') + 1;
    const std::string label = escape_in_lower_case(to_punycode(rest.substr(begin)));
    rest = trimmed(rest.substr(0, begin), ".");
    if (key.empty()) {
      key = label;
    } else if (keeps_www || !rest.empty() || !label.starts_with("www") || !boost::regex_match(label, www)) {
      (key += ',') += label;
    }
  }
  return key;
}

// pywb's HTTP library escapes those around an IPv6 address.
std::string with_plain_brackets(std::string_view host) {
  static const boost::regex escaped("%5B(.*)%5D(.*)", boost::regex::icase);
  boost::cmatch match;
  if (!host.starts_with('%') || !boost::regex_match(host.begin(), host.end(), match, escaped))
    return std::string(host);
  return fmt::format("[{}]{}", match.str(1), match.str(2));
}

std::string without_session(const std::string& text, const boost::regex& session) {
  try {
    return boost::regex_replace(text, session, "$1$2");
  } catch (const std::runtime_error&) {
    fail(Fault::kUsage, "the URL repeats the start of a session id too often to be given a key");
  }
}

std::string canonical_path(std::string_view escaped) {
  const std::string plain = unescape_fully(escaped);
  std::string path;
  for (const std::string_view step : pieces_of(std::string_view(plain).substr(plain.empty() ? 0 : 1), '/')) {
    if (step == ".." && !path.empty()) {
      path.resize(path.rfind('/'));
    } else if (step != ".") {
      (path += '/') += step;
    }
  }
  path.erase(std::ranges::unique(path, [](char a, char b) { return a == '/' && b == '/'; }).begin(),
             path.end());
  path = "/" + escape_in_lower_case(trimmed(path, "/"));
  static const std::array sessions = {
      boost::regex(R"(^(.*/)\((?:[a-z]\([0-9a-z]{24}\))+\)/([^?]+\.aspx.*)$)"),
      boost::regex(R"(^(.*/)\([0-9a-z]{24}\)/([^?]+\.aspx.*)$)")};
  for (const boost::regex& session : sessions) {
    if (path.find("/(") != std::string::npos) path = without_session(path, session);
  }
  return path;
}

std::string canonical_query(std::string_view escaped) {
  std::string query = escape_in_lower_case(unescape_fully(escaped));
  const auto session = [](std::string_view id) {
    return boost::regex(fmt::format("^(.*){}(?:&(.*))?$", id));
  };
  static const std::array sessions = {session("jsessionid=[0-9a-z]{32}"), session("phpsessid=[0-9a-z]{32}"),
                                      session("sid=[0-9a-z]{32}"), session("aspsessionid[a-z]{8}=[a-z]{24}"),
                                      session("cfid=[^&]+&cftoken=[^&]+")};
  for (const boost::regex& id : sessions) {
    if (query.find("id") != std::string::npos) query = without_session(query, id);
  }
  auto pieces = pieces_of(query, '&');
  const auto empty = static_cast<size_t>(std::ranges::count(pieces, std::string_view()));
  std::vector<std::string_view> arguments;
  arguments.reserve(static_cast<size_t>(std::ranges::distance(pieces)) - empty);
  std::ranges::remove_copy(pieces, std::back_inserter(arguments), std::string_view());
  if (arguments.empty()) return query;
  std::ranges::sort(arguments, {}, [](std::string_view argument) {
    const size_t equals = std::min(argument.find('='), argument.size());
    return std::pair(argument.substr(0, equals), argument.substr(equals));
  });
  return fmt::format("{:&<{}}{}", "", empty, fmt::join(arguments, "&"));
}

// Takes the scheme off. Without one, and in "example.org:8080/", it is http.
std::string take_scheme(std::string_view& url) {
  static const boost::regex scheme(R"((?:https?://(?=https?://))*([a-z][a-z0-9+.-]*):(?!\d+(?:[/?#]|$)))",
                                   boost::regex::icase);
  boost::cmatch match;
  if (!boost::regex_search(url.begin(), url.end(), match, scheme, boost::match_continuous)) return "http";
  url.remove_prefix(static_cast<size_t>(match.length()));
  return lower_case(match.str(1));
}

std::string_view take_until(std::string_view& text, std::string_view ends) {
  const std::string_view taken = text.substr(0, text.find_first_of(ends));
  text.remove_prefix(taken.size());
  return taken;
}

std::string make_key(std::string_view url, bool folds_all, bool keeps_www) {
  std::string clean(trimmed(url, " \t\r\n\v\f"));
  std::erase_if(clean, [](char byte) { return byte == '\t' || byte == '\r' || byte == '\n'; });
  std::string_view rest = clean;
  const std::string scheme = take_scheme(rest);
  if (scheme == "filedesc" || scheme == "warcinfo") return clean;
  rest = rest.substr(0, rest.find('#'));

  std::string key;
  if (rest.starts_with("//") || scheme.starts_with("http")) {
    rest.remove_prefix(scheme.starts_with("http") ? std::min(rest.find_first_not_of('/'), rest.size()) : 2);
    const std::string_view authority = take_until(rest, "/?");
    const std::string bracketed = with_plain_brackets(authority.substr(authority.rfind('@') + 1));
    const std::string_view host = bracketed;
    const size_t colon = std::min(host.find(':', host.starts_with('[') ? host.find(']') : 0), host.size());
    std::string_view port = host.substr(colon);
    port.remove_prefix(std::min(port.find_first_not_of(":0"), port.size()));
    key = reverse_host(trimmed(host.substr(0, colon), "[]"), folds_all, keeps_www);
    const bool is_usual = (scheme == "http" && port == "80") || (scheme == "https" && port == "443");
    if (!port.empty() && !is_usual) key += fmt::format(":{}", port);
  }
  const std::string_view path = take_until(rest, "?");
  if (key.empty()) {  // as in dns:example.org
    key = fmt::format("{}:{}", scheme, escape_in_lower_case(unescape_fully(path)));
    if (path.size() > 1 && key.ends_with('/')) key.pop_back();
  } else {
    key += ")" + canonical_path(path);
  }
  const std::string query = canonical_query(rest.substr(rest.empty() ? 0 : 1));
  return query.empty() ? key : key + "?" + query;
}

std::string host_of(const std::string& key) { return key.substr(0, key.find(")/")); }

// A key drops and reorders parts of its URL, so a prefix of keys may stand for far more than the pattern.
void refuse_wider(std::string_view pattern, const std::string& key, const std::string& whole_host,
                  const std::optional<std::string>& longer_key) {
  const std::string host = host_of(key);
  if (host != whole_host && host.find(',') == std::string::npos) {
    fail(Fault::kUsage,
         "'{}' would hide other sites, since keys drop a leading www and its digits, which leaves '{})/'. "
         "Name "
         "that site's lines with --keys, and its subdomains with --prefix '{},'",
         pattern, host, whole_host);
  }
  if (pattern.find("#!") != std::string_view::npos || pattern.find("#/") != std::string_view::npos ||
      (longer_key && host_of(*longer_key) == host && *longer_key != key + '~')) {
    fail(Fault::kUsage,
         "no prefix of keys stands for just '{}', since keys drop what follows a #, resolve dots and sort a "
         "query; its key is '{}'. Use --prefix or --keys",
         pattern, key);
  }
}

}  // namespace

std::string java_dns_key(std::string_view host) {
  return reverse_host(trimmed(host, "/"), false, true) + ")/";
}

std::string to_surt(std::string_view url, bool folds_all) { return make_key(url, folds_all, false); }

std::string to_surt_with_www(std::string_view url) { return make_key(url, false, true); }

std::string standard_key(std::string_view key) {
  const size_t host_end = key.find(")/");
  if (key.starts_with("urn:") || host_end == std::string_view::npos) return to_surt(key);
  std::string_view rest = key.substr(host_end + 1);
  std::string standard = std::string(key.substr(0, host_end + 1)) + canonical_path(take_until(rest, "?"));
  const std::string query = canonical_query(rest.substr(rest.empty() ? 0 : 1));
  return query.empty() ? standard : standard + '?' + query;
}

bool is_surely_standard(std::string_view key) {
  char last = 0;
  for (const char byte : key) {
    const bool is_odd = byte <= ' ' || byte > '~' || byte == '%' || byte == '?' || byte == '#' ||
                        (byte >= 'A' && byte <= 'Z');
    if (is_odd || (std::exchange(last, byte) == '/' && (byte == '/' || byte == '.' || byte == '(')))
      return false;
  }
  return last != '/' || key.find(")/") + 2 == key.size();
}

std::string to_surt_prefix(std::string_view url, bool folds_all) {
  std::string key = to_surt(url, folds_all);
  // A key has lost its last slash or question mark, but the prefix means it.
  if ((url.ends_with('/') || url.ends_with('?')) && key.back() != url.back()) key += url.back();
  return key;
}

std::set<std::string> prefixes_of_urls(std::string_view pattern) {
  std::string_view url = trimmed(pattern);
  const bool is_domain = take_prefix(url, "*.");
  const bool is_prefix = url.ends_with('*');
  if (is_prefix) url.remove_suffix(1);
  std::set<std::string> prefixes;
  for (const bool folds_all : {false, true}) {
    const std::string key = is_prefix ? to_surt_prefix(url, folds_all) : to_surt(url, folds_all);
    const std::string host = host_of(key);
    const bool is_host = (is_domain || is_prefix) && key == host + ")/";
    if (host.ends_with(':') || host.find('*') != std::string::npos || (is_domain && !is_host))
      fail(Fault::kUsage, "'{}' is no pattern of URLs; write example.org/a, example.org/a/* or *.example.org",
           pattern);
    const std::string whole_host = host_of(make_key(url, folds_all, true));
    refuse_wider(pattern, key, whole_host,
                 is_prefix ? std::optional(to_surt(std::string(url) + '~', folds_all)) : std::nullopt);
    if (!is_domain && !is_prefix) {
      prefixes.insert(key + " ");
      // A takedown finds other forms of a key only under the same host: see delta/hidden_urls.h.
      for (const std::string& other : browsertrix_keys(url))
        if (!folds_all && host_of(other) != host && !key.starts_with("urn:")) prefixes.insert(other + " ");
      continue;
    }
    prefixes.insert(key);
    // The key of a folder's own page has lost the last slash.
    const std::string page = key.substr(0, key.size() - 1);
    if (!is_host && key.ends_with('/') && key.find('?') == std::string::npos)
      prefixes.insert({page + " ", page + "?"});
    if (is_host && host.find(':') == std::string::npos) prefixes.insert(host + ":");
    if (is_domain) prefixes.insert({whole_host + ",", whole_host + ")/"});
  }
  return prefixes;
}

}  // namespace prefixsort
