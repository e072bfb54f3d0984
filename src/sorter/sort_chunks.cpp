#include "sorter/sort_chunks.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "sorter/crew.h"

namespace prefixsort {

ChunkPlan plan_chunks(uint64_t memory_bytes, size_t most_threads, uint64_t own_bytes) {
  const uint64_t least_bytes = own_bytes + Chunk::kMinBytes;
  const size_t threads =
      std::clamp<uint64_t>(memory_bytes / least_bytes, 1, std::max<size_t>(most_threads, 1));
  return {threads, std::max(memory_bytes / threads, least_bytes) - own_bytes};
}

std::vector<Run> sort_chunks(ReaderPool& readers, const ChunkPlan& plan,
                             const std::function<Run(SortedKeyCursor&, const Totals&)>& write,
                             std::unique_ptr<Chunk> first) {
  std::atomic<uint64_t> read_bytes = 0;
  std::atomic<bool> first_taken = false;
  std::mutex mutex;
  std::vector<Run> runs;
  Crew crew;
  crew.run(plan.threads, [&] {
    std::unique_ptr<Chunk> chunk = first_taken.exchange(true) ? nullptr : std::move(first);
    bool filled = chunk != nullptr;
    if (!filled) {
      chunk = std::make_unique<Chunk>(plan.chunk_memory_bytes, plan.adds_up);
      chunk->expect(plan.expected_bytes);
    }
    const auto fill = [&] {
      return chunk->fill(readers, [&, before = read_bytes.load()] { return plan.goal_bytes(before); });
    };
    while (!crew.has_failed() && (std::exchange(filled, false) || fill())) {
      read_bytes += chunk->bytes();
      SortedKeyCursor keys = chunk->sort();
      const Run run = write(keys, chunk->totals());
      const std::scoped_lock lock(mutex);
      runs.push_back(run);
    }
  });
  return runs;
}

}  // namespace prefixsort
