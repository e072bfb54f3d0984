#pragma once

#include "cluster/etcd/etcd_program.h"

namespace prefixsort {

// etcd exits if it cannot write a snapshot or begin a log file, and no table can be removed without it. This
// holds space for both in the member's folder, and gives it up as etcd needs it.
class EtcdReserve {
 public:
  // Call while the member serves.
  void refill(const Path& folder) const;
  // Takes just enough for a restart, which leaves room for the other processes that start on that disk.
  void begin(const Path& folder) const;
  // Call when etcd has exited. Returns whether it lacked space, and has been given some.
  bool make_room(const Path& folder, const EtcdRun& ended);

 private:
  uint64_t step_bytes_ = 0;
  int64_t hands_off_until_ms_ = 0;
};

// Deletes the empty files that etcd allocates ahead for its log, of 64 MB each. It must not be running.
void delete_unused_logs(const Path& folder);

}  // namespace prefixsort
