#include "sorter/print_runs.h"

#include <algorithm>
#include <deque>

#include "sorter/crew.h"
#include "sorter/line_writer.h"
#include "sorter/merge_runs.h"
#include "sorter/range_planner.h"
#include "strings/loser_tree.h"

namespace prefixsort {
namespace {

constexpr uint64_t kLeastRangeBytes = 128 << 10;
constexpr uint64_t kWantedRangeBytes = 6 << 20;
// Each range seeks in each run and wastes half a block there, so wide merges need long ranges.
constexpr uint64_t kWantedSliceBytes = 64 << 10;
constexpr size_t kRangesPerThread = 4;

struct PrintPlan {
  size_t threads;
  size_t max_runs;
  uint64_t cursor_bytes;
  uint64_t thread_bytes;  // for cursors and the buffer
};

PrintPlan plan_for(std::span<const Run> runs, uint64_t text_bytes, const RunStore& store,
                   const PrintOptions& options) {
  const size_t key_bytes = longest_key_bytes(runs);
  const uint64_t own_bytes = OutputFile::kFillMemoryBytes + (5 * key_bytes);
  // A cursor also holds its two bounds.
  const uint64_t cursor_bytes = store.cursor_memory_bytes(key_bytes) + (2 * key_bytes);
  const uint64_t least_cursors = std::min<size_t>(runs.size(), 16);
  const uint64_t least_bytes = own_bytes + (2 * LineWriter::kMinBufferBytes) + (least_cursors * cursor_bytes);
  const size_t threads = std::clamp<uint64_t>(
      std::min(options.memory_bytes / least_bytes, text_bytes / kLeastRangeBytes), 1, options.threads);
  const uint64_t thread_bytes = std::max(options.memory_bytes / threads, own_bytes) - own_bytes;
  // One thread needs no ranges. Several must each be able to buffer theirs.
  const uint64_t run_bytes = cursor_bytes + (threads > 1 ? kWantedSliceBytes / 4 : 0);
  const uint64_t runs_bytes =
      std::max(thread_bytes, LineWriter::kMinBufferBytes) - LineWriter::kMinBufferBytes;
  return {threads, std::clamp<uint64_t>(runs_bytes / run_bytes, 1, 2048), cursor_bytes, thread_bytes};
}

}  // namespace

void print_runs(std::vector<Run> runs, RunStore& store, OutputFile& output, const PrintOptions& options) {
  uint64_t text_bytes = 0;
  for (const Run& run : runs) text_bytes += run.distinct_bytes;
  const PrintPlan plan = plan_for(runs, text_bytes, store, options);
  merge_down(runs, store, {plan.max_runs, options.memory_bytes, options.threads});

  const uint64_t room_bytes =
      plan.thread_bytes - std::min(plan.thread_bytes, runs.size() * plan.cursor_bytes);
  const uint64_t range_bytes = std::max(
      kLeastRangeBytes, std::min({std::max(kWantedRangeBytes, runs.size() * kWantedSliceBytes),
                                  text_bytes / plan.threads / kRangesPerThread, room_bytes * 2 / 3}));
  const bool is_shared = plan.threads > 1;
  std::deque<KeyFile> files;
  for (const Run& run : runs) files.emplace_back(store.open(run));
  RangePlanner planner(runs, files, is_shared ? range_bytes : UINT64_MAX);

  Turns turns;
  const auto work = [&] {
    LineWriter writer(output, turns, is_shared ? std::min(room_bytes, 2 * range_bytes) : 0, options.unique,
                      plan.threads);
    while (const auto range = planner.next()) {
      std::vector<KeyFileCursor> cursors;
      cursors.reserve(files.size());
      for (size_t i = 0; i < files.size(); ++i)
        cursors.emplace_back(files[i], range->from, range->to, range->starts[i]);
      writer.write_stretch(range->number, MergedCursor(pointers_to(cursors)));
    }
  };
  Crew([&] { turns.abandon(); }).run(plan.threads, work);
}

}  // namespace prefixsort
