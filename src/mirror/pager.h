#pragma once

#include "protocol/send_file.h"

namespace prefixsort {

// Cuts one stored file into stretches, and repacks those that hold keys.
class Pager {
 public:
  virtual ~Pager() = default;
  // Offsets only grow, and may fall anywhere. Damage to the file throws kCorrupt.
  virtual CopyPage page_at(uint64_t offset) = 0;
};

}  // namespace prefixsort
