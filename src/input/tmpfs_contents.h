#pragma once

#include "input/listing/listing.h"

namespace prefixsort {

// A write through a mapping sets no time on tmpfs. So only the bytes can show that the nodes which share a
// file there have all read the same state of it.
struct TmpfsContents {
  Listing files;  // those on tmpfs
  uint64_t checksum = 0;
};

// Reads them all. `check` is called often, and may throw to stop.
TmpfsContents read_tmpfs_contents(const Listing& all, const std::function<void()>& check = [] {});

}  // namespace prefixsort
