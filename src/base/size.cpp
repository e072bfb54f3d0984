#include "base/size.h"

#include <cctype>
#include <charconv>
#include <optional>

#include "base/error.h"

namespace prefixsort {
namespace {

constexpr std::string_view kUnitLetters = "KMGTPE";

// The power of two that a suffix such as "M", "MB" or "MiB" stands for.
std::optional<size_t> suffix_shift(std::string_view suffix) {
  std::string upper(suffix);
  for (char& letter : upper) letter = static_cast<char>(std::toupper(static_cast<unsigned char>(letter)));
  if (upper.empty() || upper == "B") return 0;
  const size_t unit = kUnitLetters.find(upper[0]);
  const std::string rest = upper.substr(1);
  if (unit == std::string_view::npos || !(rest.empty() || rest == "B" || rest == "IB")) return std::nullopt;
  return 10 * (unit + 1);
}

}  // namespace

uint64_t parse_size(std::string_view text) {
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  const std::optional<size_t> shift = suffix_shift(text.substr(number.size()));
  long double value = 0;  // exact for every 64-bit integer
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
  if (error != std::errc() || end != number.end() || !shift || (*shift == 0 && number.find('.') != text.npos))
    fail(Fault::kUsage, "'{}' is not a size; give a number with K, M, G or T, such as 512M", text);
  value *= static_cast<long double>(uint64_t{1} << *shift);
  if (value >= 0x1p64L) fail(Fault::kUsage, "the size '{}' is too large", text);
  return static_cast<uint64_t>(value);
}

std::string format_size(uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  double value = static_cast<double>(bytes) / 1024;
  size_t unit = 0;
  for (; value >= 1023.5; ++unit) value /= 1024;
  const int decimals = static_cast<int>(value < 9.995) + static_cast<int>(value < 99.95);
  return fmt::format("{:.{}f} {}iB", value, decimals, kUnitLetters[unit]);
}

}  // namespace prefixsort
