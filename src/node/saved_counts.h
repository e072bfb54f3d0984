#pragma once

#include <list>
#include <map>

#include "base/file.h"
#include "protocol/rpc.h"

namespace prefixsort {

// The counts of recent jobs on a node's disk, so that they survive its process. A job writes two files in
// turn, so a power cut leaves one whole. It takes over those of old jobs, which saves a sync of the folder.
//
//   file = checksum, seeded with the job | sized Counts message | job
//
// Numbers are varints. Up to release 0.7.0 the job was in the file's name alone, and the seed was 0. Saves
// must not overlap.
class SavedCounts {
 public:
  static constexpr size_t kJobsKept = 32;  // once they have ended; their reports have the counts by then

  explicit SavedCounts(Path folder);

  // Of the node's earlier lives.
  using Lives = std::map<uint64_t, pb::Counts>;  // by incarnation
  Lives earlier(uint64_t job) const { return earlier_.contains(job) ? earlier_.at(job) : Lives(); }
  // Durable on return. Throws kDisk. The files of open jobs are the last to be taken.
  void save(uint64_t job, const pb::Counts& counts, const std::function<bool(uint64_t job)>& is_open = {});

 private:
  struct Slot {
    Path path;
    uint64_t job = 0;  // if this life has written it
    bool has_durable_name = false;
  };
  std::list<Slot>::iterator slot_for(uint64_t job, const std::function<bool(uint64_t)>& is_open);

  Path folder_;
  std::map<uint64_t, Lives> earlier_;  // by job
  std::list<Slot> slots_;              // the one that was written last comes last
};

}  // namespace prefixsort
