#pragma once

#include <cstdint>

namespace prefixsort {

uint64_t process_cpu_ms();
uint64_t thread_cpu_ms();
uint64_t resident_bytes();
uint64_t peak_resident_bytes();

// Up to the hard limit.
void raise_open_file_limit();

// How the cores that this process may run on have spent their time, whoever used them.
struct CoreTicks {
  uint64_t idle = 0;
  uint64_t all = 0;
  uint64_t on_disk = 0;  // of the idle ones, while a thread waited for a disk
  unsigned cores = 0;
};
CoreTicks core_ticks();

}  // namespace prefixsort
