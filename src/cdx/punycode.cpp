#include "cdx/punycode.h"

#include <utf8proc.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <cstdlib>
#include <memory>
#include <set>
#include <utility>

#include "base/ascii.h"

namespace prefixsort {
namespace {

constexpr size_t kMostLabelBytes = 252;
// The parameters of RFC 3492, section 5.
constexpr int kBase = 36;
constexpr int kLeastThreshold = 1;
constexpr int kMostThreshold = 26;
constexpr int kSkew = 38;
constexpr int kDamp = 700;
constexpr int kFirstBias = 72;
constexpr wchar_t kFirstCode = 0x80;

int adapt_bias(int delta, int placed, bool is_first) {
  delta /= is_first ? kDamp : 2;
  delta += delta / placed;
  int bias = 0;
  for (; delta > (kBase - kLeastThreshold) * kMostThreshold / 2; bias += kBase)
    delta /= kBase - kLeastThreshold;
  return bias + ((kBase - kLeastThreshold + 1) * delta / (delta + kSkew));
}

void append_number(std::string& out, int number, int bias) {
  constexpr std::string_view kDigits = "abcdefghijklmnopqrstuvwxyz0123456789";
  for (int step = kBase;; step += kBase) {
    const int threshold = std::clamp(step - bias, kLeastThreshold, kMostThreshold);
    if (number < threshold) break;
    out += kDigits[threshold + ((number - threshold) % (kBase - threshold))];
    number = (number - threshold) / (kBase - threshold);
  }
  out += kDigits[number];
}

std::string encode(const std::wstring& letters) {
  std::string out;
  for (const wchar_t letter : letters) {
    if (letter < kFirstCode) out += static_cast<char>(letter);
  }
  const auto plain = static_cast<int>(out.size());
  if (out.size() == letters.size()) return out;
  if (plain > 0) out += '-';

  const std::set<wchar_t> codes(letters.begin(), letters.end());
  int placed = plain;
  int bias = kFirstBias;
  int delta = 0;
  wchar_t next_code = kFirstCode;
  for (auto code = codes.lower_bound(kFirstCode); code != codes.end(); ++code, ++delta) {
    delta += (*code - std::exchange(next_code, *code + 1)) * (placed + 1);
    for (const wchar_t letter : letters) {
      if (letter < *code) ++delta;
      if (letter != *code) continue;
      append_number(out, delta, bias);
      bias = adapt_bias(std::exchange(delta, 0), placed + 1, placed == plain);
      ++placed;
    }
  }
  return "xn--" + out;
}

bool is_ascii(char byte) { return static_cast<uint8_t>(byte) < kFirstCode; }

std::string fold(const std::string& host) {
  constexpr auto kNameprep =
      UTF8PROC_STABLE | UTF8PROC_COMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE;
  utf8proc_uint8_t* mapped = nullptr;
  const utf8proc_ssize_t bytes =
      utf8proc_map(reinterpret_cast<const utf8proc_uint8_t*>(host.data()), std::ssize(host), &mapped,
                   static_cast<utf8proc_option_t>(
                       kNameprep));  // NOLINT(clang-analyzer-optin.core.EnumCastOutOfRange): flags
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(mapped, &std::free);
  if (bytes < 0) return host;
  return boost::algorithm::replace_all_copy(std::string(mapped, mapped + bytes), "\u3002", ".");
}

}  // namespace

std::string normalize_host(const std::string& host, bool folds_all) {
  if (host.size() > 4 * kMostLabelBytes) return host;
  if (std::ranges::all_of(host, is_ascii)) return lower_case(host);
  if (folds_all) return fold(host);
  for (const std::string kept : {"\u00df", "\u03c2", "\u200c", "\u200d"}) {
    if (const size_t at = host.find(kept); at != std::string::npos)
      return normalize_host(host.substr(0, at), false) + kept +
             normalize_host(host.substr(at + kept.size()), false);
  }
  return fold(host);
}

std::string to_punycode(std::string_view label) {
  namespace conv = boost::locale::conv;
  if (label.size() > kMostLabelBytes || std::ranges::all_of(label, is_ascii)) return std::string(label);
  const std::wstring letters = conv::utf_to_utf<wchar_t>(label.begin(), label.end());
  if (conv::utf_to_utf<char>(letters) != label) return std::string(label);
  return encode(letters);
}

}  // namespace prefixsort
