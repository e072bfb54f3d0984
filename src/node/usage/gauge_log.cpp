#include "node/usage/gauge_log.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace prefixsort {

GaugeLog::Values GaugeLog::between(const Reading& before, const Reading& after, int64_t at_ms) {
  const double share =
      static_cast<double>(at_ms - before.at_ms) / static_cast<double>(after.at_ms - before.at_ms);
  Values values{};
  std::ranges::transform(before.values, after.values, values.begin(),
                         [&](double from, double to) { return std::lerp(from, to, share); });
  return values;
}

void GaugeLog::weigh(size_t position) {
  if (position == 0 || position + 1 >= readings_.size()) return;
  Reading& reading = readings_[position];
  const Values guess = between(readings_[position - 1], readings_[position + 1], reading.at_ms);
  reading.error = 0;
  for (size_t gauge = 0; gauge < kGauges; ++gauge)
    reading.error += std::pow((guess[gauge] - reading.values[gauge]) / units_[gauge], 2);
}

void GaugeLog::add(int64_t at_ms, const Values& values) {
  invariant(readings_.empty() || at_ms > readings_.back().at_ms, "readings come in order");
  if (readings_.size() >= most_readings_) {
    const auto worth = [&](const Reading& one) { return one.error / static_cast<double>(at_ms - one.at_ms); };
    const auto least = std::ranges::min_element(readings_.begin() + 1, readings_.end() - 1, {}, worth);
    const auto position = static_cast<size_t>(least - readings_.begin());
    readings_.erase(least);
    weigh(position - 1);
    weigh(position);
  }
  readings_.push_back({at_ms, values});
  if (readings_.size() > 2) weigh(readings_.size() - 2);
}

GaugeLog::Values GaugeLog::at(int64_t at_ms) const {
  if (readings_.empty()) return {};
  const auto after = std::ranges::upper_bound(readings_, at_ms, {}, &Reading::at_ms);
  if (after == readings_.begin()) return readings_.front().values;
  return after == readings_.end() ? readings_.back().values : between(after[-1], *after, at_ms);
}

}  // namespace prefixsort
