#pragma once

#include "base/borrowed.h"

namespace prefixsort::text {

// A small text takes microseconds, so threads would queue for the lock of the shared workspaces. Each thread
// has its own for those, which stays near 100 KB.
template <typename Workspace>
auto with_workspace(size_t text_bytes, auto work) {
  constexpr size_t kMostSmallBytes = 8 << 10;
  thread_local Workspace own;
  if (text_bytes <= kMostSmallBytes) return work(own);
  Borrowed<Workspace> borrowed;
  return work(*borrowed);
}

}  // namespace prefixsort::text
