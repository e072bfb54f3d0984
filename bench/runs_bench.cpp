// One node's work on its own keys, on one core: sorts files into runs, syncs them, samples them, and reads
// them back as slices in random order. Times are the whole process's, in seconds. usage: runs_bench
// SCRATCH_FOLDER SLICES cached|direct FILE...
//   direct: as a node does if the input crowds its page cache. The input then leaves the cache as it is read.
#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "base/clock.h"
#include "base/error.h"
#include "base/usage.h"
#include "exchange/planning/sampling.h"
#include "input/read_ahead.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

int64_t cached_mib() {
  std::ifstream figures("/proc/meminfo");
  for (std::string word; figures >> word;) {
    if (int64_t kibibytes = 0; word == "Cached:" && figures >> kibibytes) return kibibytes >> 10;
  }
  return 0;
}

template <typename Work>
void time_step(std::string_view name, Work work) {
  const auto now = [] {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    const auto ms = [](timeval time) { return (time.tv_sec * 1000) + (time.tv_usec / 1000); };
    return std::array<int64_t, 5>{ms(usage.ru_utime) + ms(usage.ru_stime), ms(usage.ru_stime), steady_ms(),
                                  usage.ru_minflt, cached_mib()};
  };
  const auto before = now();
  work();
  const auto after = now();
  const auto seconds = [&](size_t i) { return static_cast<double>(after[i] - before[i]) / 1000; };
  fmt::print("{:7} cpu {:5.2f}  kernel {:5.2f}  wall {:5.2f}  faults {:6}  cache {:+} MiB\n", name,
             seconds(0), seconds(1), seconds(2), after[3] - before[3], after[4] - before[4]);
}

Runs sort_into_runs(const std::vector<Path>& files, const Path& scratch, bool direct) {
  RunOptions options{.memory_bytes = 1 << 30, .file = run_file_options(1 << 30), .bypass_cache = direct};
  for (const Path& file : files) options.expected_bytes += std::filesystem::file_size(file);
  options.new_path = [&, made = 0]() mutable {
    return scratch / fmt::format("{}-{}.run", ::getpid(), made++);
  };
  options.bytes_are_cheap = [](bool) { return true; };
  const ReadAheadOptions ahead{.distance_bytes = preferred_chunk_bytes(options.expected_bytes),
                               .drop_behind = direct};
  LineReader reader(read_ahead(open_files(files), ahead),
                    {.take_digest = [](const PieceDigest&) {}, .secret = std::string(48, 's')});
  return write_runs(reader, options);
}

std::vector<Bounds> shuffled_slices(const KeyList& sample) {
  std::vector<Bounds> slices(1);
  size_t keys = 0;
  for (KeyList::Cursor cursor(sample); cursor.next();) {
    if (++keys % 2 != 0) continue;
    slices.back().to = cursor.entry().key;
    slices.push_back({.from = std::string(cursor.entry().key)});
  }
  std::shuffle(slices.begin(), slices.end(), std::mt19937_64(slices.size()));
  return slices;
}

void measure(const Path& scratch, uint64_t slice_count, bool direct, const std::vector<Path>& files) {
  Runs written;
  time_step("sort", [&] { written = sort_into_runs(files, scratch, direct); });
  SourceRuns runs;
  uint64_t stored_bytes = 0;
  time_step("sync", [&] {
    for (const Path& path : written.paths) {
      File file = File::open(path);
      file.sync();
      stored_bytes += file.size();
      runs.push_back(std::make_unique<KeyFile>(std::move(file)));
      std::filesystem::remove(path);
    }
  });
  const KeyList sample =
      merge_samples({sample_runs(runs, 64 << 20)}, {.keys = 2 * slice_count, .bytes = 4 << 20});
  const std::vector<Bounds> slices = shuffled_slices(sample);
  uint64_t keys = 0;
  time_step("slices", [&] {
    for (const Bounds& bounds : slices) {
      for (SliceCursor cursor(runs, bounds); cursor.next();) keys += cursor.entry().count;
    }
  });
  invariant(keys == written.totals.keys, "the slices hold every key");
  fmt::print("{} MB in {} runs of {:.3f} N, read as {} slices\n", written.totals.bytes / 1'000'000,
             runs.size(), static_cast<double>(stored_bytes) / static_cast<double>(written.totals.bytes),
             slices.size());
}

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  if (argc < 5) {
    fmt::print(stderr, "usage: runs_bench SCRATCH_FOLDER SLICES cached|direct FILE...\n");
    return 2;
  }
  prefixsort::measure(argv[1], std::stoull(argv[2]), std::string_view(argv[3]) == "direct",
                      {argv + 4, argv + argc});
}
