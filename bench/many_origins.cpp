// What many origins cost in bytes and CPU, and the ways to get some of it back. All runs in one thread.
//
//   many_origins FILE ORIGINS STRIDE RANGES:WAY[:SIZE]...
//
// Deals the file's keys to origins at random, and measures one range in every STRIDE. The ways are:
//
//   whole:BYTES    the product's exchange of whole keys, with a job model of that size or none
//   heads:BYTES    the same with heads and tails
//   once:BYTES     as whole, but the model's sample is the first origin's keys, each once. All below use 32
//   KiB model:BYTES    the owner trains a model on its first slices, and sends it to all later origins
//   groups:SIZE    two levels: each group of origins merges its slices, and the owner pulls the results
//   list:COUNT     a reference list; this and the next are in owner_hints.h, and their CPU is only for coding
//   folders:BYTES  hashed folders

#include <sstream>

#include "base/test_folder.h"
#include "base/usage.h"
#include "exchange/range_pull.h"
#include "exchange/test_channel.h"
#include "exchange/training.h"
#include "owner_hints.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

constexpr size_t kFirstOrigins = 32;  // as many as an owner asks at once
constexpr size_t kPacketBytes = 256 << 10;

struct Cost {
  uint64_t to_owner_bytes = 0;  // with the requests and framing of the usual calls
  uint64_t extra_bytes = 0;     // hints to the origins, or the first of two hops
  uint64_t calls = 0;
};

class Trials {
 public:
  Trials(const Path& path, size_t origins) : keys_(path, origins) {
    for (const SortedKeys& origin : keys_.origins) {
      const Path run = folder_.new_path();
      KeyFileWriter writer(File::create(run), kSourceRunOptions);
      for (const Entry& entry : origin) writer.add(entry);
      writer.finish();
      runs_.push_back(run);
    }
  }

  void measure(size_t ranges, size_t stride, const std::string& way, size_t size) {
    packing_ = packing_of(way, size);
    Cost cost;
    double input_bytes = 0;
    double front_coded_bytes = 0;
    double slices = 0;
    double keys = 0;
    uint64_t cpu_ms = 0;
    for (size_t range = stride / 2; range < ranges; range += stride) {
      choose_range(range, ranges);
      for (const KeySpan slice : slices_) {
        for (const Entry& entry : slice) input_bytes += (entry.key.size() + 1) * entry.count;
        for (const Entry& entry : slice) front_coded_bytes += entry.key.size() - entry.lcp + 2;
        keys += slice.size();
        ++slices;
      }
      const uint64_t before_ms = thread_cpu_ms();
      run(way, size, cost);
      cpu_ms += thread_cpu_ms() - before_ms;
    }
    fmt::print(
        "{}:{}:{}  slices of {:.0f} keys, {:.1f} KB: {:.4f} N = {:.4f} to the owner + {:.4f} extra; {:.1f} "
        "ns a "
        "byte; {:.1f} calls a slice\n",
        ranges, way, size, keys / slices, front_coded_bytes / slices / 1000,
        (cost.to_owner_bytes + cost.extra_bytes) / input_bytes, cost.to_owner_bytes / input_bytes,
        cost.extra_bytes / input_bytes, cpu_ms * 1e6 / input_bytes, cost.calls / slices);
    std::fflush(stdout);
  }

 private:
  using Paths = std::span<const Path>;

  static std::vector<SourceRuns> open(Paths paths) {
    std::vector<SourceRuns> sources;
    for (const Path& path : paths)
      sources.emplace_back().push_back(std::make_unique<KeyFile>(File::open(path)));
    return sources;
  }

  static std::string train_on(std::span<const KeySpan> slices, size_t model_bytes) {
    std::string sample;
    for (const KeySpan slice : slices) {
      for (const Entry& entry : slice) append_piece(entry.key, entry.lcp, false, sample);
    }
    return TextModel::train(sample, model_bytes);
  }

  Packing packing_of(const std::string& way, size_t size) const {
    pb::SharedPlan plan;
    if (way == "whole" || way == "heads") {
      pb::TrainModels request;
      request.set_max_bytes(size);
      request.set_wants_whole_keys(way == "whole");
      *plan.mutable_models() = train_models(open({runs_.data(), 1})[0], request, 5 << 20);
    } else {
      const KeySpan first = keys_.origins[0];
      plan.mutable_models()->set_text_model(train_on({&first, 1}, way == "once" ? size : 32 << 10));
      plan.mutable_models()->set_whole_keys(true);
    }
    Packing packing = Plan(plan).packing;
    packing.whole_keys = way != "heads";
    return packing;
  }

  void choose_range(size_t range, size_t ranges) {
    const auto splitter = [&](size_t at) {
      return std::string(keys_.all[at * keys_.all.size() / ranges].key);
    };
    bounds_ = {splitter(range), range + 1 < ranges ? std::optional(splitter(range + 1)) : std::nullopt};
    slices_.clear();
    for (const SortedKeys& origin : keys_.origins) {
      const auto find = [&](std::string_view key) {
        return std::ranges::lower_bound(origin, key, {}, &Entry::key);
      };
      slices_.emplace_back(find(bounds_.from), bounds_.to ? find(*bounds_.to) : origin.end());
    }
  }

