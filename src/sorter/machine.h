#pragma once

#include <cstddef>
#include <cstdint>

namespace prefixsort {

// What this process may use, after its affinity, control group and resource limits.
size_t usable_cores();
uint64_t usable_memory_bytes();
uint64_t physical_memory_bytes();
// How many inputs may be open at once, leaving room for scratch files.
size_t spare_descriptors();

}  // namespace prefixsort
