#pragma once

#include <string>

#include "gen/generate.h"

namespace prefixsort {

inline std::string generated_lines(std::string_view kind, uint64_t bytes) {
  std::string text;
  generate_shard({&find_key_kind(kind), 1, bytes}, 0, 1, [&](std::string_view lines) { text += lines; });
  return text;
}

}  // namespace prefixsort
