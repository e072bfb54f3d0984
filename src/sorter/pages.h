#pragma once

#include <cstddef>

namespace prefixsort {

constexpr size_t kHugePageBytes = size_t{2} << 20;

// Room for a table that is read at random. In small pages, most reads of a large one would miss the TLB too.
void prefer_huge_pages(void* unused, size_t bytes);

// Memory straight from the kernel, and straight back: only the pages that are touched become resident.
class Pages {
 public:
  explicit Pages(size_t bytes);
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages();

  char* data() const { return data_; }
  size_t size() const { return size_; }
  // Makes bytes resident at once, which is quicker than page by page.
  void populate(size_t bytes, size_t from = 0) const;
  // Gives all back to the kernel, with what it holds.
  void release() const;

 private:
  char* data_;
  size_t size_;
};

}  // namespace prefixsort
