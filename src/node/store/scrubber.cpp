#include "node/store/scrubber.h"

#include <algorithm>
#include <utility>

#include "base/haste.h"
#include "base/log.h"

namespace prefixsort {

void Scrubber::step() {
  check_due_files();
  if (!node_.store.disk().has_failed()) make_folder(node_.store.scratch());  // in case it was tidied away
}

void Scrubber::check_due_files() {
  constexpr int64_t kBytesPerMs = 4 << 10;  // 4 MB/s: a terabyte in three days
  constexpr int64_t kLeastRoundMs = 30'000;
  constexpr int64_t kCatalogRoundMs = 10'000;
  constexpr int64_t kRescanMs = 15'000;
  constexpr int64_t kCatchUpMs = 1000;
  const int64_t now_ms = steady_ms();
  // The catalogue is small and matters most, so it waits neither for a round nor for an idle node.
  if (now_ms >= catalog_due_ms_)
    catalog_due_ms_ = now_ms + kCatalogRoundMs + (10 * static_cast<int64_t>(catalog_.scrub()) / kBytesPerMs);
  if (node_.store.disk().has_failed()) return;
  node_.store.return_withheld();
  if (now_ms - rescanned_ms_ >= hastened(kRescanMs)) {
    rescanned_ms_ = now_ms;
    node_.store.rescan();
  }
  if (unchecked_.empty() && now_ms - round_started_ms_ >= hastened(kLeastRoundMs)) {
    unchecked_ = node_.store.names();
    round_started_ms_ = now_ms;
  }
  // A file is paid for in idle time before it is read. A job's brief pauses would otherwise each set off a
  // check of all of its runs, which takes the core for many seconds.
  const int64_t passed_ms = now_ms - std::exchange(stepped_ms_, now_ms);
  if (node_.tasks.count() == 0) idle_ms_ += passed_ms;
  for (; !unchecked_.empty() && node_.tasks.count() == 0; unchecked_.pop_back()) {
    try {
      const int64_t price_ms =
          1 + hastened(static_cast<int64_t>(node_.store.info(unchecked_.back()).bytes()) / kBytesPerMs);
      if (idle_ms_ < price_ms) return;
      idle_ms_ -= price_ms;
      node_.store.scrub(unchecked_.back());
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) log("scrub_failed", "{}", error.what());
      idle_ms_ = std::min(idle_ms_, kCatchUpMs);
    }
  }
  if (unchecked_.empty()) idle_ms_ = std::min(idle_ms_, kCatchUpMs);
}

}  // namespace prefixsort
