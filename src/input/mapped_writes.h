#pragma once

#include <cstdint>

// A write through a memory mapping sets no time on tmpfs, and none on NFS until it is flushed.
namespace prefixsort {

enum class MappedWrites : uint8_t {
  kShowInTimes,  // or else cannot be looked for
  kNone,         // for now; on NFS, one that is let go is flushed
  kFound,
  kUnknown,  // on tmpfs, one may come and go unseen, or be another user's
};

MappedWrites find_mapped_writes(int descriptor);

}  // namespace prefixsort
