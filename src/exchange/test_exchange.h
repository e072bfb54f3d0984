#pragma once

// A whole exchange in one process, and the naive model that it is held to.

#include <numeric>
#include <set>

#include "base/test_folder.h"
#include "exchange/origin/packed_run.h"
#include "exchange/owner/range_pull.h"
#include "exchange/test_channel.h"
#include "format/test_models.h"
#include "strings/test_keys.h"

namespace prefixsort {

using Origins = std::vector<KeyCounts>;

inline KeyCounts keys_within(const Origins& origins, const Bounds& bounds = {}) {
  KeyCounts merged;
  for (const KeyCounts& origin : origins) {
    for (const auto& [key, count] : origin) {
      if (key >= bounds.from && (!bounds.to || key < *bounds.to)) merged[key] += count;
    }
  }
  return merged;
}

// Each key's distinguishing prefix.
inline KeyCounts naive_prefixes(const KeyCounts& keys) {
  KeyCounts prefixes;
  for (auto at = keys.begin(); at != keys.end(); ++at) {
    const auto& [key, count] = *at;
    size_t lcp = count > 1 ? key.size() : 0;
    if (at != keys.begin()) lcp = std::max<size_t>(lcp, naive_lcp(key, std::prev(at)->first));
    if (std::next(at) != keys.end()) lcp = std::max<size_t>(lcp, naive_lcp(key, std::next(at)->first));
    prefixes[key] = std::min(key.size(), lcp + 1);
  }
  return prefixes;
}

inline uint64_t prefix_sum(const KeyCounts& keys, const KeyCounts& prefixes) {
  uint64_t sum = 0;
  for (const auto& [key, count] : keys) sum += prefixes.at(key) * count;
  return sum;
}

inline Totals totals_of(const KeyCounts& keys) {
  Totals totals;
  for (const auto& [key, count] : keys) totals.add(key, count);
  return totals;
}

// Some origins may stay empty, and a repeated key may be on several.
inline Origins awkward_origins(uint64_t seed) {
  std::mt19937_64 random(seed);
  Origins origins(1 + (random() % (seed % 8 == 0 ? 200 : 6)));
  const size_t keys = std::vector<size_t>{0, 1, 5, 60, 400, 1500}[random() % 6];
  for (const std::string& key : awkward_keys(seed, keys)) {
    origins[random() % origins.size()][key] += seed % 5 == 0 && random() % 50 == 0 ? uint64_t{5} << 30 : 1;
  }
  return origins;
}

inline std::string random_text(std::mt19937_64& random, size_t bytes) {
  std::string text(bytes, '\0');
  for (char& byte : text) byte = static_cast<char>('\n' + 1 + (random() % 255));
  return text;
}

// Captures that tie until their path, their timestamp, their URL or their end, and some odd bytes.
inline Origins cdx_origins(uint64_t seed) {
  std::mt19937_64 random(seed);
  Origins origins(1 + (random() % 5));
  for (int left = 300; left > 0; --left) {
    const std::string path = fmt::format("/a/long/way/down/{}", random() % 40);
    std::string key =
        fmt::format("org,example){} 2024010112000{} http://{}example.org{} ", path, random() % 2,
                    random() % 2 == 0 ? "www." : "", random() % 8 == 0 ? "/other" : path);
    if (random() % 8 == 0) key.insert(random() % key.size(), 1, static_cast<char>(0xfd + (random() % 3)));
    if (seed % 3 == 0 && random() % 8 == 0)
      ++origins[random() % origins.size()][key.substr(0, key.find("http"))];
    ++origins[random() % origins.size()][key + random_text(random, random() % 2 * (seed % 3 == 0 ? 900 : 2))];
  }
  return origins;
}

inline const std::shared_ptr<const KeyModel>& cdx_model() {
  static const auto model = [] {
    KeyCounts keys;
    for (uint64_t seed = 1; seed < 30; seed += 3) keys.merge(keys_within(cdx_origins(seed)));
    return model_of(keys);
  }();
  EXPECT_TRUE(Packing{.model = model}.has_tail_code());
  return model;
}

inline void pack_in_buckets(const KeyCounts& keys, std::mt19937_64& random, RunPacker& packer) {
  const std::vector<Entry> entries = entries_of(keys);
  const size_t mean_entries = size_t{1} << (random() % 10);
  uint64_t ordinal = 0;
  for (size_t at = 0, number = 0; at < entries.size(); ++number) {
    const Entry& first = entries[at];
    const uint64_t copies = first.count > 3 ? first.count : 1;
    std::string text;
    std::vector<KeyRef> places;
    do {
      for (uint64_t left = entries[at].count / copies; left > 0; --left)
        places.emplace_back(text.size(), entries[at].key.size());
      text += entries[at++].key;
    } while (copies == 1 && at < entries.size() && entries[at].count <= 3 && random() % mean_entries != 0);
    text.append(kTextPaddingBytes, '\0');
    sort_keys(text.data(), places);
    SortedBucket bucket{number,
                        std::exchange(ordinal, ordinal + (copies * places.size())),
                        first.key.substr(0, number == 0 ? 0 : first.lcp + 1 + (random() % 3)),
                        random() % (first.lcp + 1),
                        text.data(),
                        places,
                        copies};
    packer.add(bucket);
  }
}

// The seed chooses the codec, the size of packets, and how much must spill.
class TestExchange {
 public:
  struct Pulled {
    pb::SegmentMetadata metadata;
    std::unique_ptr<KeyFile> segment;
    std::unique_ptr<KeyFile> recovery;
  };

