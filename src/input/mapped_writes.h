#pragma once

#include <cstdint>
#include <memory>
#include <mutex>

#include "base/file.h"

// A write through a memory mapping sets no time on tmpfs, and none on NFS until it is flushed.
namespace prefixsort {

enum class MappedWrites : uint8_t {
  kShowInTimes,  // or else cannot be looked for
  kNone,         // for now; on NFS, one that is let go is flushed
  kFound,
  kUnknown,  // on tmpfs, one may come and go unseen, or be another user's
};

MappedWrites find_mapped_writes(int descriptor);

// On a file server's disk, a mapping sets the times when it changes a clean page, and can then change it
// unseen until Linux cleans it, about half a minute later. So this is true of a server's file that is still
// new.
bool may_be_mapped_on_server(int descriptor, uint64_t changed_ns);

// Proves that nobody has had a file open for writing, and so that nobody has mapped it. A writer that is
// still there prevents a lease, and one that has gone has left an event with inotify.
class WriterWatch {
 public:
  // Null if the file has a writer now, or the kernel grants no lease or watch.
  static std::shared_ptr<WriterWatch> start(int descriptor);

  bool has_seen_writer(int descriptor);

 private:
  File events_;
  std::mutex mutex_;  // duplicates of a descriptor share one lease
};

}  // namespace prefixsort
