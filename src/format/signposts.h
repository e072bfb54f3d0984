#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "strings/entry.h"

namespace prefixsort {

// Narrows a search to the blocks in [begin, end), for a caller that knows the answer to be there.
struct BlockSpan {
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
};

// A run's index in memory, so that finding a slice reads nothing. A block's *signpost* is a start of its
// first key that is above all keys before the block. Any block may lack one.
class Signposts {
 public:
  // Keeps to about `most_bytes`, by leaving out every other one as often as need be.
  explicit Signposts(size_t most_bytes) : most_bytes_(most_bytes) {}
  // Nothing if the record is of another kind.
  static std::optional<Signposts> of_record(std::string_view record);

  void add(uint64_t block, const Entry& first);
  std::string record() const;

  // All keys before these blocks are below `key`, and all keys after them are above it.
  BlockSpan around(std::string_view key) const;

  bool bypasses_cache = false;  // the run was written so, and is best read so

 private:
  struct Post {
    uint32_t block;
    uint32_t start : 24;  // in `texts_`
    uint32_t size : 8;
  };

  std::string_view text_of(const Post& post) const { return {texts_.data() + post.start, post.size}; }
  void append(uint64_t block, std::string_view text);

  size_t most_bytes_;
  uint64_t stride_ = 1;
  std::vector<Post> posts_;
  std::string texts_;
};

}  // namespace prefixsort
