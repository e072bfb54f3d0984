// Sorts each file's lines on one core, with LCPs and beside ips4o without, then writes them as runs.
// usage: local_sort_bench SCRATCH_FOLDER FILE...      each file under 2 GiB
#include <algorithm>
#include <chrono>
#include <ips4o.hpp>

#include "base/error.h"
#include "sorter/pages.h"
#include "sorter/runs.h"
#include "strings/lcp.h"
#include "strings/sort_keys.h"

namespace prefixsort {
namespace {

constexpr int kRounds = 5;

class Speeds {
 public:
  template <typename Work>
  void time(size_t bytes, Work work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    const std::chrono::duration<double, std::micro> taken = std::chrono::steady_clock::now() - start;
    megabytes_per_second_.push_back(static_cast<double>(bytes) / taken.count());
    std::ranges::sort(megabytes_per_second_);
  }
  double median() const { return megabytes_per_second_[megabytes_per_second_.size() / 2]; }
  std::string describe() const {
    return fmt::format("{:.0f} ({:.0f}-{:.0f})", median(), megabytes_per_second_.front(),
                       megabytes_per_second_.back());
  }

 private:
  std::vector<double> megabytes_per_second_;
};

std::vector<std::string_view> lines_of(std::string_view text) {
  std::vector<std::string_view> lines;
  for (size_t at = 0; at < text.size(); at += lines.back().size() + 1)
    lines.push_back(text.substr(at, text.find('\n', at) - at));
  return lines;
}

void race(std::string_view text, Speeds& ours, Speeds& theirs) {
  std::vector<std::string_view> lines = lines_of(text);
  std::vector<KeyRef> keys;
  keys.reserve(lines.size());
  for (const std::string_view line : lines)
    keys.push_back({static_cast<uint32_t>(line.data() - text.data()), static_cast<uint32_t>(line.size()), 0});
  ours.time(text.size(), [&] { sort_keys(text.data(), keys); });
  theirs.time(text.size(), [&] { ips4o::sort(lines.begin(), lines.end()); });
  for (size_t i = 0; i < lines.size(); ++i) {
    invariant(text.substr(keys[i].offset, keys[i].length) == lines[i], "both sorters agree");
    invariant(keys[i].word == (i == 0 ? 0 : common_prefix(lines[i - 1], lines[i])), "the LCP is exact");
  }
}

// As a node does it: read, sort, add up, front-code, pack and write, without the sync.
uint64_t time_runs(const Path& input, const Path& scratch, Codec codec, Speeds& speeds) {
  const uint64_t bytes = std::filesystem::file_size(input);
  RunOptions options{.memory_bytes = 1 << 30, .expected_bytes = bytes, .file = {codec, 32 << 10}};
  options.new_path = [&, made = 0]() mutable { return scratch / fmt::format("bench-{}.run", made++); };
  LineReader reader(open_files({input}));
  Runs runs;
  speeds.time(bytes, [&] { runs = write_runs(reader, options); });
  invariant(runs.totals.bytes >= bytes && runs.totals.bytes <= bytes + 1, "the runs hold the input");
  uint64_t stored_bytes = 0;
  for (const Path& path : runs.paths) {
    stored_bytes += std::filesystem::file_size(path);
    std::filesystem::remove(path);
  }
  return stored_bytes;
}

void measure(const Path& input, const Path& scratch) {
  const File file = File::open(input);
  const Pages pages(file.size() + kTextPaddingBytes);
  const std::string_view text(pages.data(), file.size());
  file.read_at(0, pages.data(), text.size());
  Speeds ours;
  Speeds theirs;
  Speeds packed;
  Speeds plain;
  uint64_t packed_bytes = 0;
  uint64_t plain_bytes = 0;
  for (int round = 0; round < kRounds; ++round) {
    race(text, ours, theirs);
    packed_bytes = time_runs(input, scratch, Codec::kFast, packed);
    plain_bytes = time_runs(input, scratch, Codec::kNone, plain);
  }
  const auto share = [&](uint64_t bytes) {
    return static_cast<double>(bytes) / static_cast<double>(text.size());
  };
  fmt::print("| {} | {} | {} | {:.2f} | {}, {:.2f} | {}, {:.2f} |\n", input.string(), ours.describe(),
             theirs.describe(), ours.median() / theirs.median(), packed.describe(), share(packed_bytes),
             plain.describe(), share(plain_bytes));
}

}  // namespace
}  // namespace prefixsort

int main(int argc, char** argv) {
  if (argc < 3) {
    fmt::print(stderr, "usage: local_sort_bench SCRATCH_FOLDER FILE...\n");
    return 2;
  }
  fmt::print("MB/s of input: median (range) of {}. Runs: speed, and size over input.\n\n",
             prefixsort::kRounds);
  fmt::print(
      "| File | With LCPs | ips4o | Ratio | Fast-codec runs | Plain runs |\n|---|---|---|---|---|---|\n");
  for (int i = 2; i < argc; ++i) prefixsort::measure(argv[i], argv[1]);
}
