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

// Reads the input into buckets, lists the source as open, and then writes its one packed run by the job's
// plan, while owners pull from it. `describe` is called once all input is read, and gives the source's
// metadata. The caller holds the sort's memory. It may throw TooManyLongKeys, but only before `describe`.
Totals sort_and_pack(NodeContext& node, const pb::FileName& source, const Task& task, LineReader& input,
                     const InputSizes& sizes,
                     const std::function<pb::SourceMetadata(const Totals&)>& describe);

}  // namespace prefixsort
