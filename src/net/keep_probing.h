#pragma once

#include "net/network.h"

namespace prefixsort {

// Has the kernel probe the call's connection every few seconds while it is idle, and keep it through this
// much silence. So it closes sooner only if the other end has dropped it, as a machine has that comes back
// from a power cut. Only for a Network's handler, on that thread.
void keep_probing(const Incoming& call, uint64_t limit_ms);

}  // namespace prefixsort
