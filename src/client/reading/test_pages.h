#pragma once

#include "delta/page.h"

namespace prefixsort {

// The page of these pairs of a key and a count, whatever their order.
inline std::string page_of(const auto& keys, uint64_t begin) {
  PageWriter page;
  page.start_layer(begin);
  uint64_t end = begin;
  std::string end_key;
  for (const auto& [key, count] : keys) {
    page.add({key, 0, count});
    end += count;
    end_key = key + '\0';
  }
  page.end_layer(begin);
  return page.finish(end, end_key);
}

}  // namespace prefixsort
