#include "base/block_cache.h"

#include <malloc.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <span>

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

}  // namespace

// NOLINTBEGIN(*-no-malloc)
void* BlockCache::allocate(size_t bytes) {
  if (bytes <= kLeastBytes || bytes > kMostBytes || bytes > class_bytes_.load(std::memory_order_relaxed))
    return std::malloc(bytes);
  const size_t number = class_within(bytes - 1) + 1;
  for (std::atomic<void*>& slot : kept_[number]) {
    if (slot.load(std::memory_order_relaxed) == nullptr) continue;
    if (void* const block = slot.exchange(nullptr, std::memory_order_acquire)) return block;
  }
  return std::malloc(size_of_class(number));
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
