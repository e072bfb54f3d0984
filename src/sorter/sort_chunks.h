#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "sorter/chunk.h"
#include "sorter/reader_pool.h"
#include "sorter/run_store.h"
#include "strings/sort_keys.h"

namespace prefixsort {

// What one LineReader may hold, apart from a zstd file's window.
constexpr uint64_t kReaderMemoryBytes = kMaxKeyBytes + (256 << 10);

struct ChunkPlan {
  size_t threads = 1;
  uint64_t chunk_memory_bytes = 0;                          // for each thread
  std::function<uint64_t(uint64_t read_bytes)> goal_bytes;  // of the next chunk's text
  uint64_t expected_bytes = 0;  // of each chunk's text, to be made resident at once
  bool adds_up = false;         // see Chunk
};

// Divides memory among as many threads as it is enough for, each of which also needs `own_bytes`.
ChunkPlan plan_chunks(uint64_t memory_bytes, size_t most_threads, uint64_t own_bytes);

// Sorts the input in chunks, and has `write` turn each into a run on the thread that sorted it.
// `first`, if given, has been filled already.
std::vector<Run> sort_chunks(ReaderPool& readers, const ChunkPlan& plan,
                             const std::function<Run(SortedKeyCursor&, const Totals&)>& write,
                             std::unique_ptr<Chunk> first = nullptr);

}  // namespace prefixsort
