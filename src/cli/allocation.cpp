// The other forms of `new` and `delete` call these, or are aligned and use malloc's own.

#include <new>

#include "base/block_cache.h"

// Sanitizers must see each block come and go.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

void* operator new(size_t bytes) {
  void* const block = prefixsort::block_cache.allocate(bytes);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept { prefixsort::block_cache.release(block); }

void operator delete(void* block, size_t /*bytes*/) noexcept { prefixsort::block_cache.release(block); }

#endif
