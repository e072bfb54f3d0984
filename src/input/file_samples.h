#pragma once

#include <map>
#include <set>

#include "input/listing.h"

namespace prefixsort {

// The place of files that other hosts may see too, under any device number.
constexpr uint64_t kAnyPlace = 0;

// Hashes that tell whether two nodes see the same files, under any names. Two that are equal stand for one
// file if their places are equal, or either is kAnyPlace.
struct FileSamples {
  // By place, which is one device of one host: the least hashes, and one of each pattern. Nodes that share
  // many of their files, or all that a pattern matches, have one in common.
  std::map<uint64_t, std::set<uint64_t>> hashes;
  bool has_all = true;
  uint64_t inodes = 0;  // equal only for the very same files
};

FileSamples take_samples(const Listing& files);

}  // namespace prefixsort
