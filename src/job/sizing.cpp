#include "job/sizing.h"

#include <algorithm>

#include "exchange/ledger.h"

namespace prefixsort {
namespace {

// Many ranges balance well, but each talks to every origin, and a small slice is mostly overhead.
uint64_t wanted_ranges(uint64_t bytes, uint64_t sources, uint64_t nodes, uint64_t memory_bytes) {
  constexpr uint64_t kGoodSliceBytes = 128 << 10;
  constexpr uint64_t kLeastSliceBytes = 16 << 10;
  constexpr uint64_t kLeastRangeBytes = 256 << 10;
  const uint64_t plenty = std::max(40 * nodes, bytes / (memory_bytes / 32));
  const uint64_t with_good_slices = std::min(plenty, bytes / (sources * kGoodSliceBytes));
  const uint64_t to_use_every_link =
      std::min(6 * nodes, bytes / std::max(sources * kLeastSliceBytes, kLeastRangeBytes));
  return std::max({uint64_t{1}, with_good_slices, to_use_every_link});
}

}  // namespace

Sizing size_job(const Lineup& lineup, uint64_t nodes, uint64_t memory_bytes) {
  const uint64_t sources = std::max<size_t>(1, lineup.sources.size());
  const uint64_t bytes = lineup.front_coded_bytes;
  const PlanBudget budget{nodes, lineup.prefix_credit};
  Sizing sizing;
  // Each range costs the leader some hundred bytes of memory.
  sizing.ranges = std::min({wanted_ranges(bytes, sources, nodes, memory_bytes), memory_bytes >> 13,
                            budget.range_bytes() / ((sources * kSliceCostBytes) + kRangeCostBytes)});

  // A node may have to fetch the plan twice, and the catalogue holds several copies of the splitters.
  constexpr uint64_t kCatalogCopies = 8;
  sizing.splitter_bytes =
      std::min(memory_bytes / 64, budget.splitter_bytes() / ((2 * nodes) + kCatalogCopies));
  // A model saves about a tenth of the bytes, and delays the start by its own trip down the tree.
  constexpr uint64_t kLeastModelBytes = 24 << 10;
  const uint64_t model_bytes =
      std::min({budget.model_bytes() / (4 * nodes + 2), bytes / nodes / 1024, uint64_t{256} << 10});
  sizing.model_bytes = model_bytes < kLeastModelBytes ? 0 : model_bytes;

  // Heads keep the sorting bytes low, but each of their rounds waits for the slowest of all origins.
  constexpr uint64_t kFewSources = 24;
  sizing.whole_keys = sources > kFewSources;

  constexpr uint64_t kSamplesPerRange = 48;
  *sizing.sampling.mutable_sources() = lineup.set;
  sizing.sampling.set_root(true);
  sizing.sampling.set_max_keys(4 * sizing.ranges + 1024);
  sizing.sampling.set_bytes_per_key(bytes / (kSamplesPerRange * sizing.ranges));
  sizing.sampling.set_max_bytes(
      std::min({budget.sample_bytes() / sources, memory_bytes / 128, uint64_t{960} << 10}));
  return sizing;
}

}  // namespace prefixsort
