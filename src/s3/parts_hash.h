#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "s3/request.h"

namespace prefixsort {

// The ETag of an object that was uploaded in parts: the MD5 of their MD5s, and their count.
class PartsHash {
 public:
  explicit PartsHash(std::vector<uint64_t> part_bytes) : left_bytes_(std::move(part_bytes)) {}

  // Takes all of the object, in order.
  void add(std::string_view bytes);
  std::string finish();

 private:
  std::vector<uint64_t> left_bytes_;
  size_t parts_done_ = 0;
  StreamHash part_{"MD5"};
  StreamHash all_{"MD5"};
};

}  // namespace prefixsort
