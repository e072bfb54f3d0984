#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// The cluster file as it is now, so that nodes can be added and drained while the others run. Thread-safe.
class ClusterWatch {
 public:
  explicit ClusterWatch(ClusterFile file);

  std::shared_ptr<const ClusterFile> get() const;
  // Reads the file again if it has changed. A broken file, or one that drops nodes, is logged and ignored.
  void poll();
  // Goes by this file from now on, even if it is not on disk. Throws if it drops nodes or is older.
  void follow(ClusterFile file);
  // A revision that the cluster has, whether or not this host manages to store it.
  void note_revision(uint64_t revision) { known_revision_ = revision; }
  // Whether that revision is not yet both stored and followed.
  bool is_behind() const { return std::min<uint64_t>(get()->revision, stored_revision_) < known_revision_; }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterFile> current_;
  std::atomic<uint64_t> known_revision_ = 0;
  std::atomic<uint64_t> stored_revision_ = 0;
  std::mutex poll_mutex_;
  std::vector<uint64_t> version_;
};

}  // namespace prefixsort
