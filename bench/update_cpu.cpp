// One node's CPU time on a rewritten night after its sort, as origin and as holder, in one thread.
//
//   update_cpu LAST_NIGHT_FILE TONIGHT_FILE ORIGINS RANGES FOLDER
//
// With 430 MB of URLs, 600 origins and 2 ranges, slices and ranges are as large as when 800 nodes sort 3 TB.

#include <fmt/format.h>
#include <malloc.h>

#include "cpu_seconds.h"
#include "dealt_keys.h"
#include "delta/range_update.h"
#include "exchange/owner/range_summary.h"
#include "exchange/owner/segment_writer.h"
#include "sorter/runs.h"
#include "timed_channel.h"

namespace prefixsort {
namespace {

constexpr size_t kRuns = 14;
const std::string kSecret(KeyedHash::kSecretBytes, 's');

File write_base(std::span<const Entry> keys, const pb::Layout& layout, const Path& path) {
  KeyFileWriter file(File::create(path), {.codec = Codec::kLight});
  const Bounds all;
  RangeSummary summary(file, all, layout);
  for (Entry entry : keys) {
    if (summary.distinct_keys() == 0) entry.lcp = 0;
    summary.add(entry);
    file.add(entry);
  }
  pb::SegmentMetadata metadata;
  summary.finish(metadata);
  finish_segment(file, metadata);
  return File::open(path);
}

void measure(const SortedKeys& base, const DealtKeys& tonight, size_t ranges, const Path& folder) {
  const Path path = folder / "keys";
  Totals input;
  std::vector<SourceRuns> sources(tonight.origins.size() / kRuns);
  for (size_t run = 0; run < tonight.origins.size(); ++run) {
    KeyFileWriter writer(File::create(path), run_file_options(490 << 20));
    for (const Entry& entry : tonight.origins[run]) {
      writer.add(entry);
      input.add(entry.key, entry.count);
    }
    writer.finish();
    sources[run / kRuns].push_back(std::make_unique<KeyFile>(File::open(path)));
    std::filesystem::remove(path);
  }
  pb::Layout layout;
  layout.set_part_bytes(256 << 20);
  SpillBudget budget{.free_bytes = 120 << 20, .folder = folder, .merge_bytes = 24 << 20};
  for (int left = 5; left > 0; --left) {
    double seconds = TimedChannel::seconds = 0;
    Totals written;
    for (size_t range = 0; range < ranges; ++range) {
      const size_t begin = base.size() * range / ranges;
      const size_t end = base.size() * (range + 1) / ranges;
      Bounds bounds{std::string(begin == 0 ? "" : base[begin].key)};
      if (end < base.size()) bounds.to = base[end].key;
      const Segment segment({}, [&](const pb::FileName&) {
        return write_base(std::span(base).subspan(begin, end - begin), layout, path);
      });
      std::filesystem::remove(path);
      const auto connect = [&](const pb::SliceRequest& opening) {
        return std::make_unique<TimedChannel>(sources, budget,
                                              TestChannel::Options{bounds, {}, 128 << 10, opening, kSecret});
      };
      seconds -= cpu_seconds();
      RangeUpdate update(segment, budget, {bounds, layout, {}, sources.size(), range, connect, [] {}});
      update.compare(kSecret, 180 << 20);
      pb::SegmentMetadata metadata;
      update.write(medium_of(File::temporary(folder)), nullptr, true, metadata);
      seconds += cpu_seconds();
      written += to_totals(metadata.kept());
    }
    if (written != input) fail(Fault::kCorrupt, "the deltas do not add up to the input");
    const double per_key = 1e9 / static_cast<double>(input.keys);
    fmt::print("ns a key: origins {:.0f} + holder {:.0f} = {:.0f}\n", TimedChannel::seconds * per_key,
               (seconds - TimedChannel::seconds) * per_key, seconds * per_key);
  }
}

}  // namespace
}  // namespace prefixsort

int main(int count, char** arguments) try {
  using namespace prefixsort;
  if (count != 6) throw std::runtime_error("usage: update_cpu LAST_NIGHT TONIGHT ORIGINS RANGES FOLDER");
  // NOLINTBEGIN(concurrency-mt-unsafe): as a node sets them
  ::mallopt(M_MMAP_THRESHOLD, 8 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 240 << 20);
  // NOLINTEND(concurrency-mt-unsafe)
  const std::string last_night = read_file(arguments[1]);
  measure(to_entries(lines_of(last_night)), {arguments[2], kRuns * std::stoul(arguments[3])},
          std::stoul(arguments[4]), arguments[5]);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
