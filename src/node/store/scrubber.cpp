#include "node/store/scrubber.h"

#include <utility>

#include "base/haste.h"
#include "base/log.h"

namespace prefixsort {
namespace {

constexpr int64_t kRescanMs = 15'000;

}  // namespace

void Scrubber::step() {
  constexpr int64_t kCatalogRoundMs = 10'000;
  constexpr int64_t kCatalogBytesPerMs = 400;
  constexpr int64_t kSavingGapMsPerFile = 10;  // so the log of checks takes 5 KB/s at most
  const int64_t now_ms = steady_ms();
  // The catalogue is small and matters most, so it has a round of its own.
  if (now_ms >= catalog_due_ms_)
    catalog_due_ms_ =
        now_ms + kCatalogRoundMs + (static_cast<int64_t>(catalog_.scrub()) / kCatalogBytesPerMs);
  if (node_.store.disk().has_failed()) return;
  node_.store.return_withheld();
  if (!files_) files_ = std::ssize(node_.store.survey_checks());  // for the first heartbeats
  if (now_ms - rescanned_ms_ >= hastened(kRescanMs)) {
    rescanned_ms_ = now_ms;
    std::vector<AgedFile> files = node_.store.survey_checks();
    files_ = std::ssize(files);
    pace_.plan(std::move(files));
    node_.store.rescan();
  }
  pace_.pass_time(now_ms - std::exchange(stepped_ms_, now_ms), node_.tasks.count() == 0);
  check_due_files();
  if (node_.store.disk().has_failed()) return;
  make_folder(node_.store.scratch());      // in case it was tidied away
  if (!catalog_.has_joined_any()) return;  // the folder may be another cluster's
  if (now_ms - saved_ms_ < *files_ * kSavingGapMsPerFile) return;
  saved_ms_ = now_ms;
  node_.store.save_checks();
}

void Scrubber::check_due_files() {
  for (auto file = pace_.due(); file; file = pace_.due()) {
    const int64_t began_us = steady_us();
    bool has_passed = false;
    try {
      has_passed = node_.store.passes_scrub(*file);
    } catch (const Error& error) {
      log("scrub_failed", "{}", error.what());
    }
    pace_.note_read(static_cast<double>(steady_us() - began_us) / 1000, has_passed);
    if (steady_ms() - stepped_ms_ >= kRescanMs) return;  // the rest of `step` is due
  }
}

}  // namespace prefixsort
