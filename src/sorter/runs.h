#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/file.h"
#include "format/key_file.h"
#include "input/line_reader.h"
#include "sorter/sample_spacer.h"

namespace prefixsort {

// How a node stores the runs of a job's input.
constexpr KeyFileOptions kSourceRunOptions{.codec = Codec::kFast, .block_bytes = 16 << 10};

constexpr size_t kMostRuns = 16;

// The same with signposts. They take about a 250th of a run, until a source's are a 32nd of the sort's
// memory.
constexpr KeyFileOptions run_file_options(uint64_t memory_bytes, size_t runs = kMostRuns) {
  KeyFileOptions options = kSourceRunOptions;
  options.signpost_bytes = std::min<uint64_t>(memory_bytes / 32 / runs, 3 << 20);
  return options;
}

struct RunOptions {
  uint64_t memory_bytes = 0;  // all that may be resident at once, for all threads; 16 MiB at least
  unsigned threads = 1;
  uint64_t expected_bytes = 0;  // a hint of the input's size, compressed files as stored; 0 if unknown
  size_t max_runs = kMostRuns;  // more are merged down, in several passes if need be
  uint64_t cursors_bytes =
      UINT64_MAX;  // and runs with long keys, until a merge of all needs only this for keys
  KeyFileOptions file;
  bool bypass_cache = false;                 // see base/direct_io.h
  std::function<Path()> new_path;            // a fresh name for a run; called from any thread
  std::function<void(uint64_t)> progress;    // bytes just handled; may throw to stop; called from any thread
  std::function<void(const Path&)> written;  // a chunk has become a run; called from any thread
  TakeSampleKey sample;                      // called from any thread
  BytesAreCheap bytes_are_cheap;             // called from any thread
};

struct Runs {
  std::vector<Path> paths;  // key files, not yet synced
  Totals totals;
  uint64_t prefix_credit = 0;      // as far as each key's own run or chunk proves it
  uint64_t front_coded_bytes = 0;  // of all runs, before packing
  size_t longest_key_bytes = 0;
};

// The text that one thread should sort at once, memory allowing, if the input has this size.
uint64_t preferred_chunk_bytes(uint64_t input_bytes);

// Sorts all input into at most `max_runs` key files. On failure it removes what it wrote.
Runs write_runs(LineReader& input, const RunOptions& options);

}  // namespace prefixsort
