#pragma once

#include <deque>
#include <mutex>
#include <set>
#include <span>

#include "base/node_id.h"
#include "input/listing/file_list.h"

namespace prefixsort {

// A node's folder of the lists of running jobs' files: `JOB/NODE`. They are not synced, since other nodes
// have copies, and a list counts only if it has the fingerprint in the catalogue. Thread-safe.
class ListStore {
 public:
  static constexpr size_t kPageBytes = 256 << 10;

  explicit ListStore(Path folder);

  // A disk that is full or has failed only leaves one copy fewer.
  void write(uint64_t job, NodeId node, const FileList& list);
  // The last is shorter than `kPageBytes`. Throws kMissing.
  std::string read_page(uint64_t job, NodeId node, uint64_t page) const;

  // These do not touch the disk. The next `sweep` does.
  void forget(uint64_t job);
  void forget_all_but(std::span<const uint64_t> jobs);
  bool has_ended(uint64_t job);
  void sweep();

 private:
  Path folder_of(uint64_t job) const;

  const Path folder_;
  std::mutex mutex_;
  std::set<uint64_t> jobs_;
  std::set<uint64_t> unwanted_;
  std::deque<uint64_t> ended_;  // the latest, since a slow listing may outlast its job
};

}  // namespace prefixsort
