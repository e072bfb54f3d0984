#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "strings/sort_keys.h"

namespace prefixsort {

// Finds the buckets of keys. Bucket i has the keys from splitter i - 1 up to, but without, splitter i.
// It is the search tree of super scalar sample sort (Sanders and Winkel, 2004): a level costs one vector
// comparison and no branch, and many keys go down together. Thread-safe.
class SplitterTree {
 public:
  static constexpr size_t kBatchKeys = 32;

  // They must ascend strictly.
  explicit SplitterTree(std::vector<std::string> splitters);

  const std::vector<std::string>& splitters() const { return splitters_; }
  std::vector<std::string> take_splitters() && { return std::move(splitters_); }
  // For a batch of keys of a padded text.
  void classify(const char* text, std::span<const KeyRef> keys, uint32_t* buckets) const;

 private:
  // A key's first bytes, and then zeros.
  struct alignas(64) Start : std::array<uint8_t, 64> {};

  static void descend(const SplitterTree& self, const char* text, std::span<const KeyRef> keys,
                      uint32_t* buckets);

  std::vector<std::string> splitters_;
  std::vector<Start> tree_;            // node 1 is the root, and node i has the children 2i and 2i + 1
  std::vector<uint32_t> first_alike_;  // for each splitter, the first that has the same start
};

// Chooses splitters from a sample, for about so many buckets of equal bytes. A key that would fill a bucket
// gets one of its own. Unless the sample is empty, no bucket gets all of it but that of a single key.
void choose_splitters(SortedKeyCursor sample, uint64_t sample_bytes, size_t buckets, size_t most_bytes,
                      std::vector<std::string>& splitters);

// Whether no key but `lower` lies between the two.
inline bool holds_one_key(std::string_view lower, std::string_view upper) {
  return upper.size() == lower.size() + 1 && upper.back() == '\0' && upper.starts_with(lower);
}

}  // namespace prefixsort
