#pragma once

#include "input/listing/listing.h"

namespace prefixsort {

// What stays of a file that is seen through FUSE, which may make up its inode and its time of change, and
// round its times.
struct FileLook {
  uint64_t bytes = 0;
  uint64_t modified_ns = 0;
  uint64_t changed_ns = 0;  // 0 if it may be made up
  // Hashes.
  uint32_t path = 0;
  uint32_t real_path = 0;
  uint64_t ends = 0;  // of the first and last bytes
};

FileLook look_at(const Listing& files, const ListedFile& file);
// Whether the look may be that of this file, from another host. A copy that no time gives away passes too.
bool has_look(const Listing& files, const ListedFile& file, const FileLook& look);

}  // namespace prefixsort
