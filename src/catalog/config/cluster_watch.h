#pragma once

#include <memory>
#include <mutex>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// The cluster file as it is now, so that nodes can be added and drained while the others run. In a node's
// process that is the agreed one, and elsewhere the one on disk. Thread-safe.
class ClusterWatch {
 public:
  explicit ClusterWatch(ClusterFile file);

  std::shared_ptr<const ClusterFile> get() const;
  // Reads the file again if it has changed. A broken file, or one that drops nodes, is logged and ignored.
  void poll();

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterFile> current_;
  std::mutex poll_mutex_;
  std::vector<uint64_t> version_;
};

}  // namespace prefixsort
