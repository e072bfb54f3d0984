// Codes bytes by their frequencies alone. On numbers from a small or lopsided range this beats zstd,
// which takes chance repeats for matches and spends a whole bit on any byte.

#pragma once

#include <span>
#include <string_view>

namespace prefixsort::text {

// Returns the packed length, or 0 if it does not fit. Finds that out quickly.
size_t pack_by_counts(std::string_view raw, std::span<char> room);

// Whether `packed` held just enough bytes to fill `raw`.
bool unpack_by_counts(std::string_view packed, std::span<char> raw);

}  // namespace prefixsort::text
