#pragma once

#include <span>
#include <vector>

#include "strings/sort_keys.h"

namespace prefixsort {

// Sorts keys by their `word` alone. Equal words end up in any order.
using SortWords = void (*)(std::span<KeyRef> keys);

// One for each kind of vector instructions that this processor has, fastest first.
const std::vector<SortWords>& word_sorters();

}  // namespace prefixsort
