#include "exchange/sampling.h"

#include <algorithm>
#include <optional>
#include <random>

#include "strings/lcp.h"

namespace prefixsort {
namespace {

// A sample keeps this much beyond what tells it from its neighbours, since other nodes' samples will
// come between them.
constexpr size_t kSampleSlackBytes = 24;

double random_phase(uint64_t seed) {
  std::mt19937_64 random(seed);
  return std::uniform_real_distribution<double>()(random);
}

// A cursor over the first keys of evenly spaced blocks. Each counts `weight`.
class BlockSampler {
 public:
  BlockSampler(const KeyFile& run, double stride, double phase, uint64_t weight)
      : run_(&run), stride_(stride), at_(phase * stride), entry_{.count = weight} {}

  bool next() {
    // Rounding, not truncation: a first key lies at its block's edge, and truncating would shift all
    // weight towards the start of the key space.
    const auto block = static_cast<uint64_t>(std::llround(at_));
    if (at_ >= static_cast<double>(run_->blocks())) return false;
    at_ += stride_;
    const std::string key = run_->first_key(std::min(block, run_->blocks() - 1));
    entry_.lcp = static_cast<uint32_t>(common_prefix(key, key_.view()));
    key_.advance(0, key);
    entry_.key = key_.view();
    return true;
  }
  const Entry& entry() const { return entry_; }

 private:
  const KeyFile* run_;
  double stride_;
  double at_;
  KeyBuffer key_;
  Entry entry_;
};

// Picks a key at each multiple of `stride` in weight, from a random phase so that no stretch is favoured,
// and cuts it. Gives up if the result grows past `max_bytes`.
template <typename Cursor>
std::optional<KeyList> thin(std::vector<Cursor> cursors, uint64_t stride, SampleLimits limits) {
  LoserTree<Cursor> merged(pointers_to(cursors));
  KeyList sample;
  std::string held;
  size_t held_lcp = 0;
  uint64_t held_weight = 0;
  const auto add_held = [&](size_t next_lcp) {
    const size_t length = std::max(held_lcp, next_lcp) + 1 + kSampleSlackBytes;
    if (held_weight > 0) sample.add(std::string_view(held).substr(0, length), held_weight);
    return sample.bytes() <= limits.bytes;
  };
  auto passed = static_cast<uint64_t>(random_phase(limits.seed) * static_cast<double>(stride));
  while (merged.next()) {
    passed += merged.entry().count;
    const uint64_t weight = passed - (passed % stride);
    passed -= weight;
    if (weight == 0) continue;
    const std::string_view key = merged.entry().key;
    if (key != held) {
      const size_t lcp = common_prefix(key, held);
      if (!add_held(lcp)) return std::nullopt;
      held = key;
      held_lcp = lcp;
      held_weight = 0;
    }
    held_weight += weight;
  }
  return add_held(0) ? std::optional(std::move(sample)) : std::nullopt;
}

// Halves the number of keys until they fit.
template <typename MakeCursors>
KeyList thin_to_fit(MakeCursors make_cursors, uint64_t weight, SampleLimits limits) {
  for (uint64_t keys = limits.keys; keys > 0; keys /= 2) {
    auto sample = thin(make_cursors(keys), std::max<uint64_t>(1, weight / keys), limits);
    if (sample) return std::move(*sample);
  }
  return {};
}

uint64_t count_blocks(const SourceRuns& runs) {
  uint64_t blocks = 0;
  for (const auto& run : runs) blocks += run->blocks();
  return blocks;
}

// Relative sizes, in key order. Ranges go out largest first, so the small ones come last; they are
// scattered so that sorted input does not send every owner to the same origin.
std::vector<uint64_t> range_sizes(uint64_t ranges) {
  std::vector<uint64_t> sizes(ranges, 8);
  std::fill_n(sizes.begin(), ranges * 3 / 10, 4);
  std::fill_n(sizes.begin(), ranges * 2 / 10, 2);
  std::shuffle(sizes.begin(), sizes.end(), std::mt19937_64(ranges));
  return sizes;
}

std::optional<pb::Plan> try_splitters(const KeyList& sample, uint64_t ranges, uint64_t max_bytes) {
  const std::vector<uint64_t> sizes = range_sizes(ranges);
  const auto total = static_cast<double>(std::max<uint64_t>(1, sample.total_count()));
  const double unit = total / static_cast<double>(std::reduce(sizes.begin(), sizes.end()));
  KeyList splitters;
  pb::Plan plan;
  double weight = 0;
  double excess = 0;  // of the ranges so far over their sizes, so that rounding does not add up
  const auto end_range = [&] { plan.add_weights(static_cast<uint32_t>(16 * weight / unit) + 1); };
  for (KeyList::Cursor cursor(sample); cursor.next();) {
    const Entry& entry = cursor.entry();
    const double size = unit * static_cast<double>(sizes[splitters.size()]);
    if (weight > 0 && weight + excess >= size && splitters.size() + 1 < ranges) {
      // The shortest key that lies between two neighbouring samples.
      splitters.add(entry.key.substr(0, entry.lcp + 1), 0);
      if (splitters.bytes() > max_bytes) return std::nullopt;
      end_range();
      excess = std::min(weight + excess - size, unit);
      weight = 0;
    }
    weight += static_cast<double>(entry.count);
  }
  end_range();
  plan.set_splitters(splitters.stored());
  return plan;
}

}  // namespace

KeyList sample_runs(const SourceRuns& runs, uint64_t weight, SampleLimits limits) {
  const auto blocks = static_cast<double>(count_blocks(runs));
  if (blocks == 0) return {};
  const auto make_cursors = [&](uint64_t keys) {
    const double stride = std::max(1.0, blocks / static_cast<double>(keys));
    const auto each = static_cast<uint64_t>(static_cast<double>(weight) * stride / blocks) + 1;
    std::vector<BlockSampler> cursors;
    for (const auto& run : runs)
      cursors.emplace_back(*run, stride, random_phase(limits.seed + cursors.size()), each);
    return cursors;
  };
  return thin_to_fit(make_cursors, weight, limits);
}

KeyList merge_samples(const std::vector<KeyList>& samples, SampleLimits limits) {
  uint64_t weight = 0;
  for (const KeyList& sample : samples) weight += sample.total_count();
  const auto make_cursors = [&](uint64_t) {
    return std::vector<KeyList::Cursor>(samples.begin(), samples.end());
  };
  return thin_to_fit(make_cursors, weight, limits);
}

pb::Plan choose_splitters(const KeyList& sample, uint64_t ranges, uint64_t max_bytes) {
  for (;; ranges = ranges * 2 / 3) {
    if (auto plan = try_splitters(sample, std::max<uint64_t>(1, ranges), max_bytes)) return std::move(*plan);
  }
}

}  // namespace prefixsort
