#pragma once

#include <cstddef>

// How a client shares out its file descriptors, so that any cluster can be used under any `ulimit -n`:
// half for connections, and half for the files of its transfers.
namespace prefixsort {

// Raises the process's limit on open files as far as it may first.
size_t connections_per_lane();

// How many parts to export or chunks to load at once.
size_t transfer_threads(size_t most);

}  // namespace prefixsort
