#include "s3/parts_hash.h"

#include <fmt/format.h>

#include <utility>

namespace prefixsort {

void PartsHash::add(std::string_view bytes) {
  for (; parts_done_ < left_bytes_.size(); ++parts_done_) {
    const std::string_view some = bytes.substr(0, left_bytes_[parts_done_]);
    part_.add(some);
    bytes.remove_prefix(some.size());
    left_bytes_[parts_done_] -= some.size();
    if (left_bytes_[parts_done_] > 0) return;
    all_.add(std::exchange(part_, StreamHash("MD5")).finish());
  }
}

std::string PartsHash::finish() { return fmt::format("\"{}-{}\"", to_hex(all_.finish()), parts_done_); }

}  // namespace prefixsort
