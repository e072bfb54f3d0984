#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "export/export_draft.h"

namespace prefixsort {

constexpr uint64_t kZipNumBlockLines = 3000;
// A block ends early only if its lines are so long that it would crowd a reader's memory.
constexpr uint64_t kMaxZipNumBlockBytes = 32 << 20;
constexpr const char* kZipNumIndex = "cluster.idx";
constexpr const char* kZipNumLocations = "cluster.loc";

inline std::string rows_name(const std::string& shard) { return shard + ".rows"; }

// Throws kBadInput if the line could not stand first in a block. Every line is held to this, so that
// success does not depend on where blocks happen to start.
void check_zipnum_line(std::string_view line);

// One shard's rows of the summary. They wait in a note, without their last column:
// blocks are numbered across shards, which are written at the same time.
class ShardSummary {
 public:
  ShardSummary(const ExportDraft& draft, const std::string& shard);
  void begin_block(std::string_view first_line);
  void end_block(uint64_t end_offset);
  void finish();

 private:
  std::string shard_name_;
  std::unique_ptr<Output> note_;
  uint64_t offset_ = 0;  // where the last block ended
  std::string rows_;     // not yet written
};

// Writes the index and the locations, from the shards' notes.
void write_zipnum_index(const ExportDraft& draft, uint64_t shards);

}  // namespace prefixsort
