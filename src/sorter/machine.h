#pragma once

#include <cstddef>
#include <cstdint>

namespace prefixsort {

// What this process may use, after its affinity, control group and resource limits.
size_t usable_cores();
uint64_t usable_memory_bytes();
uint64_t physical_memory_bytes();
// Whether files of this size should pass through the page cache and not stay in it. The next ones then reuse
// their pages, while on a virtual machine a page that has not been used lately costs as much as sorting it.
inline bool crowds_cache(uint64_t file_bytes, uint64_t free_bytes) { return 10 * file_bytes > free_bytes; }
// How long this thread has slept: neither run, nor waited for a core. Only differences have a meaning.
int64_t thread_asleep_ms();
// How many inputs may be open at once, leaving room for scratch files.
size_t spare_descriptors();

// Under `ulimit -v` or `-d`, each thread's stack and malloc arena count in full, though little of them is
// used. This keeps both within the half of the limit that `usable_memory_bytes` leaves, and returns the
// most threads that may run. Call it before any thread starts.
size_t fit_threads_to_address_space();

}  // namespace prefixsort
