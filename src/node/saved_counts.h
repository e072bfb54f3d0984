#pragma once

#include <map>

#include "base/file.h"
#include "protocol/rpc.h"

namespace prefixsort {

// The counts of recent jobs on a node's disk, so that they survive its process. Each life of the node has two
// files a job, JOB-INCARNATION-0 and -1, and writes them in turn, so a power cut leaves one whole. A file is
// a checksum and a size, as varints, and a Counts message. Saves must not overlap.
class SavedCounts {
 public:
  static constexpr size_t kJobsKept = 32;  // once they have ended; their reports have the counts by then

  explicit SavedCounts(Path folder);

  // Of the node's earlier lives.
  using Lives = std::map<uint64_t, pb::Counts>;  // by incarnation
  Lives earlier(uint64_t job) const { return earlier_.contains(job) ? earlier_.at(job) : Lives(); }
  // Durable on return. Throws kDisk.
  void save(uint64_t job, const pb::Counts& counts);

 private:
  void remove_oldest() const;

  Path folder_;
  std::map<uint64_t, Lives> earlier_;   // by job
  std::map<uint64_t, unsigned> saves_;  // by job
};

}  // namespace prefixsort
