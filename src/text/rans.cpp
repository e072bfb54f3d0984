#include "text/rans.h"

#include <cmath>
#include <vector>

namespace prefixsort::text {

// Rare symbols are rounded up to one slot, and the common ones share what is left.
void scale_to_widths(std::span<uint32_t> counts, size_t total, unsigned scale_bits) {
  std::vector<uint32_t*> rarest_first;
  for (uint32_t& count : counts)
    if (count > 0) rarest_first.push_back(&count);
  std::ranges::sort(rarest_first, {}, [](uint32_t* count) { return std::pair(*count, count); });
  double slots = 1U << scale_bits;
  double weight = static_cast<double>(total) + 0.5;
  double waiting = rarest_first.size();
  for (uint32_t* count : rarest_first) {
    const double width = std::clamp(std::round(*count * slots / weight), 1.0, slots - waiting--);
    weight -= *count;
    slots -= width;
    *count = static_cast<uint32_t>(width);
  }
}

}  // namespace prefixsort::text
