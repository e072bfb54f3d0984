#include "sorter/merge_runs.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <span>
#include <utility>

#include "sorter/crew.h"
#include "strings/loser_tree.h"

namespace prefixsort {
namespace {

constexpr size_t kMaxOpenRuns = 256;  // by all threads together, well under the usual limit on descriptors
constexpr uint64_t kProgressBytes = 4 << 20;

Run merge(std::span<const Run> runs, const RunOptions& options) {
  std::deque<KeyFile> files;
  std::vector<KeyFileCursor> cursors;
  for (const Run& run : runs) cursors.emplace_back(files.emplace_back(File::open(run.path)));
  const Path path = options.new_path();
  KeyFileWriter writer(File::create(path), options.file);
  uint64_t unreported_bytes = 0;
  for (MergedCursor merged(pointers_to(cursors)); merged.next();) {
    writer.add(merged.entry());
    unreported_bytes += merged.entry().key.size() + 1;
    if (unreported_bytes >= kProgressBytes) options.progress(std::exchange(unreported_bytes, 0));
  }
  writer.finish();
  for (const Run& run : runs) std::filesystem::remove(run.path);
  return {path, writer.front_coded_bytes()};
}

// The groups of one pass: as few of the first runs as bring the count down to `goal`, or else all.
std::vector<std::span<const Run>> plan_pass(std::span<const Run> runs, size_t goal, size_t fan_in) {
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

uint64_t writer_memory_bytes(size_t block_bytes, size_t longest_key_bytes) {
  return (1 << 20) + (4 * block_bytes) + (5 * longest_key_bytes);
}

uint64_t cursor_memory_bytes(size_t block_bytes, size_t longest_key_bytes) {
  return 4096 + (2 * block_bytes) + (3 * longest_key_bytes);
}

void merge_down(std::vector<Run>& runs, size_t longest_key_bytes, const RunOptions& options) {
  const size_t goal = std::max<size_t>(options.max_runs, 1);
  const uint64_t writer_bytes = writer_memory_bytes(options.file.block_bytes, longest_key_bytes);
  const uint64_t cursor_bytes = cursor_memory_bytes(options.file.block_bytes, longest_key_bytes);
  const uint64_t usable_bytes = options.memory_bytes - std::min(options.memory_bytes, kReaderMemoryBytes);
  const size_t threads = std::clamp<uint64_t>(usable_bytes / (writer_bytes + (16 * cursor_bytes)), 1,
                                              std::clamp<size_t>(options.threads, 1, kMaxOpenRuns / 16));
  const uint64_t cursors_bytes = std::max(usable_bytes / threads, writer_bytes) - writer_bytes;
  const size_t most_fan_in = std::clamp<uint64_t>(cursors_bytes / cursor_bytes, 2, kMaxOpenRuns / threads);

  while (runs.size() > goal) {
    std::ranges::sort(runs, {}, &Run::front_coded_bytes);
    // Narrower merges are cheaper and keep more threads busy, as long as one pass still suffices.
    const size_t fan_in = std::min(most_fan_in, (runs.size() + goal - 1) / goal);
    const auto groups = plan_pass(runs, goal, fan_in);
    std::vector<Run> merged(groups.size());
    std::atomic<size_t> taken = 0;
    Crew crew;
    crew.run(std::min(threads, groups.size()), [&] {
      for (size_t i = taken++; i < groups.size() && !crew.has_failed(); i = taken++)
        merged[i] = merge(groups[i], options);
    });
    const std::span<const Run> all(runs);
    merged.insert(merged.end(), all.begin() + (&groups.back().back() + 1 - all.data()), all.end());
    runs = std::move(merged);
  }
}

}  // namespace prefixsort
