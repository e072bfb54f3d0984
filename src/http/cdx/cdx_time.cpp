#include "http/cdx/cdx_time.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/ascii.h"

namespace prefixsort {
namespace {

constexpr std::string_view kLatest = "29991231235959";

// Whether no real date starts so.
bool is_out_of_range(std::string_view digits) {
  constexpr std::string_view kEarliest = "00000101000000";
  for (size_t at = 4; at < digits.size(); at += 2) {
    const std::string_view number = digits.substr(at, 2);
    if (number < kEarliest.substr(at, number.size()) || number > kLatest.substr(at, number.size()))
      return true;
  }
  return false;
}

// Walks the tree of all timestamps, digit by digit and in the order of keys.
struct RingCover {
  void visit(const std::string& digits) {
    const auto padded = [&](char digit) {
      return unix_ms_of(digits + std::string(kSecondsDigits - digits.size(), digit));
    };
    const int64_t first_ms = padded('0');
    const int64_t last_ms = padded('9') + 999;
    // Hardly any line has such a date, so it is worth no read of its own, nor a gap between two.
    const bool is_odd = is_out_of_range(digits);
    if (!ring.meets(first_ms, last_ms)) {
      is_open &= is_odd;
      return;
    }
    KeyBounds all;
    all.keep_prefix(prefix + digits);
    const TimeRing hole{ring.centre_ms, 0, ring.least_ms - 1};
    const bool is_inside =
        ring.meets(first_ms, first_ms) && ring.meets(last_ms, last_ms) && !hole.meets(first_ms, last_ms);
    if (is_inside || is_odd || digits.size() == kSecondsDigits) return add(std::move(all));
    // Timestamps that end here sort before the longer ones or after them.
    const bool has_own = ring.meets(unix_ms_of(digits), unix_ms_of(digits));
    if (has_own) add({all.from, all.from + '0'});
    for (char digit = '0'; digit <= '9'; ++digit) visit(digits + digit);
    if (has_own) add({all.from + ':', all.to});
  }

  void add(KeyBounds more) {
    if (!std::exchange(is_open, true)) bounds.push_back(more);
    bounds.back().to = std::move(more.to);
  }

  const std::string& prefix;
  const TimeRing& ring;
  std::vector<KeyBounds> bounds{};
  bool is_open = false;  // the last bounds may grow
};

}  // namespace

int64_t unix_ms_of(std::string_view timestamp) {
  using namespace std::chrono;
  const size_t digits =
      std::min({timestamp.find_first_not_of("0123456789"), timestamp.size(), kLatest.size()});
  const std::string whole = std::string(timestamp.substr(0, digits)).append(kLatest.substr(digits));
  const auto number = [&](size_t at, unsigned least, unsigned most) {
    return std::clamp(static_cast<unsigned>((10 * (whole[at] - '0')) + whole[at + 1] - '0'), least, most);
  };
  const year_month in_month = year(std::stoi(whole.substr(0, 4))) / month(number(4, 1, 12));
  const sys_days date = in_month / day(number(6, 1, static_cast<unsigned>((in_month / last).day())));
  const sys_seconds time =
      date + hours(number(8, 0, 23)) + minutes(number(10, 0, 59)) + seconds(number(12, 0, 59));
  const std::string_view fraction = timestamp.substr(digits, 3);
  const bool has_fraction = digits == kLatest.size() && is_digits(fraction);
  return (1000 * time.time_since_epoch().count()) +
         (has_fraction ? std::stoi(std::string(fraction).append(3 - fraction.size(), '0')) : 0);
}

bool TimeRing::meets(int64_t first_ms, int64_t last_ms) const {
  const int64_t nearest_ms = std::abs(std::clamp(centre_ms, first_ms, last_ms) - centre_ms);
  return nearest_ms <= most_ms && std::max(centre_ms - first_ms, last_ms - centre_ms) >= least_ms;
}

std::vector<KeyBounds> bounds_of_ring(const std::string& prefix, const TimeRing& ring) {
  RingCover cover{prefix, ring};
  cover.visit("");
  return std::move(cover.bounds);
}

}  // namespace prefixsort
