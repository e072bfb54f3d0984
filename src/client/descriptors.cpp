#include "client/descriptors.h"

#include <algorithm>

#include "base/usage.h"
#include "sorter/machine.h"

namespace prefixsort {

size_t connections_per_lane() {
  raise_open_file_limit();
  return spare_descriptors() / 2;
}

// A transfer has a few files open. It also needs its connection to last between two calls, since a node
// drops an upload whose connection closes, so transfers leave half of the connections idle.
size_t transfer_threads(size_t most) {
  return std::clamp<size_t>(connections_per_lane() / 2, 1, std::clamp<size_t>(usable_cores(), 4, most));
}

}  // namespace prefixsort