  TestExchange(const Origins& origins, uint64_t seed, size_t block_bytes = 256)
      : source_set(origins.size()), random_(seed) {
    budget.free_bytes = budget_bytes_ = std::vector<int64_t>{0, 4000, 1 << 30}[random_() % 3];
    budget.chunk_bytes = size_t{64} << (random_() % 8);
    budget.merge_bytes = seed % 2 == 0 ? 0 : UINT64_MAX;
    options.packet_bytes = size_t{64} << (random_() % 12);
    options.packing.fast_network = random_() % 2 == 0;
    options.packing.codec = options.packing.fast_network ? Codec::kNone : Codec::kSmall;
    layout.set_part_bytes(uint64_t{1} << 50);
    std::iota(source_set.begin(), source_set.end(), 100);
    for (const KeyCounts& keys : origins) sources.push_back(write_runs(keys, block_bytes));
    *input_.mutable_totals() = to_message(totals_of(keys_within(origins)));
  }
  ~TestExchange() { EXPECT_EQ(budget.free_bytes, budget_bytes_) << "spill buffers kept some of the budget"; }

  TestChannel channel() { return {sources, budget, options}; }

  // Gives each source one packed run in place of its others, and chooses a range. Some sources forget where
  // their slice lies, as after a restart.
  void pack_runs(const Origins& origins, KeyList splitters, bool some_forget = true) {
    Plan plan{pb::SharedPlan()};
    plan.splitters = std::move(splitters);
    plan.packing = options.packing;
    const size_t range = random_() % (plan.splitters.size() + 1);
    options.bounds = Bounds::of_range(plan.splitters, range);
    for (size_t at = 0; at < origins.size(); ++at) {
      const Path path = folder.new_path();
      SliceTable table;
      RunPacker packer(path, {.plan = &plan, .read_bytes = random_() % 999, .tiny = random_() % 2 == 0},
                       table);
      pack_in_buckets(origins[at], random_, packer);
      packer.finish();
      sources[at].clear();
      sources[at].push_back(open(path));
      if (const auto slice = table.find(plan, range); slice && !(some_forget && at % 4 == 3))
        options.stored[at] = *slice;
    }
  }

