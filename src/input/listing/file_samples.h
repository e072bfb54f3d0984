#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "input/listing/file_looks.h"

namespace prefixsort {

// The place of files that other hosts may see too, under any device number.
constexpr uint64_t kAnyPlace = 0;
// The same, but two of its files may have one number, so it is compared only with other places.
constexpr uint64_t kPooledPlace = 1;

inline bool may_be_one_place(uint64_t one, uint64_t other) {
  return one == other ? one != kPooledPlace : std::min(one, other) <= kPooledPlace;
}

// Hashes that tell whether two nodes see the same files, under any names. Two that are equal stand for one
// file if their places may be one.
struct FileSamples {
  // By place, which is one device of one host: the least hashes, and one of each pattern. Nodes that share
  // many of their files, or all that a pattern matches, have one in common.
  std::map<uint64_t, std::set<uint64_t>> hashes;
  bool has_all = true;
  uint64_t inodes = 0;  // equal only for the very same files
  // The likeliest to be another node's too, to be sought among all of that node's files: links, and one file
  // of each folder. Those of a pooled place go by their looks, and the rest by place and hash.
  std::map<uint64_t, std::set<uint64_t>> suspects;
  std::vector<FileLook> looks;
};

FileSamples take_samples(const Listing& files);

// Gives each file that has any bytes, with its place and its hash.
using TakeHash = std::function<void(const ListedFile& file, uint64_t place, uint64_t hash)>;
void for_each_hash(const Listing& files, const TakeHash& take);

}  // namespace prefixsort
