#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "format/signposts.h"

namespace prefixsort {

// Remembers how the keys start that the first steps of a binary search of one file look at. Each step
// costs two system calls otherwise, and a run is searched once for every range. Thread-safe.
class Landmarks {
 public:
  // Some blocks, among which is the last whose first key is not above `key`.
  BlockSpan narrow(std::string_view key, uint64_t blocks,
                   const std::function<std::string(uint64_t)>& first_key);

 private:
  struct Landmark {
    uint8_t size = 0;  // 0 until it is known
    std::array<char, 63> start;
  };

  std::mutex mutex_;
  bool searched_ = false;
  std::vector<Landmark> tree_;  // node 1 is the root
};

}  // namespace prefixsort
