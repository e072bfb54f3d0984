#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace prefixsort {

// Readings of some counters that only rise, in a fixed room. When that is full, it drops the reading that
// its neighbours predict best, and an old one sooner than a new one, as Visvalingam and Whyatt simplify a
// line. So idle hours shrink to nothing, last night's job keeps its shape, and sums stay exact.
class GaugeLog {
 public:
  static constexpr size_t kGauges = 9;  // see Usage in protocol/usage.proto
  using Values = std::array<double, kGauges>;

  // An error of one of `units` weighs the same in each gauge.
  GaugeLog(size_t most_readings, const Values& units) : most_readings_(most_readings), units_(units) {}

  // The time must be later than the last one.
  void add(int64_t at_ms, const Values& values);
  // Linear between readings, and level before the first and after the last.
  Values at(int64_t at_ms) const;

 private:
  struct Reading {
    int64_t at_ms = 0;
    Values values{};
    double error = 0;  // squared, if it were dropped
  };
  static Values between(const Reading& before, const Reading& after, int64_t at_ms);
  void weigh(size_t position);

  size_t most_readings_;
  Values units_;
  std::vector<Reading> readings_;
};

}  // namespace prefixsort
