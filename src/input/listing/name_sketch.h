#pragma once

#include <string>
#include <vector>

#include "input/listing/file_list.h"

namespace prefixsort {

// Under a kilobyte about a list of files, of any length, from which two lists can name the few files that
// they differ in. It is an invertible Bloom filter: each cell has the XOR of its
// files' records, so a cell in which the lists differ by one file gives that file's record.
class NameSketch {
 public:
  NameSketch();

  void add(const ListedFile& file);
  const std::string& bytes() const { return cells_; }
  // The ends of the paths of some files that are in one sketch only, or have changed.
  std::vector<std::string> differences(std::string_view other_bytes) const;

 private:
  std::string cells_;
};

}  // namespace prefixsort
