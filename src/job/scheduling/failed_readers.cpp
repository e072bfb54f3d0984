#include "job/scheduling/failed_readers.h"

namespace prefixsort {

// A machine with trouble of its own fails its own share first, so it is known before it gets another's.
bool FailedReaders::note_sort(NodeId node, const Ids& splits) {
  const bool is_new = machines_.insert(world_.machine(node)).second;
  bool failed_before = false;
  for (const uint64_t split : splits) failed_before |= !splits_.insert(split).second;
  return (is_new && failed_before) || are_half();
}

// Then the others may be the ones that see the wrong files.
bool FailedReaders::are_half() const {
  std::set<uint32_t> all = machines_;
  for (NodeId node = 0; node < world_.nodes.size(); ++node) {
    if (world_.keeps(node)) all.insert(world_.machine(node));
  }
  return 2 * machines_.size() >= all.size();
}

}  // namespace prefixsort