  // The product's exchange, from the runs to a segment. Returns its bytes.
  uint64_t pull(Paths runs, const Packing& packing, const Path& segment, Cost& cost) {
    const std::vector<SourceRuns> sources = open(runs);
    TestChannel channel(sources, budget_, {bounds_, packing, kPacketBytes});
    RangePull pull(channel, budget_, packing, sources.size(), 0);
    pull.settle_order(bounds_);
    SegmentWriter::Options options{.bounds = bounds_};
    options.layout.set_part_bytes(1 << 30);
    SegmentWriter writer(File::create(segment), options);
    pull.merge(writer);
    writer.finish({});
    uint64_t bytes = 0;
    for (const auto& call : channel.calls) bytes += call.wire_bytes;
    cost.calls += channel.calls.size();
    return bytes;
  }

  void run(const std::string& way, size_t size, Cost& cost) {
    if (way == "whole" || way == "heads" || way == "once") {
      cost.to_owner_bytes += pull(runs_, packing_, segment_, cost);
    } else if (way == "model") {
      with_range_model(size, cost);
    } else if (way == "groups" && size > 0) {
      in_two_levels(size, cost);
    } else if (way == "list") {
      with_reference_list(size, cost);
    } else if (way == "folders") {
      with_hashed_folders(size, cost);
    } else {
      fail(Fault::kUsage, "no way {}:{}", way, size);
    }
  }

  void with_range_model(size_t model_bytes, Cost& cost) {
    cost.to_owner_bytes += pull(Paths(runs_).first(kFirstOrigins), packing_, segment_, cost);
    const std::string model = train_on(std::span(slices_).first(kFirstOrigins), model_bytes);
    Packing packing = packing_;
    for (size_t origin = kFirstOrigins; origin < runs_.size() && !model.empty(); ++origin) {
      packing.model = std::make_shared<const TextModel>(model);  // each origin must load it
      cost.extra_bytes += model.size();
    }
    cost.to_owner_bytes += pull(Paths(runs_).subspan(kFirstOrigins), packing, segment_, cost);
  }

  void in_two_levels(size_t group_size, Cost& cost) {
    std::vector<Path> merged;
    for (size_t first = 0; first < runs_.size(); first += group_size) {
      const Paths group = Paths(runs_).subspan(first, std::min(group_size, runs_.size() - first));
      merged.push_back(folder_.path() / fmt::format("group-{}", merged.size()));
      // One of the group does the merging, and its own slice stays where it is.
      cost.extra_bytes += pull(group, packing_, merged.back(), cost) * (group.size() - 1) / group.size();
    }
    cost.to_owner_bytes += pull(merged, packing_, segment_, cost);
  }

  void with_reference_list(size_t count, Cost& cost) {
    ReferenceList list(budget_, packing_.model.get());
    std::vector<std::string_view> gathered;
    for (size_t origin = 0; origin < slices_.size(); ++origin, ++cost.calls) {
      if (origin == kFirstOrigins && count > 0) list.choose(to_entries(gathered), count);
      cost.to_owner_bytes += list.send(slices_[origin]);
      cost.extra_bytes += list.list_bytes();
      if (origin >= kFirstOrigins) continue;
      for (const Entry& entry : slices_[origin]) gathered.push_back(entry.key);
    }
  }

  // An owner has not yet learnt from the slices that are in flight.
  void with_hashed_folders(size_t least_bytes, Cost& cost) {
    HashedFolders folders(budget_, packing_.model.get(), least_bytes);
    const ReferenceList plain(budget_, packing_.model.get());
    for (size_t origin = 0; origin < slices_.size(); ++origin, ++cost.calls) {
      if (origin < kFirstOrigins) {
        cost.to_owner_bytes += plain.send(slices_[origin]);
        continue;
      }
      folders.learn(slices_[origin - kFirstOrigins]);
      const auto [reply_bytes, ask_bytes] = folders.send(slices_[origin]);
      cost.to_owner_bytes += reply_bytes;
      cost.extra_bytes += ask_bytes;
      ++cost.calls;
    }
  }

  DealtKeys keys_;
  TestFolder folder_;
  Path segment_ = folder_.new_path();
  SpillBudget budget_{INT64_MAX, 64 << 10, folder_.path()};
  std::vector<Path> runs_;
  Packing packing_;
  Bounds bounds_;  // of the range being measured
  std::vector<KeySpan> slices_;
};

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  try {
    if (count < 5 || std::stoul(words[2]) <= prefixsort::kFirstOrigins || std::stoul(words[3]) == 0)
      throw std::invalid_argument("usage: FILE ORIGINS STRIDE RANGES:WAY[:SIZE]...   (over 32 origins)");
    prefixsort::Trials trials(words[1], std::stoul(words[2]));
    for (std::string trial : std::span(words + 4, words + count)) {
      std::ranges::replace(trial, ':', ' ');
      size_t ranges = 0;
      std::string way;
      size_t size = 0;
      std::istringstream(trial) >> ranges >> way >> size;
      trials.measure(ranges, std::stoul(words[3]), way, size);
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "many_origins: {}\n", error.what());
    return 1;
  }
}
