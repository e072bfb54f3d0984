#include "node/store/scrub_pace.h"

#include <algorithm>

#include "base/haste.h"
#include "node/store/check_log.h"

namespace prefixsort {
namespace {

constexpr double kGentleShare = 1.0 / 20;
constexpr uint64_t kOpeningBytes = 4 << 10;  // what an empty file counts as
constexpr int64_t kLeastAgeMs = 30'000;
// An idle node reads at least 4 MB/s, so a small store is checked far more often than daily.
constexpr uint64_t kIdleBytesPerHour = uint64_t{3600} * (4 << 20);

// Aims at nine tenths of the period, since the disk may slow down.
double share_to_finish(double work_ms, int64_t age_ms, int64_t period_ms) {
  const int64_t left_ms = (hastened(period_ms) / 10 * 9) - age_ms;
  return work_ms / std::max(work_ms, static_cast<double>(left_ms));
}

}  // namespace

double ScrubPace::price_ms(uint64_t bytes) const {
  return static_cast<double>(bytes + kOpeningBytes) * read_ms_ / read_bytes_;
}

void ScrubPace::plan(std::vector<AgedFile> files) {
  std::ranges::sort(files, std::greater(), &AgedFile::age_ms);
  turns_.clear();
  since_plan_ms_ = 0;
  double work_ms = 0;
  for (const AgedFile& file : files) {
    work_ms += price_ms(file.bytes);
    const double daily = std::min(kGentleShare, share_to_finish(work_ms, file.age_ms, kCheckPeriodMs));
    turns_.push_back({file, std::max(daily, share_to_finish(work_ms, file.age_ms, kLongestCheckPeriodMs))});
  }
  for (size_t at = turns_.size(); at > 1; --at)
    turns_[at - 2].share = std::max(turns_[at - 2].share, turns_[at - 1].share);
}

void ScrubPace::pass_time(int64_t ms, bool is_idle) {
  since_plan_ms_ += ms;
  if (turns_.empty()) return;
  const double least =
      is_idle ? price_ms(kIdleBytesPerHour) / static_cast<double>(1 + hastened(3600'000)) : 0;
  // Time that was not needed is not saved up for a burst.
  credit_ms_ = std::min(credit_ms_, price_ms(turns_.front().bytes)) +
               (std::max(least, turns_.front().share) * static_cast<double>(ms));
}

std::optional<FileKey> ScrubPace::due() const {
  if (turns_.empty()) return std::nullopt;
  const Turn& next = turns_.front();
  const bool is_paid = next.share >= 1 || credit_ms_ >= price_ms(next.bytes);
  return is_paid && next.age_ms + since_plan_ms_ >= hastened(kLeastAgeMs) ? std::optional(next.key)
                                                                          : std::nullopt;
}

void ScrubPace::note_read(double took_ms, bool has_passed) {
  constexpr double kMemoryMs = 60'000;
  const uint64_t bytes = turns_.front().bytes;
  turns_.pop_front();
  credit_ms_ = std::max(0.0, credit_ms_ - (has_passed ? price_ms(bytes) : took_ms));
  if (!has_passed) return;
  const double kept = kMemoryMs / (kMemoryMs + took_ms);
  read_bytes_ = (kept * read_bytes_) + static_cast<double>(bytes + kOpeningBytes);
  read_ms_ = (kept * read_ms_) + took_ms;
}

}  // namespace prefixsort
