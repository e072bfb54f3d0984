#include "base/duration.h"

#include <charconv>
#include <map>

#include "base/error.h"

namespace prefixsort {

uint64_t parse_duration_ms(std::string_view text) {
  constexpr double kMaxMs = 1e13;
  const std::map<std::string_view, double> unit_ms = {{"ms", 1},   {"", 1e3},     {"s", 1e3},
                                                      {"m", 60e3}, {"h", 3600e3}, {"d", 86400e3}};
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, std::chars_format::fixed);
  const auto unit = unit_ms.find({end, text.end()});
  if (error == std::errc() && unit != unit_ms.end() && value >= 0 && value * unit->second < kMaxMs) {
    return static_cast<uint64_t>(value * unit->second);
  }
  fail(Fault::kUsage, "'{}' is not a duration; give a number with ms, s, m, h or d, such as 10m", text);
}

std::string format_duration(int64_t ms) {
  const int64_t seconds = ms / 1000;
  if (seconds < 60) return fmt::format("{:.{}f} s", static_cast<double>(ms) / 1000, seconds < 10 ? 2 : 1);
  if (seconds < 3600) return fmt::format("{} min {} s", seconds / 60, seconds % 60);
  return fmt::format("{} h {} min", seconds / 3600, seconds / 60 % 60);
}

}  // namespace prefixsort
