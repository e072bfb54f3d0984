// One node's CPU time in the exchange, as origin and as owner, in one thread and with no network.
//
//   exchange_cpu FILE ORIGINS RANGES FOLDER heads|whole [avx2|avx512]
//
// FILE's lines are dealt to the origins, each of which packs its share as a run under FOLDER, untimed. Each
// range then goes from the runs to a segment and a recovery file. A node serves as many slices as it pulls,
// so 375 MB with 800 origins and one range is a tenth of a node's work when 800 nodes sort 3 TB. `avx2` keeps
// the vector code to what most rented cores have, and `avx512` to what AMD's latest have.

#include <fmt/format.h>
#include <malloc.h>

#include <numeric>

#include "base/cpu.h"
#include "cpu_seconds.h"
#include "dealt_keys.h"
#include "exchange/origin/packed_run.h"
#include "exchange/owner/range_pull.h"
#include "exchange/planning/training.h"
#include "sorter/runs.h"
#include "timed_channel.h"

namespace prefixsort {
namespace {

// Deals one in `stride` of the keys to so many sources.
std::vector<SortedKeys> deal(const SortedKeys& keys, size_t count, size_t stride) {
  std::mt19937_64 random(count);
  std::vector<SortedKeys> shares(count);
  for (const Entry& entry : keys) {
    for (uint64_t left = entry.count; left > 0; --left) {
      if (const size_t source = random() % (count * stride); source < count)
        add_sorted(entry.key, shares[source]);
    }
  }
  return shares;
}

SourceRuns open_run(const Path& path) {
  SourceRuns runs;
  runs.push_back(std::make_unique<KeyFile>(File::open(path)));
  std::filesystem::remove(path);
  return runs;
}

SourceRuns write_sample(const SortedKeys& keys, const Path& path) {
  KeyFileWriter writer(File::create(path), kSourceRunOptions);
  for (const Entry& entry : keys) writer.add(entry);
  writer.finish();
  return open_run(path);
}

SourceRuns pack_run(const SortedKeys& keys, const Plan& plan, const Path& path, SliceTable& table) {
  std::string text;
  std::vector<KeyRef> places;
  for (const Entry& entry : keys) {
    places.insert(places.end(), entry.count, KeyRef(text.size(), entry.key.size()));
    text += entry.key;
  }
  text.append(kTextPaddingBytes, '\0');
  RunPacker packer(path, {.plan = &plan}, table);
  sort_keys(text.data(), places);
  if (SortedBucket all{.text = text.data(), .keys = places}; !keys.empty()) packer.add(all);
  packer.finish();
  return open_run(path);
}

Plan make_plan(const SortedKeys& keys, size_t ranges, const SourceRuns& sample, bool whole) {
  KeyList splitters;
  for (size_t range = 1; range < ranges; ++range) splitters.add(keys[keys.size() * range / ranges].key, 0);
  pb::SharedPlan message;
  message.set_splitters(splitters.stored());
  pb::TrainModels training;
  training.set_wants_whole_keys(whole);
  training.set_max_bytes(256 << 10);
  *message.mutable_models() = train_models(sample, training, 5 << 20);
  // A sample this small proves shorter prefixes than a real node's runs do. Each slice must still pay.
  message.mutable_models()->set_whole_keys(whole);
  Plan plan(message);
  plan.packing.long_heads = plan.packing.has_tail_code();
  return plan;
}

void measure(const std::vector<SourceRuns>& sources, const std::deque<SliceTable>& tables, const Plan& plan,
             const Path& folder, const Totals& input) {
  SpillBudget budget{.free_bytes = 500 << 20, .folder = folder};
  double origins_s = 0;
  double ordering_s = 0;
  double writing_s = 0;
  double wire_bytes = 0;
  double stored_bytes = 0;
  double recovery_bytes = 0;
  double sort_bytes = 0;
  double prefix_bytes = 0;
  double calls = 0;
  double rounds = 0;
  Totals written;
  Ids source_set(sources.size());
  std::iota(source_set.begin(), source_set.end(), 0);
  for (size_t range = 0; range <= plan.splitters.size(); ++range) {
    const Bounds bounds = Bounds::of_range(plan.splitters, range);
    TestChannel::Options slices{bounds, plan.packing, sources.size() < 128 ? 64U << 10 : 256U << 10};
    for (size_t at = 0; at < tables.size(); ++at) {
      if (const auto slice = tables[at].find(plan, range)) slices.stored[at] = *slice;
    }
    TimedChannel::seconds = 0;
    TimedChannel channel(sources, budget, slices);
    const double start_s = cpu_seconds();
    KeptSlices kept(budget);
    channel.gather(kept);
    RangePull pull(channel, kept, budget, plan.packing);
    pull.settle_order(bounds);
    const double settled_s = cpu_seconds() - TimedChannel::seconds;
    RecoveryWriter recovery(File::create(folder / "recovery"), source_set, {0}, plan.packing.model);
    SegmentWriter::Options options{.bounds = bounds, .model = plan.packing.model, .recovery = &recovery};
    options.layout.set_part_bytes(256 << 20);
    SegmentWriter writer(File::create(folder / "segment"), options);
    pull.merge(writer);
    const pb::SegmentMetadata metadata = writer.finish({});
    prefix_bytes += static_cast<double>(metadata.prefix_sum());
    written += to_totals(metadata.kept());
    ordering_s += settled_s - start_s;
    writing_s += cpu_seconds() - TimedChannel::seconds - settled_s;
    origins_s += TimedChannel::seconds;
    for (const TestChannel::Call& call : channel.calls) {
      wire_bytes += static_cast<double>(call.wire_bytes);
      if (call.counter == Counter::kSort) sort_bytes += static_cast<double>(call.wire_bytes);
    }
    calls += static_cast<double>(channel.calls.size());
    rounds += pull.tie_rounds();
    stored_bytes += static_cast<double>(std::filesystem::file_size(folder / "segment"));
    recovery_bytes += static_cast<double>(std::filesystem::file_size(folder / "recovery"));
    for (const char* name : {"segment", "recovery"}) std::filesystem::remove(folder / name);
  }
  if (written != input) fail(Fault::kCorrupt, "the segments do not add up to the input");
  const auto input_bytes = static_cast<double>(input.bytes);
  const double gigabytes = input_bytes / 1e9;
  const auto ranges = static_cast<double>(plan.splitters.size() + 1);
  fmt::print(
      "s/GB: origins {:.2f} + ordering {:.2f} + writing {:.2f} = {:.2f}; wire {:.4f} N, recovery {:.4f} N, "
      "stored {:.3f} N; "
      "sort {:.2f} D; {:.1f} calls a slice, {:.1f} tie rounds\n",
      origins_s / gigabytes, ordering_s / gigabytes, writing_s / gigabytes,
      (origins_s + ordering_s + writing_s) / gigabytes, wire_bytes / input_bytes,
      recovery_bytes / input_bytes, stored_bytes / input_bytes, sort_bytes / prefix_bytes,
      calls / ranges / static_cast<double>(sources.size()), rounds / ranges);
}

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  using namespace prefixsort;
  if (count != 6 && count != 7) {
    fmt::print(stderr, "usage: exchange_cpu FILE ORIGINS RANGES FOLDER heads|whole [avx2|avx512]\n");
    return 2;
  }
  if (count == 7)
    cpu_level = std::min(cpu_level, words[6] == std::string("avx2") ? CpuLevel::kAvx2 : CpuLevel::kAvx512);
  const Path folder = words[4];
  std::vector<SourceRuns> sources;
  std::deque<SliceTable> tables;
  std::optional<Plan> plan;
  Totals input;
  {
    const std::string text = read_file(words[1]);
    const SortedKeys keys = to_entries(lines_of(text));
    for (const Entry& entry : keys) input.add(entry.key, entry.count);
    // The model's source is as large as one of 16, however many there are.
    plan = make_plan(keys, std::stoul(words[3]), write_sample(deal(keys, 1, 16)[0], folder / "run"),
                     words[5] == std::string("whole"));
    for (const SortedKeys& share : deal(keys, std::stoul(words[2]), 1))
      sources.push_back(pack_run(share, *plan, folder / "run", tables.emplace_back()));
  }
  // As in a node.
  ::mallopt(M_MMAP_THRESHOLD, 16 << 20);   // NOLINT(concurrency-mt-unsafe)
  ::mallopt(M_TRIM_THRESHOLD, 500 << 20);  // NOLINT(concurrency-mt-unsafe)
  for (int repeat = 0; repeat < 3; ++repeat) measure(sources, tables, *plan, folder, input);
}
