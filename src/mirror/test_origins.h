#pragma once

#include "exchange/test_exchange.h"

namespace prefixsort {

inline Origins deal(std::string_view lines, size_t count) {
  Origins origins(count);
  for (size_t at = 0, turn = 0; at < lines.size(); at = lines.find('\n', at) + 1)
    ++origins[turn++ % count][std::string(lines.substr(at, lines.find('\n', at) - at))];
  return origins;
}

}  // namespace prefixsort
