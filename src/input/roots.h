#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/file.h"

namespace prefixsort {

// The folders under which a node may read. Paths are judged by where they lead, not by how they look.
class Roots {
 public:
  enum class Place : uint8_t { kInside, kAbove, kOutside };  // above: a folder on the way to a root

  explicit Roots(const std::vector<Path>& roots);

  // The path need not exist.
  Place place_of(const Path& path) const;
  // Opens a regular file inside the roots, even while links are being swapped, or throws kBadInput.
  File open(const Path& path) const;
  [[noreturn]] void refuse(const Path& path) const;

 private:
  Place place_of_real(const Path& real) const;

  std::vector<std::string> folders_;  // without links, each ended by a slash
};

// Throws kBadInput with the reason in errno.
[[noreturn]] void refuse_unreadable(const Path& path);

}  // namespace prefixsort
