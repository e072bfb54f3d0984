#pragma once

#include <span>
#include <vector>

namespace prefixsort::text {

// Between two packets, other work pushes a model's tables out of the cache, and a coder waits for only a few
// misses at a time. So a table that is about to be used all over is fetched in order first.
template <typename Element>
[[gnu::always_inline]] inline void prefetch_table(const std::vector<Element>& table, size_t uses) {
  constexpr size_t kLineBytes = 64;
  const auto bytes = std::as_bytes(std::span(table));
  if (bytes.size() / kLineBytes > uses) return;
  for (size_t at = 0; at < bytes.size(); at += kLineBytes) __builtin_prefetch(&bytes[at], 0, 2);
}

}  // namespace prefixsort::text
