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
  use_huge_pages(true);
}

// Both ends keep small pages, so that a small input does not pay for clearing huge ones.
void Pages::use_huge_pages(bool wanted) const {
  constexpr size_t kEndBytes = 256 << 10;
  if (size_ > kHugePageBytes && uses_huge_pages_.exchange(wanted) != wanted)
    ::madvise(data_ + kEndBytes, size_ - (2 * kEndBytes), wanted ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
}

// A huge page costs a tenth of as many small ones. But the host of a virtual machine may have taken free huge
// pages away, and then it costs three times as much. So each step takes the kind that has been cheaper of
// late. The other's price sinks slowly, until it gets another try. See journal/origins-passes.md.
void Pages::populate(size_t bytes, size_t from) const {
  constexpr uint64_t kLaterUs = 600;  // that small pages cost in the TLB, and to give back
  static std::atomic<uint64_t> huge_us = 0;
  static std::atomic<uint64_t> small_us = 2000;
  const size_t end = std::min(from + bytes, size_);
  for (size_t at = from; at < end; at += kHugePageBytes) {
    const bool is_huge = huge_us <= small_us;
    use_huge_pages(is_huge);
    const uint64_t before_us = thread_cpu_us();
    ::madvise(data_ + at, std::min(kHugePageBytes, end - at), MADV_POPULATE_WRITE);
    if (end - at < kHugePageBytes) break;
    std::atomic<uint64_t>& price_us = is_huge ? huge_us : small_us;
    std::atomic<uint64_t>& other_us = is_huge ? small_us : huge_us;
    price_us = ((3 * price_us) + thread_cpu_us() - before_us + (is_huge ? 0 : kLaterUs)) / 4;
    other_us = other_us * 127 / 128;
  }
}

void Pages::release() const { ::madvise(data_, size_, MADV_DONTNEED); }

Pages::~Pages() { ::munmap(data_, size_); }

}  // namespace prefixsort
