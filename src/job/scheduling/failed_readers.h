#pragma once

#include <set>

#include "job/world.h"
#include "protocol/ids.h"

namespace prefixsort {

// The machines that have failed to list or read a job's shared input. Each may be at fault itself, as with a
// broken mount or a stale key, so others take its work.
class FailedReaders {
 public:
  explicit FailedReaders(const World& world) : world_(world) {}

  bool contains(NodeId node) const { return machines_.contains(world_.machine(node)); }
  void pass_over(NodeId node) { machines_.insert(world_.machine(node)); }
  // Returns whether the input is at fault.
  bool note_sort(NodeId node, const Ids& splits);

 private:
  bool are_half() const;

  const World& world_;
  std::set<uint32_t> machines_;
  std::set<uint64_t> splits_;
};

}  // namespace prefixsort
