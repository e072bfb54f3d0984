#pragma once

#include <array>
#include <atomic>
#include <cstddef>

namespace prefixsort {

// Keeps freed blocks of 1 to 512 KiB by size class, in front of malloc. glibc files free blocks of those
// sizes in sorted lists, and walking them took a twelfth of a large job's CPU: see journal/data-path.md.
// Thread-safe without a lock, so a thread that has lost its core holds up no other, and a fork is safe.
class BlockCache {
 public:
  static constexpr size_t kClasses = 73;

  // Until this is called, blocks are not rounded up and none is kept.
  void keep_up_to(size_t bytes) { class_bytes_.store(bytes / kClasses, std::memory_order_relaxed); }
  // From now on, the heap's free pages go back to the system whenever the process nears this much memory.
  void trim_near(size_t bytes) { limit_bytes_.store(bytes, std::memory_order_relaxed); }

  // As malloc and free, whose blocks these are.
  void* allocate(size_t bytes);
  void release(void* block);
  // Frees all that is kept.
  void clear();

 private:
  using Slots = std::array<std::atomic<void*>, 16>;

  void* allocate_anew(size_t bytes);

  std::atomic<size_t> class_bytes_ = 0;
  std::atomic<size_t> limit_bytes_ = 0;
  std::array<Slots, kClasses> kept_{};
  std::atomic<size_t> unchecked_bytes_ = 0;       // allocated since the last look at the resident size
  std::atomic<size_t> least_resident_bytes_ = 0;  // since the last trim
};

// The program's `new` and `delete` use this one (cli/allocation.cpp).
inline constinit BlockCache block_cache;

// Returns the heap's free pages to the system. It locks the heap for a while.
void trim_heap();

}  // namespace prefixsort
