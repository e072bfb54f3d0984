// A node's local sort, from files to runs, beside its floor: reading the same lines and writing as many bytes
// as the runs hold. Prints nanoseconds for each byte of text, as the median (and range) of the rounds.
// usage: write_runs_bench SCRATCH_FOLDER THREADS ROUNDS FILE...
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <chrono>

#include "base/error.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

class Times {
 public:
  // `work` returns the bytes of text.
  template <typename Work>
  void add(Work work) {
    const Sample before = now();
    const auto bytes = static_cast<double>(work());
    const Sample after = now();
    for (size_t i = 0; i < after.size(); ++i) rounds_[i].push_back((after[i] - before[i]) / bytes);
  }

  void print(std::string_view title) {
    fmt::print("{}:", title);
    for (size_t i = 0; i < rounds_.size(); ++i) {
      std::vector<double>& all = rounds_[i];
      std::ranges::sort(all);
      fmt::print("  {} {:.2f} ({:.2f}-{:.2f})", kNames[i], all[all.size() / 2], all.front(), all.back());
    }
    fmt::print("\n");
  }

 private:
  static constexpr std::array kNames = {"cpu", "kernel", "wall"};
  using Sample = std::array<double, kNames.size()>;

  static Sample now() {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    const auto ns = [](timeval time) {
      return static_cast<double>((time.tv_sec * 1'000'000) + time.tv_usec) * 1e3;
    };
    const std::chrono::duration<double, std::nano> wall = std::chrono::steady_clock::now().time_since_epoch();
    return {ns(usage.ru_utime) + ns(usage.ru_stime), ns(usage.ru_stime), wall.count()};
  }

  std::array<std::vector<double>, kNames.size()> rounds_;
};

Runs sort_into_runs(const std::vector<Path>& files, const Path& scratch, unsigned threads) {
  std::atomic<int> made = 0;
  RunOptions options{.memory_bytes = 1 << 30, .threads = threads, .file = kSourceRunOptions};
  for (const Path& file : files) options.expected_bytes += std::filesystem::file_size(file);
  options.new_path = [&] { return scratch / fmt::format("bench-{}-{}.run", ::getpid(), made++); };
  options.bytes_are_cheap = [](bool) { return true; };
  LineReader reader(open_files(files), {.take_header = [](std::string_view) {}});
  return write_runs(reader, options);
}

uint64_t read_and_write(const std::vector<Path>& files, const File& out, uint64_t out_bytes) {
  constexpr size_t kWriteBytes = 256 << 10;
  LineReader reader(open_files(files));
  std::string buffer(kMaxKeyBytes + 1, '\0');
  uint64_t bytes = 0;
  while (const size_t size = reader.read(buffer.data(), buffer.size())) bytes += size;
  for (uint64_t at = 0; at < out_bytes; at += kWriteBytes) out.write_at(at, {buffer.data(), kWriteBytes});
  return bytes;
}

void measure(const Path& scratch, unsigned threads, int rounds, const std::vector<Path>& files) {
  Times sorting;
  Times floor;
  Runs runs;
  uint64_t stored_bytes = 0;
  for (int round = 0; round < rounds; ++round) {
    sorting.add([&] { return (runs = sort_into_runs(files, scratch, threads)).totals.bytes; });
    stored_bytes = 0;
    for (const Path& path : runs.paths) {
      stored_bytes += std::filesystem::file_size(path);
      std::filesystem::remove(path);
    }
    const File out = File::temporary(scratch);
    floor.add([&] { return read_and_write(files, out, stored_bytes); });
  }
  sorting.print(fmt::format("{} runs of {:.2f} N", runs.paths.size(),
                            static_cast<double>(stored_bytes) / static_cast<double>(runs.totals.bytes)));
  floor.print("reading and writing alone");
}

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  if (argc < 5) {
    fmt::print(stderr, "usage: write_runs_bench SCRATCH_FOLDER THREADS ROUNDS FILE...\n");
    return 2;
  }
  prefixsort::measure(argv[1], std::stoi(argv[2]), std::stoi(argv[3]), {argv + 4, argv + argc});
}
