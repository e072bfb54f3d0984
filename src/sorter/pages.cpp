#include "sorter/pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <memory>

#include "base/error.h"
#include "base/usage.h"

namespace prefixsort {

void prefer_huge_pages(void* unused, size_t bytes) {
  if (bytes >= 4 * kHugePageBytes && std::align(kHugePageBytes, kHugePageBytes, unused, bytes) != nullptr)
    ::madvise(unused, bytes / kHugePageBytes * kHugePageBytes, MADV_HUGEPAGE);
}

Pages::Pages(size_t bytes) : size_(bytes) {
  void* const mapped =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) {
    fail(Fault::kFailed, "cannot reserve {} bytes of memory: {}; set a lower memory limit", bytes,
         describe_errno(errno));
  }
  data_ = static_cast<char*>(mapped);
  // Both ends keep small pages, so that a small input does not pay for clearing huge ones.
  constexpr size_t kEndBytes = 256 << 10;
  if (bytes > kHugePageBytes) ::madvise(data_ + kEndBytes, bytes - (2 * kEndBytes), MADV_HUGEPAGE);
}

// The host of a virtual machine may take free huge pages away, and one then takes milliseconds to get back.
// Small pages were mostly in use a moment ago.
void Pages::populate(size_t bytes, size_t from) const {
  constexpr uint64_t kDearMs = 3;
  const size_t end = std::min(from + bytes, size_);
  for (size_t at = from; at < end; at += kHugePageBytes) {
    const uint64_t before_ms = thread_cpu_ms();
    ::madvise(data_ + at, std::min(kHugePageBytes, end - at), MADV_POPULATE_WRITE);
    if (thread_cpu_ms() - before_ms >= kDearMs) ::madvise(data_, size_, MADV_NOHUGEPAGE);
  }
}

void Pages::release() const { ::madvise(data_, size_, MADV_DONTNEED); }

Pages::~Pages() { ::munmap(data_, size_); }

}  // namespace prefixsort
