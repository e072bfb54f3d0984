#pragma once

#include "net/meter.h"

namespace prefixsort {

// What the meter has of a job's sorting and replication, and the kernel has yet to send. It may never leave.
// Only for a Network's handler, on that thread.
Traffic unsent_bytes(uint64_t job);

}  // namespace prefixsort
