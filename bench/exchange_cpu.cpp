// The CPU time that the exchange takes at the origins and at the owners, in one process and with no network.
//
//   exchange_cpu FILE ORIGINS RANGES FOLDER heads|whole model|balanced|cpu
//
// FILE's lines are dealt to the origins, each of which writes its share as runs under FOLDER.

#include <fmt/format.h>

#include <numeric>

#include "cpu_seconds.h"
#include "dealt_keys.h"
#include "exchange/range_pull.h"
#include "exchange/test_channel.h"
#include "exchange/training.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

constexpr size_t kRuns = 6;

class TimedChannel : public TestChannel {
 public:
  using TestChannel::TestChannel;
  Answer next() override {
    seconds -= cpu_seconds();
    Answer answer = TestChannel::next();
    seconds += cpu_seconds();
    return answer;
  }
  double seconds = 0;
};

SourceRuns write_source(const SortedKeys& keys, const Path& folder) {
  SourceRuns runs;
  std::mt19937_64 random(keys.size());
  std::vector<std::vector<std::string_view>> shares(kRuns);
  for (const auto& entry : keys) {
    for (uint64_t left = entry.count; left > 0; --left) shares[random() % kRuns].push_back(entry.key);
  }
  for (const auto& share : shares) {
    KeyFileWriter writer(File::create(folder / "run"), kSourceRunOptions);
    for (const Entry& entry : to_entries(share)) writer.add(entry);
    writer.finish();
    runs.push_back(std::make_unique<KeyFile>(File::open(folder / "run")));
    std::filesystem::remove(folder / "run");
  }
  return runs;
}

// As large as one of so many origins, however many there are.
SortedKeys share_of(const SortedKeys& keys, size_t origins) {
  SortedKeys share;
  std::ranges::sample(keys, std::back_inserter(share), std::ssize(keys) / origins, std::mt19937_64(origins));
  return share;
}

Plan make_plan(const SortedKeys& keys, size_t ranges, const SourceRuns& sample, bool whole,
               std::string_view packing) {
  KeyList splitters;
  for (size_t range = 1; range < ranges; ++range) splitters.add(keys[keys.size() * range / ranges].key, 0);
  pb::SharedPlan message;
  message.set_splitters(splitters.stored());
  message.set_optimize_cpu(packing == "cpu");
  pb::TrainModels training;
  training.set_wants_whole_keys(whole);
  training.set_max_bytes(256 << 10);
  *message.mutable_models() = train_models(sample, training, 5 << 20);
  Plan plan(message);
  if (packing == "balanced") plan.packing.codec = Codec::kBalanced;
  if (packing == "cpu") plan.packing.codec = Codec::kNone;
  return plan;
}

void measure(const std::vector<SourceRuns>& sources, const Plan& plan, const Path& folder,
             double input_bytes) {
  SpillBudget budget{.free_bytes = 500 << 20, .folder = folder};
  double origins_s = 0;
  double ordering_s = 0;
  double writing_s = 0;
  double wire_bytes = 0;
  double stored_bytes = 0;
  double sort_bytes = 0;
  double prefix_bytes = 0;
  double calls = 0;
  double rounds = 0;
  for (size_t range = 0; range <= plan.splitters.size(); ++range) {
    const Bounds bounds = Bounds::of_range(plan.splitters, range);
    TimedChannel channel(sources, budget,
                         {bounds, plan.packing, sources.size() < 128 ? 64U << 10 : 256U << 10});
    const double start_s = cpu_seconds();
    RangePull pull(channel, budget, plan.packing, sources.size(), range);
    pull.settle_order(bounds);
    const double settled_s = cpu_seconds() - channel.seconds;
    SegmentWriter::Options options{.bounds = bounds, .codec = segment_codec(plan.packing)};
    options.layout.set_part_bytes(256 << 20);
    SegmentWriter writer(File::create(folder / "segment"), options);
    pull.merge(writer);
    prefix_bytes += static_cast<double>(writer.finish({}).prefix_sum());
    ordering_s += settled_s - start_s;
    writing_s += cpu_seconds() - channel.seconds - settled_s;
    origins_s += channel.seconds;
    for (const TestChannel::Call& call : channel.calls) {
      wire_bytes += static_cast<double>(call.wire_bytes);
      if (call.counter == Counter::kSort) sort_bytes += static_cast<double>(call.wire_bytes);
    }
    calls += static_cast<double>(channel.calls.size());
    rounds += pull.tie_rounds();
    stored_bytes += static_cast<double>(std::filesystem::file_size(folder / "segment"));
    std::filesystem::remove(folder / "segment");
  }
  const double gigabytes = input_bytes / 1e9;
  const auto ranges = static_cast<double>(plan.splitters.size() + 1);
  fmt::print(
      "s/GB: origins {:.2f} + ordering {:.2f} + writing {:.2f} = {:.2f}; wire {:.4f} N, stored {:.3f} N; "
      "sort {:.2f} D; {:.1f} calls a slice, {:.1f} tie rounds\n",
      origins_s / gigabytes, ordering_s / gigabytes, writing_s / gigabytes,
      (origins_s + ordering_s + writing_s) / gigabytes, wire_bytes / input_bytes, stored_bytes / input_bytes,
      sort_bytes / prefix_bytes, calls / ranges / static_cast<double>(sources.size()), rounds / ranges);
}

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  using namespace prefixsort;
  if (count != 7) {
    fmt::print(stderr, "usage: exchange_cpu FILE ORIGINS RANGES FOLDER heads|whole model|balanced|cpu\n");
    return 2;
  }
  const DealtKeys keys(words[1], std::stoul(words[2]));
  const Path folder = words[4];
  std::vector<SourceRuns> sources;
  for (const SortedKeys& origin : keys.origins) sources.push_back(write_source(origin, folder));
  const Plan plan = make_plan(keys.all, std::stoul(words[3]), write_source(share_of(keys.all, 16), folder),
                              words[5] == std::string("whole"), words[6]);
  for (int repeat = 0; repeat < 3; ++repeat)
    measure(sources, plan, folder, static_cast<double>(keys.text.size()));
}
