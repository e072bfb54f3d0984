#pragma once

#include "client/exporting/export_table.h"

namespace prefixsort {

// How many parts one node writes at once.
inline unsigned export_slots(const ClusterFile& cluster) {
  constexpr uint64_t kNodeBytesPerSlot = 96 << 20;
  return static_cast<unsigned>(
      std::clamp<uint64_t>(cluster.memory_bytes / kNodeBytesPerSlot, 1, cluster.threads));
}

// Has the nodes write the table to a folder that they share, or to S3. No key passes through this client. It
// only hands out the steps: one node opens the draft, all write parts, and one publishes. The parts that an
// earlier try has finished are kept.
Exported export_on_nodes(TableSet& tables, const ExportOptions& options);

}  // namespace prefixsort
