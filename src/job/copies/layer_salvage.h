#pragma once

#include <map>
#include <set>

#include "job/file_index.h"
#include "job/world.h"

namespace prefixsort {

// For ranges of which no node has a whole copy. Where a delta is set aside for want of a layer below it, this
// has that layer sent by any node that can read it. The delta then counts again, if it is sound itself.
class LayerSalvage {
 public:
  LayerSalvage(const World& world, const FileIndex& index) : world_(world), index_(index) {}

  // At most one copy to each node at a time.
  std::vector<NodeCommand> advance();
  // Whether the last `advance` left a node that is taking a copy, or resting after a failed one.
  bool is_busy() const { return !busy_until_ms_.empty(); }

 private:
  std::optional<PlacedFile> find_readable(uint64_t job, uint64_t id) const;
  std::optional<PlacedFile> find_missing_layer(NodeId node, const FileKey& set_aside) const;

  const World& world_;
  const FileIndex& index_;
  std::map<NodeId, int64_t> busy_until_ms_;
  // Set-aside files whose layer did not arrive. Their node's others get a turn before they get another.
  std::map<NodeId, std::set<uint64_t>> failed_;
};

}  // namespace prefixsort
