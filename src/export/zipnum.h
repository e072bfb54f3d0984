#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/file.h"

namespace prefixsort {

constexpr uint64_t kZipNumBlockLines = 3000;

// Throws kBadInput if the line could not stand first in a block. Every line is held to this, so that
// success does not depend on where blocks happen to start.
void check_zipnum_line(std::string_view line);

// One shard's rows of the summary. They wait in a file beside the shard, without their last column:
// blocks are numbered across shards, which are written at the same time.
class ShardSummary {
 public:
  explicit ShardSummary(const Path& shard);
  void add_block(std::string_view lines, uint64_t offset, uint64_t packed_bytes);

 private:
  std::string shard_name_;
  File rows_;
  uint64_t rows_bytes_ = 0;
};

// Writes and syncs cluster.idx and cluster.loc, and removes the shards' waiting rows.
void write_zipnum_index(const Path& folder, uint64_t shards);

}  // namespace prefixsort
