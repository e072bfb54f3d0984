#include "format/legacy/landmarks.h"

#include <utility>

namespace prefixsort {

BlockSpan Landmarks::narrow(std::string_view key, uint64_t blocks,
                            const std::function<std::string(uint64_t)>& first_key) {
  constexpr size_t kNodes = 512;
  BlockSpan span{0, blocks};
  std::unique_lock lock(mutex_);
  if (!std::exchange(searched_, true)) return span;  // many files are opened for one search
  tree_.resize(kNodes);
  for (size_t node = 1; node < kNodes && span.begin + 1 < span.end;) {
    const uint64_t middle = span.begin + ((span.end - span.begin) / 2);
    Landmark& landmark = tree_[node];
    std::string_view known(landmark.start.data(), landmark.size);
    std::string whole;
    if (known.empty() || (known.size() == landmark.start.size() && key.starts_with(known))) {
      lock.unlock();
      known = whole = first_key(middle);
      lock.lock();
      landmark.size = static_cast<uint8_t>(known.copy(landmark.start.data(), landmark.start.size()));
    }
    const bool is_past = known > key;
    (is_past ? span.end : span.begin) = middle;
    node = (2 * node) + (is_past ? 0 : 1);
  }
  return span;
}

}  // namespace prefixsort
