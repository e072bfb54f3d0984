#pragma once

#include <cstdint>

namespace prefixsort {

uint64_t process_cpu_ms();
uint64_t thread_cpu_ms();
uint64_t resident_bytes();
uint64_t peak_resident_bytes();

}  // namespace prefixsort
