#pragma once

#include <array>
#include <mutex>

#include "sorter/dealer.h"
#include "sorter/sample_spacer.h"

namespace prefixsort {

// Picks unsorted lines for the planner, each with a guess of the front-coded bytes that it stands for. A
// repeated key takes next to none. Thread-safe.
class WeighedSample {
 public:
  // Each byte that it is shown stands for `scale` bytes of the input.
  WeighedSample(uint64_t step_bytes, TakeSampleKey take, double scale = 1)
      : picker_{step_bytes}, take_(std::move(take)), scale_(scale) {}

  void draw_from(std::string_view lines) {
    const std::scoped_lock lock(mutex_);
    const char* last = nullptr;
    picker_.pick(lines, [&](std::string_view key) {
      if (std::exchange(last, key.data()) == key.data()) return;  // a long line is picked many times
      const uint64_t hash = checksum(key);
      const auto bytes = static_cast<double>(std::max(picker_.step_bytes, key.size()));
      if (std::exchange(recent_[hash % recent_.size()], hash) != hash)
        take_(key, static_cast<uint64_t>(0.75 * scale_ * bytes));
    });
  }

 private:
  std::mutex mutex_;
  LinePicker picker_;
  const TakeSampleKey take_;
  const double scale_;
  std::array<uint64_t, 1024> recent_{};
};

}  // namespace prefixsort
