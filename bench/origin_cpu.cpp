// An origin's CPU time on a first night, from its files to the last reply, with no network.
//
//   origin_cpu SCRATCH_FOLDER SORT_MIB THREADS RANGES packed|direct|squeezed|merged|both FILE...
//
// `packed` is a first night's way: deal, then sort and pack one run, and serve its blocks. `merged` is that
// of small inputs and later nights: sort chunks into runs, and then merge and pack each slice. No head is
// tied. `direct` is `packed` with spills that go past the page cache, and `squeezed` also packs those.

#include <malloc.h>
#include <sys/resource.h>

#include "base/clock.h"
#include "exchange/origin/origin_slice.h"
#include "exchange/origin/packed_run.h"
#include "exchange/planning/sampling.h"
#include "exchange/planning/training.h"
#include "sorter/runs.h"
#include "sorter/sample_sorter.h"

namespace prefixsort {
namespace {

class Stopwatch {
 public:
  // Prints CPU seconds a GB since the last lap, with the kernel's part and the time by the clock.
  void lap(std::string_view name, uint64_t bytes, bool counts = true) {
    const Times before = std::exchange(last_, now());
    const auto part = [&](size_t i) { return (last_[i] - before[i]) * 1e9 / static_cast<double>(bytes); };
    fmt::print("{} {:.2f} (kernel {:.2f}, wall {:.2f}); ", name, part(0), part(1), part(2));
    if (counts) sum += part(0);
  }
  double sum = 0;

 private:
  using Times = std::array<double, 3>;
  static Times now() {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    const auto seconds = [](timeval time) {
      return static_cast<double>((time.tv_sec * 1'000'000) + time.tv_usec) / 1e6;
    };
    return {seconds(usage.ru_utime) + seconds(usage.ru_stime), seconds(usage.ru_stime),
            static_cast<double>(steady_us()) / 1e6};
  }
  Times last_ = now();
};

struct Bench {
  Plan plan_for(SampleSorter& sorter, const KeyList& sample) const {
    const Path path = options.scratch / "preview";
    KeyFileWriter writer(File::create(path), {.codec = Codec::kNone, .block_bytes = 4 << 10});
    sorter.preview(9 << 19, [&](const Entry& entry) { writer.add(entry); });
    writer.finish();
    pb::TrainModels training;
    training.set_wants_whole_keys(true);
    training.set_max_bytes(512 << 10);
    pb::SharedPlan plan;
    *plan.mutable_models() = train_models(open_and_remove({path}), training, 3 << 20);
    plan.set_splitters(choose_splitters(sample, ranges, 1 << 20, true).splitters());
    return Plan(plan);
  }

  static SourceRuns open_and_remove(const std::vector<Path>& paths) {
    SourceRuns runs;
    for (const Path& path : paths) {
      runs.push_back(std::make_unique<KeyFile>(File::open(path)));
      std::filesystem::remove(path);
    }
    return runs;
  }

  void serve(const Plan& plan, const SourceRuns& runs, const SliceTable& table, const Totals& input,
             Stopwatch& watch) const {
    SpillBudget budget{.free_bytes = 200 << 20, .folder = options.scratch};
    uint64_t wire_bytes = 0;
    size_t as_stored = 0;
    for (size_t range = 0; range <= plan.splitters.size(); ++range) {
      OriginSlice slice(budget, plan.packing, 64 << 10);
      pb::SliceRequest request;
      request.set_step(pb::SliceRequest::HEADS);
      const auto stored = table.find(plan, range);
      const Bounds bounds = Bounds::of_range(plan.splitters, range);
      stored ? slice.open(*stored, bounds) : slice.open(request, runs, bounds, "");
      while (!slice.finished()) {
        const pb::SliceReply reply = slice.answer(request);
        wire_bytes += reply.packet().size();
        as_stored += request.step() == pb::SliceRequest::HEADS && reply.packet().starts_with('\1') ? 1 : 0;
        request.set_step(reply.more() ? pb::SliceRequest::NEXT_PACKET : pb::SliceRequest::TAILS);
      }
    }
    watch.lap("serve", input.bytes);
    uint64_t run_bytes = 0;
    for (const auto& run : runs) run_bytes += run->bytes();
    const auto share = [&](uint64_t bytes) {
      return static_cast<double>(bytes) / static_cast<double>(input.bytes);
    };
    fmt::print("\n  {:.2f} s a GB; runs {:.3f} N, wire {:.4f} N, {} slices as stored\n", watch.sum,
               share(run_bytes), share(wire_bytes), as_stored);
    Totals found;
    for (SliceCursor keys(runs, {}); keys.next();) found.add(keys.entry().key, keys.entry().count);
    if (found != input) fail(Fault::kCorrupt, "the runs do not add up to the input");
  }

