#include "sorter/runs.h"

#include <algorithm>
#include <mutex>

#include "sorter/chunk.h"
#include "sorter/crew.h"
#include "sorter/merge_runs.h"

namespace prefixsort {
namespace {

// Fresh pages cost more than a few more runs do, so even an input that fits in memory is cut this often.
constexpr size_t kPreferredRuns = 6;
constexpr uint64_t kLeastGoalBytes = 8 << 20;
constexpr uint64_t kUnknownSizeGoalBytes = 64 << 20;
constexpr size_t kUncreditedBytes = 4;

// Sorts chunks of the input, one a thread, and writes each as a run.
class RunMaker {
 public:
  RunMaker(LineReader& input, const RunOptions& options) : input_(input), options_(options) {}

  Runs make() {
    const uint64_t writer_bytes = writer_memory_bytes(options_.file.block_bytes, kMaxKeyBytes);
    const uint64_t least_bytes = writer_bytes + Chunk::kMinBytes;
    const uint64_t usable_bytes =
        std::max(options_.memory_bytes, kReaderMemoryBytes + least_bytes) - kReaderMemoryBytes;
    threads_ = std::clamp<uint64_t>(usable_bytes / (2 * least_bytes), 1, std::max(options_.threads, 1U));
    if (options_.expected_bytes > 0)
      threads_ = std::min(threads_, 1 + (options_.expected_bytes / kLeastGoalBytes));
    crew_.run(threads_, [&] { work((usable_bytes / threads_) - writer_bytes); });

    merge_down(runs_, result_.longest_key_bytes, options_);
    for (const Run& run : runs_) {
      result_.paths.push_back(run.path);
      result_.front_coded_bytes += run.front_coded_bytes;
    }
    return result_;
  }

 private:
  void work(size_t chunk_memory_bytes) {
    Chunk chunk(chunk_memory_bytes);
    while (!crew_.has_failed() && fill(chunk)) {
      write(chunk.sort());
      options_.progress(chunk.bytes());
    }
  }

  bool fill(Chunk& chunk) {
    const std::scoped_lock lock(input_mutex_);
    if (input_failed_) return false;
    input_failed_ = true;  // stays so if the reader throws
    const bool filled = chunk.fill(input_, goal_bytes());
    input_failed_ = false;
    read_bytes_ += chunk.bytes();
    return filled;
  }

  // Chunks are even while the hint holds. Past it they grow with what has been read, to keep runs few.
  uint64_t goal_bytes() const {
    const size_t preferred = (kPreferredRuns + threads_ - 1) / threads_ * threads_;
    const size_t runs = std::clamp<size_t>(options_.max_runs, 1, preferred);
    if (read_bytes_ < options_.expected_bytes)
      return std::max(kLeastGoalBytes, (options_.expected_bytes / runs) + 1);
    return std::max(kUnknownSizeGoalBytes, read_bytes_ / threads_);
  }

  void write(SortedKeyCursor keys) {
    const Path path = options_.new_path();
    KeyFileWriter writer(File::create(path), options_.file);
    Totals totals;
    uint64_t prefix_credit = 0;
    size_t longest_key_bytes = 0;
    while (keys.next()) {
      const Entry& entry = keys.entry();
      totals.add(entry.key, entry.count);
      prefix_credit +=
          (std::max(keys.distinguishing_bytes(), kUncreditedBytes) - kUncreditedBytes) * entry.count;
      longest_key_bytes = std::max(longest_key_bytes, entry.key.size());
      writer.add(entry);
    }
    writer.finish();

    const std::scoped_lock lock(result_mutex_);
    runs_.push_back({path, writer.front_coded_bytes()});
    result_.totals += totals;
    result_.prefix_credit += prefix_credit;
    result_.longest_key_bytes = std::max(result_.longest_key_bytes, longest_key_bytes);
  }

  LineReader& input_;
  const RunOptions& options_;
  size_t threads_ = 1;
  Crew crew_;

  std::mutex input_mutex_;
  uint64_t read_bytes_ = 0;
  bool input_failed_ = false;

  std::mutex result_mutex_;
  std::vector<Run> runs_;
  Runs result_;
};

}  // namespace

Runs write_runs(LineReader& input, const RunOptions& options) {
  std::mutex mutex;
  std::vector<Path> made;
  RunOptions tracked = options;
  tracked.new_path = [&] {
    const std::scoped_lock lock(mutex);
    return made.emplace_back(options.new_path());
  };
  if (!tracked.progress) tracked.progress = [](uint64_t) {};
  try {
    return RunMaker(input, tracked).make();
  } catch (...) {
    std::error_code ignored;
    for (const Path& path : made) std::filesystem::remove(path, ignored);
    throw;
  }
}

}  // namespace prefixsort
