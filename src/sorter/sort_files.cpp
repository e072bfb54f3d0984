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
#include "sorter/sorted_inputs.h"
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

uint64_t left_beside(size_t cursors, uint64_t memory_bytes) {
  return memory_bytes - std::min(memory_bytes, cursors * SortedTextCursor::kMemoryBytes);
}

// As with `1<> FILE` or `>> FILE`. A merge in one pass would then read its own output.
bool prints_over_input(const FileNames& names, const SortOptions& options) {
  std::error_code irregular;
  return options.output.empty() && std::filesystem::file_size("/dev/stdout", irregular) > 0 && !irregular &&
         names.lead_to("/dev/stdout");
}

// More inputs than can be open at once are merged in groups, through scratch runs. All are read before any
// output is written.
void merge_in_groups(SharedInput& input, size_t count, size_t most_open, OutputFile& output,
                     const SortOptions& options) {
  constexpr size_t kLeastGroup = 16;
  // Only one thread's zstd window comes on top of the limit, so the others' must fit into it.
  constexpr uint64_t kThreadBytes = kMostWindowBytes + (kLeastGroup * SortedTextCursor::kMemoryBytes);
  const uint64_t memory_bytes = options.memory_bytes - kProgramBytes;
  const size_t threads =
      std::clamp<size_t>(std::min(most_open / kLeastGroup, memory_bytes / kThreadBytes), 1, options.threads);
  const uint64_t thread_bytes = (memory_bytes - ((threads - 1) * kMostWindowBytes)) / threads;
  const size_t share = std::min(most_open / threads, thread_bytes / SortedTextCursor::kMemoryBytes);
  ScratchRuns store(options.scratch_folders, 0, threads, options.compress_scratch);
  const size_t group_size = std::min(options.batch_size, std::max<size_t>(share, 3) - 2);  // less a writer's
  std::vector<Run> runs((count + group_size - 1) / group_size);
  Crew().share(runs.size(), threads, [&](size_t group) {
    SortedInputs inputs(input.pieces(), group_size, left_beside(group_size + 2, thread_bytes), options);
    MergedCursor merged(pointers_to(inputs.cursors()));
    runs[group] = store.write(merged, [](const Entry&) {});
  });
  print_runs(std::move(runs), store, output,
             {memory_bytes, std::min(options.threads, most_open), options.unique});
}

}  // namespace

void sort_files(const FileNames& names, const SortOptions& options) {
  SharedInput input(names);
  OutputFile output(options.output, options.scratch_folders.front(), names);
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
  readers.emplace_back(input.pieces(), reading);
  while (readers.size() < plan.threads) readers.emplace_back(LineReader::SiblingOf{readers.front()});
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
  output.commit();
}

void merge_files(const FileNames& names, const SortOptions& options) {
  SharedInput input(names);
  OutputFile output(options.output, options.scratch_folders.front(), names);
  const uint64_t memory_bytes = options.memory_bytes - kProgramBytes;
  const size_t most_open = std::min((memory_bytes / SortedTextCursor::kMemoryBytes) - 1, spare_descriptors());
  if (names.size() <= std::min(most_open, options.batch_size) && !prints_over_input(names, options)) {
    SortedInputs inputs(input.pieces(), most_open, left_beside(names.size() + 2, memory_bytes), options);
    Turns turns;
    LineWriter(output, turns, 0, options.unique)
        .write_stretch(0, MergedCursor(pointers_to(inputs.cursors())));
  } else {
    merge_in_groups(input, names.size(), most_open, output, options);
  }
  output.commit();
}

void check_files(const FileNames& names, const SortOptions& options) {
  SharedInput input(names);
  const InputPieces pieces = input.pieces();
  while (std::optional<InputPiece> piece = pieces()) {
    SortedTextCursor cursor(std::move(*piece), {options.skip_header, options.unique});
    while (cursor.next()) {
    }
  }
}

}  // namespace prefixsort