  Plan packed(bool serves) const {
    Stopwatch watch;
    LineReader input(open_files(files));
    KeySampler sampler(5 << 20);
    SampleSorter::Options sampled = options;
    sampled.sample = sampler.taker();
    std::optional<SampleSorter> sorter(std::in_place, input, sampled);
    const Totals totals = sorter->totals();
    const KeyList sample = sampler.finish();
    watch.lap("deal", totals.bytes);
    Plan plan = plan_for(*sorter, sample);
    watch.lap("training, once a job", totals.bytes, false);
    if (!serves) return plan;
    SliceTable table;
    RunPacker packer(options.scratch / "run", {.plan = &plan, .plain_codec = Codec::kNone}, table);
    sorter->sort([&](SortedBucket& bucket) { packer.add(bucket); }, [&] { packer.give_up(); });
    packer.finish();
    sorter.reset();
    watch.lap("sort and pack", totals.bytes);
    serve(plan, open_and_remove({options.scratch / "run"}), table, totals, watch);
    return plan;
  }

  void merged(const Plan& plan) const {
    Stopwatch watch;
    LineReader input(open_files(files));
    std::atomic<int> made = 0;
    const Runs runs = write_runs(
        input, {.memory_bytes = options.memory_bytes,
                .threads = options.threads,
                .expected_bytes = options.expected_bytes,
                .file = run_file_options(options.memory_bytes),
                .new_path = [&] { return options.scratch / fmt::format("run-{}", made++); },
                .bytes_are_cheap = [&](bool) { return options.expected_bytes <= options.cheap_bytes; }});
    watch.lap("sort into runs", runs.totals.bytes);
    serve(plan, open_and_remove(runs.paths), SliceTable(), runs.totals, watch);
  }

  SampleSorter::Options options;
  size_t ranges;
  std::vector<Path> files;
};

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  using namespace prefixsort;
  if (count < 7) {
    fmt::print(stderr,
               "usage: origin_cpu SCRATCH_FOLDER SORT_MIB THREADS RANGES packed|direct|squeezed|merged|both "
               "FILE...\n");
    return 2;
  }
  // As in a node.
  ::mallopt(M_MMAP_THRESHOLD, 16 << 20);   // NOLINT(concurrency-mt-unsafe)
  ::mallopt(M_TRIM_THRESHOLD, 500 << 20);  // NOLINT(concurrency-mt-unsafe)
  const uint64_t memory_bytes = std::stoull(words[2]) << 20;
  Bench bench{{.memory_bytes = memory_bytes,
               .threads = static_cast<unsigned>(std::stoul(words[3])),
               .scratch = words[1],
               .cheap_bytes = 16 * memory_bytes},
              std::stoul(words[4]),
              {words + 6, words + count}};
  for (const Path& file : bench.files) bench.options.expected_bytes += std::filesystem::file_size(file);
  const std::string_view way = words[5];
  bench.options.bypass_cache = way == "direct" || way == "squeezed";
  if (way == "squeezed") bench.options.cheap_bytes = 0;
  const Plan plan = bench.packed(way != "merged");
  if (way == "merged" || way == "both") bench.merged(plan);
}
