#pragma once

#include <functional>
#include <utility>

#include "strings/entry.h"

namespace prefixsort {

using TakeSampleKey = std::function<void(std::string_view key, uint64_t weight_bytes)>;

// Picks keys of a sorted sequence at even steps of front-coded bytes, and its first key however short it is.
class SampleSpacer {
 public:
  explicit SampleSpacer(TakeSampleKey take, uint64_t step_bytes = 16 << 10)
      : take_(std::move(take)), step_bytes_(step_bytes) {}

  [[gnu::always_inline]] void pass(const Entry& entry) {
    passed_bytes_ += entry.key.size() - entry.lcp + 2;
    if (passed_bytes_ >= due_bytes_) [[unlikely]]
      pick(entry.key.substr(0, entry.lcp + kMostSuffixBytes));
  }

 private:
  static constexpr size_t kMostSuffixBytes = 64 << 10;  // so that huge keys are seldom copied whole

  void pick(std::string_view key) {
    // Each sequence has its own phase, or like ones would all pick their keys at the same places.
    if (due_bytes_ == 0) passed_bytes_ += checksum(key) % step_bytes_;
    const uint64_t weight_bytes = passed_bytes_ - (passed_bytes_ % step_bytes_);
    if (take_) take_(key, std::max<uint64_t>(weight_bytes, 1));
    passed_bytes_ -= weight_bytes;
    due_bytes_ = step_bytes_;
  }

  TakeSampleKey take_;
  uint64_t step_bytes_;
  uint64_t passed_bytes_ = 0;
  uint64_t due_bytes_ = 0;
};

}  // namespace prefixsort
