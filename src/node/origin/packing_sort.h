#pragma once

#include "input/line_reader.h"
#include "node/context.h"

namespace prefixsort {

constexpr size_t kNotedKeyBytes = 200;  // of a source's first and last key

struct InputSizes {
  uint64_t all_bytes = 0;   // compressed files as stored
  uint64_t file_bytes = 0;  // likewise, of a mean file
  uint64_t memory_bytes = 0;
};

// Whether a sort is worth two passes: if its keys will all be sent, are not few, and look likely to travel as
// blocks.
bool should_pack(const pb::SortSplits& command, const InputSizes& sizes, LineReader& input);

// Splitters and samples are copies of keys, so a sort with little memory has no room for many long ones.
struct TooManyLongKeys : std::exception {};

// As `probe_lines`, for all of a source's input. It gives the source's splits and files, or nothing if those
// are not yet settled or cannot be probed.
using Probe = std::function<std::optional<pb::SourceMetadata>(
    uint64_t step_bytes, const std::function<bool(std::string_view lines)>& take)>;

struct PackingInput {
  LineReader& lines;
  uint64_t expected_bytes = 0;
  // Called once all is read.
  std::function<pb::SourceMetadata(const Totals&)> describe;
  Probe probe;
};

// Reads the input into buckets, lists the source as open, and then writes its one packed run by the job's
// plan, while owners pull from it. The caller holds the sort's memory. It may throw TooManyLongKeys, but only
// before `describe`.
Totals sort_and_pack(NodeContext& node, const pb::FileName& source, const Task& task,
                     const PackingInput& input);

}  // namespace prefixsort
