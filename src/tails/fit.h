// When a block or a packet gives up packed tails for text. See journal/small-blocks.md.

#pragma once

#include "tails/tail_column.h"

namespace prefixsort {

// A code that fits leaves about a third of the text that LCPs leave. The margin is for short remainders.
constexpr size_t kFitMarginBytes = 64;
constexpr bool packs_badly(size_t packed_bytes, size_t text_bytes) {
  return packed_bytes > kFitMarginBytes + (text_bytes * 2 / 3);
}

// Adds a tail that stands for so much text. Returns false if it packed badly, and is no mere odd one among
// many that are small.
inline bool add_and_judge(TailColumnWriter& column, Padded packed_tail, size_t text_bytes) {
  const size_t before = column.size();
  column.add(packed_tail);
  return !packs_badly(column.size() - before, text_bytes) ||
         column.size() <= kFitMarginBytes * column.count();
}

}  // namespace prefixsort
