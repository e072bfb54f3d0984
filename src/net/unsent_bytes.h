#pragma once

#include "net/meter.h"

namespace prefixsort {

// What the meter has of a job's sorting and replication, and the kernel has yet to send. It may never leave.
// `with_copies` adds its other counters. Only for a Network's handler, on that thread.
Traffic unsent_bytes(uint64_t job, bool with_copies);
// For a job that is over, closes the connections on which the peer takes no more of its exchange. Likewise.
void drop_stalled_exchange(uint64_t job);

}  // namespace prefixsort
