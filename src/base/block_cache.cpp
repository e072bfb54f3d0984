#include "base/block_cache.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <span>

#include "base/usage.h"

namespace prefixsort {
namespace {

constexpr unsigned kLeastBits = 10;
constexpr unsigned kStepBits = 3;  // eight classes to each doubling

// With room for a little more than a round size, because many buffers are padded.
constexpr size_t kSpareBytes = 136;

constexpr size_t size_of_class(size_t number) {
  const size_t steps = (1U << kStepBits) + (number % (1U << kStepBits));
  return (steps << (kLeastBits - kStepBits + (number >> kStepBits))) + kSpareBytes;
}

// The largest class that such a block can serve.
size_t class_within(size_t bytes) {
  const unsigned bits = std::bit_width(bytes - kSpareBytes) - 1;
  return ((bits - kLeastBits) << kStepBits) +
         (((bytes - kSpareBytes) >> (bits - kStepBits)) % (1U << kStepBits));
}

constexpr size_t kLeastBytes = size_of_class(0);
constexpr size_t kMostBytes = size_of_class(BlockCache::kClasses - 1);

// The kernel maps the neighbours of each page that is touched, so a node comes to hold nearly all of the
// program. What it still runs comes back from the page cache.
int release_code(dl_phdr_info* object, size_t /*size*/, void* /*unused*/) {
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
    const size_t lead_bytes = start % ::getpagesize();
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    ::madvise(reinterpret_cast<void*>(start - lead_bytes), lead_bytes + segment.p_memsz, MADV_DONTNEED);
  }
  return 1;  // the first object is the program
}

}  // namespace

// NOLINTBEGIN(*-no-malloc)
// Holes in the heap stay resident, and neither a larger block nor a sort's own pages can use them. Trimming
// costs page faults, so it waits until memory is short and has grown again.
void* BlockCache::allocate_anew(size_t bytes) {
  constexpr size_t kLargeBytes = 32 << 10;  // more than `resident_bytes` allocates
  constexpr size_t kLeastMarginBytes = 20 << 20;
  const size_t limit = bytes < kLargeBytes ? 0 : limit_bytes_.load(std::memory_order_relaxed);
  if (limit != 0 && unchecked_bytes_.fetch_add(bytes) + bytes > limit / 64) {
    unchecked_bytes_ = 0;
    const size_t resident = resident_bytes();
    least_resident_bytes_ = std::min<size_t>(least_resident_bytes_, resident);
    if (resident + std::max(kLeastMarginBytes, limit / 8) > limit &&
        resident > least_resident_bytes_ + (limit / 64)) {
      trim_heap();
      ::dl_iterate_phdr(release_code, nullptr);
      least_resident_bytes_ = resident_bytes();
    }
  }
  return std::malloc(bytes);
}

void* BlockCache::allocate(size_t bytes) {
  if (bytes <= kLeastBytes || bytes > kMostBytes || bytes > class_bytes_.load(std::memory_order_relaxed))
    return allocate_anew(bytes);
  const size_t number = class_within(bytes - 1) + 1;
  for (std::atomic<void*>& slot : kept_[number]) {
    if (slot.load(std::memory_order_relaxed) == nullptr) continue;
    if (void* const block = slot.exchange(nullptr, std::memory_order_acquire)) return block;
  }
  return allocate_anew(size_of_class(number));
}

void BlockCache::release(void* block) {
  const size_t bytes = ::malloc_usable_size(block);
  if (bytes >= size_of_class(1) && bytes < size_of_class(kClasses)) {
    const size_t room = std::min(class_bytes_.load(std::memory_order_relaxed) / bytes, Slots().size());
    for (std::atomic<void*>& slot : std::span(kept_[class_within(bytes)]).first(room)) {
      void* empty = nullptr;
      if (slot.load(std::memory_order_relaxed) == nullptr &&
          slot.compare_exchange_strong(empty, block, std::memory_order_release))
        return;
    }
  }
  std::free(block);
}

void BlockCache::clear() {
  for (Slots& slots : kept_) {
    for (std::atomic<void*>& slot : slots) std::free(slot.exchange(nullptr, std::memory_order_acquire));
  }
}
// NOLINTEND(*-no-malloc)

void trim_heap() {
  block_cache.clear();
  ::malloc_trim(0);
}

}  // namespace prefixsort
