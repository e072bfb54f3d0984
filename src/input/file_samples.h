#pragma once

#include <map>
#include <set>

#include "input/file_list.h"

namespace prefixsort {

// A few hashes that tell whether two nodes see the same files, under any names. Each stands for one inode of
// one host, or of a network file system. They are the least of all, and the least of each pattern, so nodes
// that share many of their files, or all that one pattern matches, have one in common.
class FileSamples {
 public:
  void add(size_t pattern, const ListedFile& file);
  std::set<uint64_t> hashes() const;

 private:
  std::map<uint64_t, uint64_t> places_;  // by device
  std::set<uint64_t> least_;
  std::map<size_t, uint64_t> least_by_pattern_;
};

}  // namespace prefixsort
