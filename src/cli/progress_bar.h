#pragma once

#include <cstdint>
#include <mutex>
#include <string>

namespace prefixsort {

// One line of standard error that is redrawn in place, on a terminal only. Thread-safe.
class ProgressBar {
 public:
  enum class Unit : uint8_t { kBytes, kSteps };

  ProgressBar();
  ~ProgressBar() { clear(); }

  // `total` is 0 if unknown. Rate and time left are measured from the start of each phase.
  void show(const std::string& phase, uint64_t done, uint64_t total, Unit unit);
  void clear();

 private:
  std::string describe(uint64_t done, uint64_t total, Unit unit, int64_t now_ms) const;

  bool on_terminal_;
  std::mutex mutex_;
  std::string phase_;
  int64_t phase_start_ms_ = 0;
  uint64_t phase_start_done_ = 0;
  int64_t drawn_ms_ = 0;  // 0 while the line is blank
};

}  // namespace prefixsort
