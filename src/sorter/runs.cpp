#include "sorter/runs.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <utility>

#include "sorter/merge_runs.h"
#include "sorter/sort_chunks.h"

namespace prefixsort {
namespace {

constexpr uint64_t kLeastGoalBytes = 8 << 20;
constexpr uint64_t kUnknownSizeGoalBytes = 64 << 20;
constexpr uint64_t kSiblingMemoryBytes = 2 * kReaderMemoryBytes;  // with the window of a dataset's chunk

// A large chunk costs fresh pages and cache misses, and each run costs every slice a read and a wider merge.
size_t preferred_runs_for(uint64_t input_bytes) {
  return std::clamp<uint64_t>(input_bytes / (128 << 20), 6, 14);
}

// Runs in named files. Those that are not kept are removed at the end.
class NamedRuns : public RunStore {
 public:
  explicit NamedRuns(const RunOptions& options) : RunStore(options.file), options_(options) {}
  ~NamedRuns() override {
    std::error_code ignored;
    for (const Path& path : paths_) {
      if (!path.empty()) std::filesystem::remove(path, ignored);
    }
  }

  Path path(const Run& run) {
    const std::scoped_lock lock(mutex_);
    return paths_[run.number];
  }
  std::unique_ptr<Medium> open(const Run& run) override { return medium_of(File::open(path(run))); }
  void remove(const Run& run) override { std::filesystem::remove(keep(run)); }
  Path keep(const Run& run) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(paths_[run.number], {});
  }

 private:
  std::unique_ptr<Medium> create(size_t& number) override {
    const std::scoped_lock lock(mutex_);
    number = paths_.size();
    return medium_of(
        File::create(paths_.emplace_back(options_.new_path())).bypassing_cache(options_.bypass_cache),
        options_.bytes_are_cheap);
  }

  const RunOptions& options_;
  std::mutex mutex_;
  std::vector<Path> paths_;
};

// Each reader but one may end in mid-chunk and so add a run. Too many runs would have to be merged.
size_t readers_for(const RunOptions& options, size_t threads) {
  return std::clamp<size_t>(options.max_runs / 2, 1, threads);
}

ChunkPlan plan_for(const LineReader& input, const RunOptions& options, uint64_t memory_bytes,
                   const RunStore& store) {
  const uint64_t stored_bytes = options.expected_bytes;
  const uint64_t useful_threads = stored_bytes == 0 ? options.threads : 1 + (stored_bytes / kLeastGoalBytes);
  // Many small chunks would only have to be merged again, so each thread gets twice the least.
  const uint64_t own_bytes = store.writer_memory_bytes(kMaxKeyBytes);
  const uint64_t threads =
      std::min({uint64_t{options.threads}, useful_threads, memory_bytes / own_bytes / 4});
  const size_t siblings = readers_for(options, std::max<uint64_t>(threads, 1)) - 1;
  ChunkPlan plan = plan_chunks(memory_bytes - (siblings * kSiblingMemoryBytes), threads, own_bytes);
  plan.adds_up = true;
  const size_t preferred_runs =
      (preferred_runs_for(stored_bytes) + plan.threads - 1) / plan.threads * plan.threads;
  const size_t runs = std::clamp<size_t>(options.max_runs - siblings, 1, preferred_runs);
  // A larger chunk needs huge pages at any price, and the disk should not wait for them.
  constexpr uint64_t kMostExpectedBytes = 128 << 20;
  if (stored_bytes / runs <= kMostExpectedBytes) plan.expected_bytes = stored_bytes / runs;
  // Chunks are even while the hint holds. Past it they grow with what has been read, to keep runs few.
  plan.goal_bytes = [=, &input, threads = plan.threads](uint64_t read_bytes) {
    // For compressed input this is an estimate, and a little too much is better than one more run.
    const double expansion = input.expansion() > 1.1 ? 1.03 * input.expansion() : 1;
    const auto text_bytes = static_cast<uint64_t>(static_cast<double>(stored_bytes) * expansion);
    if (read_bytes < text_bytes) return std::max(kLeastGoalBytes, (text_bytes / runs) + 1);
    return std::max(kUnknownSizeGoalBytes, read_bytes / threads);
  };
  return plan;
}

// A cursor holds its key, and the block that the key came in.
void merge_long_keys_down(std::vector<Run>& runs, RunStore& store, MergeOptions merging,
                          uint64_t cursors_bytes) {
  const uint64_t keys_bytes = cursors_bytes / 3;
  const auto others = std::ranges::partition(
      runs, [&](const Run& run) { return run.longest_key_bytes <= keys_bytes / merging.max_runs; });
  std::vector<Run> with_long_keys(others.begin(), others.end());
  if (with_long_keys.empty()) return;
  runs.erase(others.begin(), others.end());
  merging.max_runs = keys_bytes / longest_key_bytes(with_long_keys);
  merge_down(with_long_keys, store, merging);
  runs.insert(runs.end(), with_long_keys.begin(), with_long_keys.end());
}

}  // namespace

uint64_t preferred_chunk_bytes(uint64_t input_bytes) { return input_bytes / preferred_runs_for(input_bytes); }

Runs write_runs(LineReader& input, const RunOptions& options) {
  const uint64_t buffers_bytes =
      kReaderMemoryBytes + (options.bypass_cache ? DirectWriter::kBufferBytes * 2 * options.threads : 0);
  MergeOptions merging{options.max_runs, std::max(options.memory_bytes, buffers_bytes) - buffers_bytes,
                       options.threads};
  if (options.progress) merging.progress = options.progress;
  NamedRuns store(options);
  const ChunkPlan plan = plan_for(input, options, merging.memory_bytes, store);
  std::deque<LineReader> siblings;
  std::vector<LineReader*> all_readers = {&input};
  while (all_readers.size() < readers_for(options, plan.threads))
    all_readers.push_back(&siblings.emplace_back(LineReader::SiblingOf{input}));
  ReaderPool readers(all_readers);
  std::mutex mutex;
  Runs result;

  const auto write = [&](SortedKeyCursor& keys, const Totals& totals) {
    uint64_t credit = 0;
    SampleSpacer spacer(options.sample);
    const Run run = store.write(keys, [&](const Entry& entry) {
      credit += prefix_credit_of(entry, keys.distinguishing_bytes());
      spacer.pass(entry);
    });
    if (options.written) options.written(store.path(run));
    merging.progress(totals.bytes);
    const std::scoped_lock lock(mutex);
    result.totals += totals;
    result.prefix_credit += credit;
    return run;
  };
  std::vector<Run> runs = sort_chunks(readers, plan, write);
  siblings.clear();
  merge_down(runs, store, merging);
  merge_long_keys_down(runs, store, merging, options.cursors_bytes);

  result.longest_key_bytes = longest_key_bytes(runs);
  for (const Run& run : runs) {
    result.paths.push_back(store.keep(run));
    result.front_coded_bytes += run.front_coded_bytes;
  }
  return result;
}

}  // namespace prefixsort
