#include "node/store/scrub_pace.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "node/store/check_log.h"

namespace prefixsort {
namespace {

struct Seen {
  double oldest_days = 0;
  double share = 0;  // of the time, spent reading
};

// Three weeks on a node that is never idle, and restarts every five hours.
Seen simulate(uint64_t stored_bytes, uint64_t bytes_per_ms) {
  constexpr uint64_t kFiles = 400;
  constexpr int64_t kStepMs = 120'000;
  constexpr int64_t kLifeMs = 5 * 3600'000;
  std::mt19937_64 random(1);
  std::vector<AgedFile> files;
  for (uint64_t id = 0; id < kFiles; ++id)
    files.push_back({{id, pb::KIND_SEGMENT, 0, 0}, random() % (2 * stored_bytes / kFiles)});
  ScrubPace pace;
  int64_t now_ms = 0;
  int64_t reading_ms = 0;
  int64_t oldest_ms = 0;
  const auto wait = [&](int64_t ms) {
    now_ms += ms;
    for (AgedFile& file : files) oldest_ms = std::max(oldest_ms, file.age_ms += ms);
  };
  for (int64_t stepped_ms = 0; now_ms < 21 * kCheckPeriodMs; wait(kStepMs)) {
    if (now_ms / kLifeMs != stepped_ms / kLifeMs) pace = {};
    pace.plan(files);
    pace.pass_time(now_ms - std::exchange(stepped_ms, now_ms), false);
    for (auto key = pace.due(); key && now_ms - stepped_ms < kStepMs; key = pace.due()) {
      AgedFile& file = files[std::get<0>(*key)];
      const auto took_ms = static_cast<int64_t>(file.bytes / bytes_per_ms);
      wait(took_ms);
      reading_ms += took_ms;
      file.age_ms = 0;
      pace.note_read(static_cast<double>(took_ms), true);
    }
  }
  const Seen seen{static_cast<double>(oldest_ms) / kCheckPeriodMs,
                  static_cast<double>(reading_ms) / static_cast<double>(now_ms)};
  fmt::print("oldest check {:.2f} days, share {:.4f}\n", seen.oldest_days, seen.share);
  return seen;
}

constexpr uint64_t kTerabyte = 1'000'000'000'000;

TEST(ScrubPaceTest, FinishesEachDayIfATwentiethOfTheTimeAllows) {
  const Seen seen = simulate(kTerabyte, 1'000'000);
  EXPECT_LE(seen.oldest_days, 1);
  EXPECT_LT(seen.share, 0.025);  // one pass a day is 0.012
}

TEST(ScrubPaceTest, TakesNoMoreThanATwentiethIfSevenDaysAllow) {
  const Seen seen = simulate(kTerabyte, 100'000);
  EXPECT_LT(seen.oldest_days, 3);
  EXPECT_LT(seen.share, 0.051);
}

TEST(ScrubPaceTest, AlwaysFinishesInSevenDays) {
  const Seen seen = simulate(10 * kTerabyte, 80'000);
  EXPECT_LE(seen.oldest_days, 7);
  EXPECT_LT(seen.share, 0.45);  // one pass a week is 0.21
}

}  // namespace
}  // namespace prefixsort
