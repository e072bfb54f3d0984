#include "sorter/merge_runs.h"

#include <malloc.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "sorter/crew.h"
#include "strings/loser_tree.h"

namespace prefixsort {
namespace {

constexpr size_t kMaxOpenRuns = 512;  // by all threads together, under the usual limit on descriptors
constexpr size_t kLeastFanIn = 16;    // memory goes to a wider merge before it goes to another thread
// Between two looks at the progress, which cost a system call for each run.
constexpr uint64_t kStepBytesPerRun = 32 << 10;
constexpr uint64_t kMostStepBytes = 4 << 20;

Run merge(std::span<const Run> runs, RunStore& store, const MergeOptions& options) {
  std::deque<KeyFile> files;
  std::vector<KeyFileCursor> cursors;
  for (const Run& run : runs) cursors.emplace_back(files.emplace_back(store.open(run)));
  MergedCursor merged(pointers_to(cursors));
  // The runs shrink before the result grows, so that a merge needs no more disk than its input had. A cursor
  // has its current block in memory.
  std::vector<uint64_t> first_kept_blocks(runs.size());
  const auto discard_merged = [&] {
    for (size_t i = 0; i < runs.size(); ++i) {
      uint64_t block = first_kept_blocks[i];
      while (block < files[i].blocks() && files[i].first_ordinal(block) <= cursors[i].ordinal()) ++block;
      if (std::exchange(first_kept_blocks[i], block) != block)
        store.discard_start(runs[i], files[i].extent(block - 1).end);
    }
  };
  const uint64_t step_bytes = std::min(kMostStepBytes, runs.size() * kStepBytesPerRun);
  uint64_t unreported_bytes = 0;
  const Run result = store.write(merged, [&](const Entry& entry) {
    unreported_bytes += entry.key.size() + 1;
    if (unreported_bytes < step_bytes) return;
    options.progress(std::exchange(unreported_bytes, 0));
    discard_merged();
  });
  for (const Run& run : runs) store.remove(run);
  return result;
}

// Buffers for long keys are large, and the allocator would keep them resident beside the next step's.
void return_freed_memory(std::span<const Run> runs) {
  if (longest_key_bytes(runs) > 64 << 10) ::malloc_trim(0);
}

// Takes one pass's groups off the front: as few runs as bring the count down to `goal`, or else all.
std::vector<std::span<const Run>> take_groups(std::span<const Run>& runs, size_t goal, size_t fan_in) {
  std::vector<std::span<const Run>> groups;
  for (size_t excess = runs.size() - goal; excess > 0 && runs.size() > 1;) {
    const size_t size = std::min({fan_in, excess + 1, runs.size()});
    groups.push_back(runs.first(size));
    runs = runs.subspan(size);
    excess -= size - 1;
  }
  return groups;
}

}  // namespace

size_t longest_key_bytes(std::span<const Run> runs) {
  return runs.empty() ? 0 : std::ranges::max(runs, {}, &Run::longest_key_bytes).longest_key_bytes;
}

void merge_down(std::vector<Run>& runs, RunStore& store, const MergeOptions& options) {
  const size_t goal = std::max<size_t>(options.max_runs, 1);
  const uint64_t writer_bytes = store.writer_memory_bytes(longest_key_bytes(runs));
  const uint64_t cursor_bytes = store.cursor_memory_bytes(longest_key_bytes(runs));
  const size_t threads =
      std::clamp<uint64_t>(options.memory_bytes / (writer_bytes + (kLeastFanIn * cursor_bytes)), 1,
                           std::clamp<size_t>(options.threads, 1, kMaxOpenRuns / kLeastFanIn));
  const uint64_t cursors_bytes = std::max(options.memory_bytes / threads, writer_bytes) - writer_bytes;
  const size_t widest = std::clamp<uint64_t>(cursors_bytes / cursor_bytes, 2, kMaxOpenRuns / threads);

  return_freed_memory(runs);
  while (runs.size() > goal) {
    std::ranges::sort(runs, {}, &Run::front_coded_bytes);
    // Wide merges rewrite the fewest runs, but each thread should get one.
    const size_t even = std::max((runs.size() + goal - 1) / goal, 2 + ((runs.size() - goal - 1) / threads));
    std::span<const Run> rest(runs);
    const auto groups = take_groups(rest, goal, std::min(widest, even));
    std::vector<Run> merged(groups.size());
    Crew().share(groups.size(), threads, [&](size_t i) {
      merged[i] = merge(groups[i], store, options);
      return_freed_memory(groups[i]);
    });
    merged.insert(merged.end(), rest.begin(), rest.end());
    runs = std::move(merged);
  }
}

}  // namespace prefixsort
