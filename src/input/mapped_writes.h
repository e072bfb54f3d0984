#pragma once

#include <cstdint>

// A write through a memory mapping sets no time on tmpfs, and none on NFS until it is flushed.
namespace prefixsort {

enum class MappedWrites : uint8_t {
  kShowInTimes,  // or else cannot be looked for
  kNone,         // for now
  kFound,
  kUnknown,  // on tmpfs, for a file of another user
};

MappedWrites find_mapped_writes(int descriptor);

}  // namespace prefixsort
