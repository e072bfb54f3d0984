#pragma once

#include <cstdint>
#include <map>

namespace prefixsort {

uint64_t process_cpu_ms();
uint64_t thread_cpu_ms();
uint64_t resident_bytes();
uint64_t peak_resident_bytes();
// For each of this process's threads: how long it has run, or waited for a core.
std::map<int, uint64_t> thread_ready_ms();

// What this process has had block devices move, so not what the page cache gave it.
struct DiskBytes {
  uint64_t read = 0;
  uint64_t written = 0;
};
DiskBytes process_disk_bytes();

// Up to the hard limit.
void raise_open_file_limit();

// How the cores that this process may run on have spent their time, whoever used them.
struct CoreTicks {
  uint64_t idle = 0;
  uint64_t all = 0;
  uint64_t on_disk = 0;  // of the idle ones, while a thread waited for a disk
  unsigned cores = 0;
  uint64_t stolen = 0;  // by a hypervisor
};
CoreTicks core_ticks();

}  // namespace prefixsort
