#include "cli/progress_bar.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include "base/clock.h"
#include "base/duration.h"
#include "base/size.h"
#include "cli/terminal.h"

namespace prefixsort {
namespace {

constexpr int64_t kRedrawEveryMs = 100;
constexpr int64_t kEstimateAfterMs = 500;
constexpr size_t kBarWidth = 24;

size_t terminal_width() {
  winsize size{};
  return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

void draw(const std::string& line) {
  static_cast<void>(
      std::fputs(("\r" + printable(line).substr(0, terminal_width() - 1) + "\x1b[K").c_str(), stderr));
}

}  // namespace

ProgressBar::ProgressBar() : on_terminal_(::isatty(STDERR_FILENO) == 1) {}

void ProgressBar::show(const std::string& phase, uint64_t done, uint64_t total, Unit unit) {
  if (!on_terminal_) return;
  const std::lock_guard lock(mutex_);
  const int64_t now_ms = steady_ms();
  if (phase != phase_) {
    phase_ = phase;
    phase_start_ms_ = now_ms;
    phase_start_done_ = done;
  } else if (now_ms - drawn_ms_ < kRedrawEveryMs) {
    return;
  }
  drawn_ms_ = now_ms;
  draw(describe(done, total, unit, now_ms));
}

void ProgressBar::clear() {
  const std::lock_guard lock(mutex_);
  if (drawn_ms_ != 0) draw("");
  drawn_ms_ = 0;
}

std::string ProgressBar::describe(uint64_t done, uint64_t total, Unit unit, int64_t now_ms) const {
  std::string line = fmt::format("{:10}", phase_);
  if (total > 0) {
    const double share = std::min(1.0, static_cast<double>(done) / static_cast<double>(total));
    const std::string filled(static_cast<size_t>(share * kBarWidth), '#');
    line += fmt::format(" [{:.<{}}] {:3.0f}%", filled, kBarWidth, 100 * share);
  } else if (unit == Unit::kBytes) {
    line += " " + format_size(done);
  }
  const int64_t elapsed_ms = now_ms - phase_start_ms_;
  if (elapsed_ms < kEstimateAfterMs || done <= phase_start_done_) return line;
  const double per_ms = static_cast<double>(done - phase_start_done_) / static_cast<double>(elapsed_ms);
  if (unit == Unit::kBytes) line += fmt::format("  {}/s", format_size(static_cast<uint64_t>(per_ms * 1000)));
  if (total > done) {
    line += fmt::format("  {} left",
                        format_duration(static_cast<int64_t>(static_cast<double>(total - done) / per_ms)));
  }
  return line;
}

}  // namespace prefixsort
