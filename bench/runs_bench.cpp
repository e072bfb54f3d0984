// A node's work on key files, on one core: sorts a file into runs, reads them back in slices, and writes a
// segment. Prints CPU nanoseconds for each byte of input.
// usage: runs_bench SCRATCH_FOLDER FILE [ROUNDS]
#include <algorithm>

#include "base/error.h"
#include "base/usage.h"
#include "exchange/source_runs.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

constexpr uint64_t kSliceBytes = 200 << 10;

template <typename Work>
double ns_per_byte(uint64_t bytes, Work work) {
  const uint64_t start_ms = process_cpu_ms();
  work();
  return static_cast<double>(process_cpu_ms() - start_ms) * 1e6 / static_cast<double>(bytes);
}

Runs sort_into_runs(const Path& input, const Path& scratch) {
  RunOptions options{.memory_bytes = 1 << 30,
                     .expected_bytes = std::filesystem::file_size(input),
                     .file = kSourceRunOptions};
  options.new_path = [&, made = 0]() mutable { return scratch / fmt::format("bench-{}.run", made++); };
  options.bytes_are_cheap = [] { return true; };
  LineReader reader(open_files({input}));
  return write_runs(reader, options);
}

std::vector<Bounds> cut_into_slices(const KeyFile& run, uint64_t slices) {
  std::vector<Bounds> bounds(1);
  const uint64_t step = std::max<uint64_t>(1, run.keys() / slices);
  uint64_t keys = 0;
  for (KeyFileCursor cursor(run); cursor.next();) {
    if (++keys % step != 0) continue;
    bounds.back().to = cursor.entry().key;
    bounds.push_back({.from = std::string(cursor.entry().key)});
  }
  return bounds;
}

template <typename Visit>
void read_slices(const SourceRuns& runs, const std::vector<Bounds>& slices, Visit visit) {
  for (const Bounds& bounds : slices) {
    for (SliceCursor cursor(runs, bounds); cursor.next();) visit(cursor.entry());
  }
}

void measure(const Path& input, const Path& scratch) {
  const uint64_t bytes = std::filesystem::file_size(input);
  Runs written;
  const double sort_ns = ns_per_byte(bytes, [&] { written = sort_into_runs(input, scratch); });
  SourceRuns runs;
  uint64_t stored_bytes = 0;
  for (const Path& path : written.paths) {
    runs.push_back(std::make_unique<KeyFile>(File::open(path)));
    stored_bytes += std::filesystem::file_size(path);
    std::filesystem::remove(path);
  }

  const std::vector<Bounds> slices = cut_into_slices(*runs.front(), 1 + (bytes / kSliceBytes));
  uint64_t keys = 0;
  const double read_ns = ns_per_byte(
      bytes, [&] { read_slices(runs, slices, [&](const Entry& entry) { keys += entry.count; }); });
  invariant(keys == written.totals.keys, "the slices hold every key");

  const double write_ns = ns_per_byte(bytes, [&] {
    KeyFileWriter segment(File::temporary(scratch), {});
    read_slices(runs, {{}}, [&](const Entry& entry) { segment.add(entry); });
    segment.finish();
  });
  fmt::print("sort {:.2f}, into {} runs of {:.3f} N; read slices {:.2f}; merge into a segment {:.2f}\n",
             sort_ns, runs.size(), static_cast<double>(stored_bytes) / static_cast<double>(bytes), read_ns,
             write_ns);
}

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  if (argc < 3) {
    fmt::print(stderr, "usage: runs_bench SCRATCH_FOLDER FILE [ROUNDS]\n");
    return 2;
  }
  for (int round = argc > 3 ? std::stoi(argv[3]) : 3; round > 0; --round)
    prefixsort::measure(argv[2], argv[1]);
}
