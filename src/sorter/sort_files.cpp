#include "sorter/sort_files.h"

#include <algorithm>
#include <deque>

#include "sorter/crew.h"
#include "sorter/line_writer.h"
#include "sorter/machine.h"
#include "sorter/print_runs.h"
#include "sorter/scratch_runs.h"
#include "sorter/shared_input.h"
#include "sorter/sort_chunks.h"
#include "sorter/sorted_text_cursor.h"
#include "strings/loser_tree.h"

namespace prefixsort {
namespace {

constexpr uint64_t kProgramBytes = 6 << 20;  // code, stacks and the allocator's slack
constexpr uint64_t kLeastShareBytes = 256 << 10;
// Up to this size, threads and runs cost more than they save.
constexpr uint64_t kSmallInputBytes = 16 << 20;
// A chunk of this size mostly stays in the cache. They grow beyond it only to keep the merge narrow.
constexpr uint64_t kWantedChunkBytes = 24 << 20;
constexpr uint64_t kWantedRuns = 256;
constexpr uint64_t kWantedThreadBytes = 64 << 20;

// The memory for sorting and merging. The rest holds runs, which would otherwise go to disk.
uint64_t working_bytes(const SortOptions& options, uint64_t expected_bytes) {
  const uint64_t usable_bytes = options.memory_bytes - kProgramBytes;
  const uint64_t wanted_bytes =
      options.threads * std::max(kWantedThreadBytes, 2 * expected_bytes / kWantedRuns);
  // A small input needs no scratch folder, however little memory there is.
  return std::clamp(wanted_bytes, usable_bytes / 8, usable_bytes - (1 << 20));
}

// Opens up to `count` more inputs. Fewer means that there are no more.
std::deque<SortedTextCursor> open_sorted(const InputPieces& pieces, size_t count,
                                         const SortOptions& options) {
  std::deque<SortedTextCursor> cursors;
  while (cursors.size() < count) {
    std::optional<InputPiece> piece = pieces();
    if (!piece) break;
    cursors.emplace_back(std::move(*piece), SortedTextCursor::Options{.skip_header = options.skip_header});
  }
  return cursors;
}

// More inputs than can be open at once are merged in groups, through scratch runs.
void merge_in_groups(SharedInput& input, size_t most_open, OutputFile& output, const SortOptions& options) {
  constexpr size_t kLeastGroup = 16;
  const size_t threads = std::clamp<size_t>(most_open / kLeastGroup, 1, options.threads);
  ScratchRuns store(options.scratch_folders, 0, threads, options.compress_scratch);
  const size_t group_size =
      std::min(options.batch_size, std::max<size_t>(most_open / threads, 3) - 2);  // less a writer's share
  std::vector<Run> runs((options.inputs.size() + group_size - 1) / group_size);
  Crew().share(runs.size(), threads, [&](size_t group) {
    auto cursors = open_sorted(input.whole_files(), group_size, options);
    MergedCursor merged(pointers_to(cursors));
    runs[group] = store.write(merged, [](const Entry&) {});
  });
  print_runs(std::move(runs), store, output,
             {options.memory_bytes - kProgramBytes, std::min(options.threads, most_open), options.unique});
}

}  // namespace

void sort_files(const SortOptions& options) {
  SharedInput input(options.inputs);
  OutputFile output(options.output, options.scratch_folders.front());
  const uint64_t expected_bytes = input.expected_bytes().value_or(0);
  const uint64_t memory_bytes = working_bytes(options, expected_bytes);
  const size_t threads = input.expected_bytes()
                             ? std::min(options.threads, 1 + (expected_bytes / kLeastShareBytes))
                             : options.threads;
  ScratchRuns store(options.scratch_folders, options.memory_bytes - kProgramBytes - memory_bytes, threads,
                    options.compress_scratch);

  ChunkPlan plan =
      plan_chunks(memory_bytes, threads, kReaderMemoryBytes + store.writer_memory_bytes(kMaxKeyBytes));
  const uint64_t rounds = 1 + (expected_bytes / plan.threads / kWantedChunkBytes);
  const uint64_t even_bytes =
      std::max(1 + (expected_bytes / plan.threads / rounds), expected_bytes / kWantedRuns);
  // Past the expected size, as with a pipe or a compressed file, chunks grow with what has been read.
  plan.goal_bytes = [&](uint64_t read_bytes) {
    if (read_bytes <= expected_bytes) return even_bytes;
    return std::max(
        {even_bytes, std::min(read_bytes / 4, kWantedChunkBytes), read_bytes / (kWantedRuns / 4)});
  };
  LineReaderOptions reading;
  if (options.skip_header) reading.take_header = [](std::string_view) {};
  std::deque<LineReader> readers;
  while (readers.size() < plan.threads) readers.emplace_back(input.pieces(), reading);
  ReaderPool pool(pointers_to(readers));
  std::unique_ptr<Chunk> first;
  if (expected_bytes < kSmallInputBytes) {
    first = std::make_unique<Chunk>(plan.chunk_memory_bytes);
    first->expect(expected_bytes);
    first->fill(pool, kSmallInputBytes);
  }
  if (first && first->is_last()) {
    Turns turns;
    LineWriter(output, turns, 0, options.unique).write_stretch(0, first->sort());
  } else {
    const auto write = [&](SortedKeyCursor& keys, const Totals&) {
      return store.write(keys, [](const Entry&) {});
    };
    std::vector<Run> runs = sort_chunks(pool, plan, write, std::move(first));
    readers.clear();
    print_runs(std::move(runs), store, output, {memory_bytes, options.threads, options.unique});
  }
  output.commit(options.inputs);
}

void merge_files(const SortOptions& options) {
  SharedInput input(options.inputs);
  OutputFile output(options.output, options.scratch_folders.front());
  const uint64_t memory_bytes = options.memory_bytes - kProgramBytes;
  const size_t most_open = std::min((memory_bytes / SortedTextCursor::kMemoryBytes) - 1, spare_descriptors());
  if (options.inputs.size() <= std::min(most_open, options.batch_size)) {
    auto cursors = open_sorted(input.whole_files(), most_open, options);
    Turns turns;
    LineWriter(output, turns, 0, options.unique).write_stretch(0, MergedCursor(pointers_to(cursors)));
  } else {
    merge_in_groups(input, most_open, output, options);
  }
  output.commit(options.inputs);
}

void check_files(const SortOptions& options) {
  const InputPieces pieces = open_files(options.inputs);
  while (std::optional<InputPiece> piece = pieces()) {
    SortedTextCursor cursor(std::move(*piece), {options.skip_header, options.unique});
    while (cursor.next()) {
    }
  }
}

}  // namespace prefixsort
