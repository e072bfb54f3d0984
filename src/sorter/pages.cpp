#include "sorter/pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "base/error.h"

namespace prefixsort {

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

void Pages::populate(size_t bytes) const { ::madvise(data_, std::min(bytes, size_), MADV_POPULATE_WRITE); }

Pages::~Pages() { ::munmap(data_, size_); }

}  // namespace prefixsort
