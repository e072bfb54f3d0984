#pragma once

#include <exception>

namespace prefixsort {

// While one exists, this thread reads files from the page cache alone, so no disk can hold it up.
class CachedReads {
 public:
  // Thrown by a read that would have to wait. The kernel has then begun to fetch its pages.
  struct Miss : std::exception {};

  CachedReads() { is_on_ = true; }
  CachedReads(const CachedReads&) = delete;
  CachedReads& operator=(const CachedReads&) = delete;
  ~CachedReads() { is_on_ = false; }

  static bool is_on() { return is_on_; }

 private:
  static inline thread_local bool is_on_ = false;
};

}  // namespace prefixsort
