#pragma once

#include <cstdint>
#include <vector>

#include "base/file.h"

namespace prefixsort {

// Loopback ports for the local cluster in `owner`. They lie below the range that the kernel gives to
// outgoing connections, and stay reserved while that folder exists, so a stopped node gets its own back.
std::vector<uint16_t> reserve_ports(size_t count, const Path& owner);

}  // namespace prefixsort