  // `settled` is called once the order is final.
  Pulled pull(TestChannel& channel, const Ids& covers = {}, const std::function<void()>& settled = [] {}) {
    KeptSlices kept(budget);
    channel.gather(kept);
    RangePull range(channel, kept, budget, options.packing);
    range.settle_order(options.bounds);
    settled();
    return merge(range, covers);
  }
  Pulled merge(RangePull& range, const Ids& covers = {}) {
    const Path segment = folder.new_path();
    const Path recovery = folder.new_path();
    RecoveryWriter recovery_writer(File::create(recovery), source_set, covers, options.packing.model);
    SegmentWriter writer(File::create(segment), {.bounds = options.bounds,
                                                 .layout = layout,
                                                 .model = options.packing.model,
                                                 .recovery = &recovery_writer});
    range.merge(writer);
    pb::SegmentMetadata metadata;
    *metadata.mutable_source_set() = to_id_set(source_set);
    *metadata.mutable_input() = input_;
    metadata.set_tie_rounds(range.tie_rounds());
    return {writer.finish(metadata), open(segment), open(recovery)};
  }
  Pulled pull(const Ids& covers = {}) {
    TestChannel fresh = channel();
    return pull(fresh, covers);
  }

  static std::unique_ptr<KeyFile> open(const Path& path) {
    return std::make_unique<KeyFile>(File::open(path));
  }

  TestFolder folder;
  SpillBudget budget{.folder = folder.path()};
  TestChannel::Options options;
  pb::Layout layout;
  Ids source_set;
  std::vector<SourceRuns> sources;

 private:
  SourceRuns write_runs(const KeyCounts& keys, size_t block_bytes) {
    std::vector<KeyCounts> shares(keys.empty() ? 0 : 1 + (random_() % 3));
    for (const auto& [key, count] : keys) {
      shares[random_() % shares.size()][key] += count - (count / 2);
      if (count > 1) shares[random_() % shares.size()][key] += count / 2;
    }
    SourceRuns runs;
    for (const KeyCounts& share : shares) {
      const Path path = folder.new_path();
      KeyFileWriter writer(File::create(path), {Codec::kFast, block_bytes + (random_() % 4)});
      for (const Entry& entry : entries_of(share)) writer.add(entry);
      writer.finish();
      runs.push_back(open(path));
    }
    return runs;
  }

  std::mt19937_64 random_;
  int64_t budget_bytes_ = 0;
  pb::InputSummary input_;
};

// Keys, their prefixes and their extensions, so that bounds fall on keys, beside them and on nothing.
inline KeyList awkward_splitters(const KeyCounts& keys, uint64_t seed, size_t most) {
  std::mt19937_64 random(seed);
  std::set<std::string> chosen;
  for (size_t left = keys.empty() ? 0 : random() % (most + 1); left > 0; --left) {
    const std::string& key = std::next(keys.begin(), static_cast<ptrdiff_t>(random() % keys.size()))->first;
    const std::string splitter = random() % 2 == 0 ? key : key.substr(0, random() % (key.size() + 1));
    chosen.insert(splitter);
    if (random() % 2 == 0) chosen.insert(splitter + std::string(1 + (random() % 2), '\0'));
  }
  chosen.erase("");
  KeyList splitters;
  for (const std::string& splitter : chosen) splitters.add(splitter, 0);
  return splitters;
}

inline Bounds awkward_bounds(const Origins& origins, uint64_t seed) {
  const KeyList splitters = awkward_splitters(keys_within(origins), seed, 2);
  return Bounds::of_range(splitters, seed % (splitters.size() + 1));
}

inline std::vector<std::vector<uint32_t>> read_order(const KeyFile& file) {
  std::vector<std::vector<uint32_t>> order;
  OrderReader reader(file);
  for (auto positions = reader.next(); !positions.empty(); positions = reader.next()) {
    std::ranges::sort(order.emplace_back(positions.begin(), positions.end()));
  }
  return order;
}

}  // namespace prefixsort
