#pragma once

#include <cstddef>

namespace prefixsort {

constexpr size_t kHugePageBytes = size_t{2} << 20;

// Memory straight from the kernel, and straight back: only the pages that are touched become resident.
class Pages {
 public:
  explicit Pages(size_t bytes);
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages();

  char* data() const { return data_; }
  size_t size() const { return size_; }
  // Makes the first bytes resident at once, which is quicker than page by page.
  void populate(size_t bytes) const;

 private:
  char* data_;
  size_t size_;
};

}  // namespace prefixsort
