#include "node/scrubber.h"

#include "base/haste.h"
#include "base/log.h"

namespace prefixsort {

void Scrubber::step() {
  constexpr int64_t kBytesPerMs = 4 << 10;  // 4 MB/s: a terabyte in three days
  constexpr int64_t kLeastRoundMs = 30'000;
  constexpr int64_t kCatalogRoundMs = 10'000;
  constexpr int64_t kCatchUpMs = 1000;
  const int64_t now_ms = steady_ms();
  // The catalogue is small and matters most, so it waits neither for a round nor for an idle node.
  if (now_ms >= catalog_due_ms_)
    catalog_due_ms_ = now_ms + kCatalogRoundMs + (10 * static_cast<int64_t>(catalog_.scrub()) / kBytesPerMs);
  make_folder(node_.store.scratch());  // in case someone has tidied it away
  if (unchecked_.empty() && now_ms - round_started_ms_ >= hastened(kLeastRoundMs)) {
    unchecked_ = node_.store.names();
    round_started_ms_ = now_ms;
  }
  due_ms_ = std::max(due_ms_, now_ms - kCatchUpMs);
  for (; !unchecked_.empty() && due_ms_ <= now_ms && node_.tasks.count() == 0; unchecked_.pop_back()) {
    try {
      due_ms_ +=
          1 + hastened(static_cast<int64_t>(node_.store.info(unchecked_.back()).bytes()) / kBytesPerMs);
      node_.store.scrub(unchecked_.back());
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) log("scrub_failed", "{}", error.what());
    }
  }
}

}  // namespace prefixsort
