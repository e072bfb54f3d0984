#include "exchange/planning/sampling.h"

#include <algorithm>
#include <optional>
#include <random>
#include <utility>

#include "sorter/runs.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

double random_phase(uint64_t seed) {
  std::mt19937_64 random(seed);
  return std::uniform_real_distribution<double>()(random);
}

constexpr uint64_t kFullBlockBytes = kSourceRunOptions.block_bytes;

// What a block's keys after the first cost the network, as far as their stored size tells. All full blocks of
// ordinary keys weigh the same, packed or not. One that packs very well weighs less if it will be packed for
// the wire too, but still something, for its CPU time.
uint64_t weight_of_rest(uint64_t stored_bytes, bool wire_is_packed) {
  const uint64_t least_bytes = wire_is_packed ? kFullBlockBytes / 64 : kFullBlockBytes;
  return std::max(stored_bytes, std::clamp(2 * stored_bytes, least_bytes, kFullBlockBytes));
}

// A cursor over the first keys of the blocks at each multiple of `stride` in weight.
class BlockSampler {
 public:
  BlockSampler(const KeyFile& run, bool wire_is_packed, uint64_t stride, double phase)
      : run_(&run),
        wire_is_packed_(wire_is_packed),
        stride_(stride),
        passed_(static_cast<uint64_t>(phase * static_cast<double>(stride))) {}

  bool next() {
    while (blocks_ < run_->blocks()) {
      if (blocks_ == first_ + sizes_.size()) sizes_ = run_->block_sizes(first_ = blocks_);
      const uint64_t block = blocks_++;
      const BlockSize size = sizes_[block - first_];
      // A first key is stored plain, so its size counts only if it fills much of its block.
      if (size.first_key_bytes > kFullBlockBytes / 2) passed_ += size.first_key_bytes;
      // It stands for half of the block on each side, or all weight would shift to smaller keys.
      const uint64_t weight = weight_of_rest(size.rest_bytes, wire_is_packed_);
      passed_ +=
          std::exchange(half_, weight / 2) + (blocks_ == run_->blocks() ? weight : weight - (weight / 2));
      entry_.count = passed_ - (passed_ % stride_);
      passed_ -= entry_.count;
      if (entry_.count == 0) continue;
      // Keys of other runs may share much more with a long first key than its signpost has.
      const std::string key =
          size.first_key_bytes > kFullBlockBytes / 8 ? run_->first_key(block) : run_->signpost(block);
      entry_.lcp = static_cast<uint32_t>(common_prefix(key, key_.view()));
      key_.advance(0, key);
      entry_.key = key_.view();
      return true;
    }
    return false;
  }
  const Entry& entry() const { return entry_; }
  uint64_t passed_weight() const { return passed_; }  // since the last key

 private:
  const KeyFile* run_;
  bool wire_is_packed_;
  uint64_t stride_;
  uint64_t passed_;
  uint64_t half_ = 0;
  std::vector<BlockSize> sizes_;
  uint64_t first_ = 0;  // the block that `sizes_` starts at
  uint64_t blocks_ = 0;
  KeyBuffer key_;
  Entry entry_;
};

// Picks a key at each multiple of `stride` in weight, from a random phase so that no stretch is favoured,
// and cuts it, to `key_bytes` at most. Gives up if the result grows past its limit.
template <typename Cursor>
std::optional<KeyList> thin(std::vector<Cursor> cursors, uint64_t stride, size_t key_bytes,
                            SampleLimits limits) {
  LoserTree<Cursor> merged(pointers_to(cursors));
  KeyList sample;
  std::string held;
  size_t held_lcp = 0;
  uint64_t held_weight = 0;
  const auto add_held = [&](size_t next_lcp) {
    const size_t length = std::min(std::max(held_lcp, next_lcp) + 1 + Signposts::kSlackBytes, key_bytes);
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

uint64_t heaviest(const KeyList& sample) {
  uint64_t weight = sample.size() == 0 ? UINT64_MAX : 0;
  for (KeyList::Cursor cursor(sample); cursor.next();) weight = std::max(weight, cursor.entry().count);
  return weight;
}

// Halves the number of keys until they fit. If long shared prefixes are what does not fit, it may be better
// to keep many keys and cut them short. The sample that leaves the smaller lump wins.
template <typename MakeCursors>
KeyList thin_to_fit(MakeCursors make_cursors, uint64_t weight, SampleLimits limits) {
  constexpr size_t kShortKeyBytes = 256;
  KeyList best;
  for (const size_t key_bytes : {limits.key_bytes, kShortKeyBytes}) {
    for (uint64_t keys = limits.keys; keys > 0; keys /= 2) {
      const uint64_t stride = std::max<uint64_t>(1, weight / keys);
      auto sample = thin(make_cursors(stride), stride, key_bytes, limits);
      if (!sample) continue;
      if (heaviest(*sample) < heaviest(best)) best = std::move(*sample);
      if (keys == limits.keys) return best;
      break;
    }
  }
  return best;
}

// Relative sizes, in key order. Ranges go out largest first, so the small ones come last; they are
// scattered so that sorted input does not send every owner to the same origin.
std::vector<uint64_t> range_sizes(uint64_t ranges, bool equal) {
  std::vector<uint64_t> sizes(ranges, 8);
  if (equal) return sizes;
  std::fill_n(sizes.begin(), ranges * 3 / 10, 4);
  std::fill_n(sizes.begin(), ranges * 2 / 10, 2);
  std::shuffle(sizes.begin(), sizes.end(), std::mt19937_64(ranges));
  return sizes;
}

std::optional<pb::Plan> try_splitters(const KeyList& sample, const std::vector<uint64_t>& sizes,
                                      uint64_t max_bytes) {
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
    if (weight > 0 && weight + excess >= size && splitters.size() + 1 < sizes.size()) {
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

KeyList sample_runs(const SourceRuns& runs, bool wire_is_packed, SampleLimits limits) {
  uint64_t weight = 0;
  for (const auto& run : runs) {
    BlockSampler all(*run, wire_is_packed, UINT64_MAX, 0);
    all.next();
    weight += all.passed_weight();
  }
  const auto make_cursors = [&](uint64_t stride) {
    std::vector<BlockSampler> cursors;
    for (const auto& run : runs)
      cursors.emplace_back(*run, wire_is_packed, stride, random_phase(limits.seed + 1 + cursors.size()));
    return cursors;
  };
  return thin_to_fit(make_cursors, weight, limits);
}

uint64_t prove_credit(const SourceRuns& runs, const std::function<bool()>& go_on) {
  constexpr uint64_t kBytesPerCheck = 1 << 20;
  uint64_t credit = 0;
  uint64_t unchecked_bytes = 0;
  SliceCursor keys(runs, {});
  for_each_with_prefix(keys, [&](const Entry& entry, size_t prefix) {
    credit += prefix_credit_of(entry, prefix);
    unchecked_bytes += entry.key.size() + 1;
    if (unchecked_bytes < kBytesPerCheck) return true;
    unchecked_bytes = 0;
    return go_on();
  });
  return credit;
}

KeyList merge_samples(const std::vector<KeyList>& samples, SampleLimits limits) {
  uint64_t weight = 0;
  for (const KeyList& sample : samples) weight += sample.total_count();
  const auto make_cursors = [&](uint64_t) {
    return std::vector<KeyList::Cursor>(samples.begin(), samples.end());
  };
  return thin_to_fit(make_cursors, weight, limits);
}

pb::Plan choose_splitters(const KeyList& sample, uint64_t ranges, uint64_t max_bytes, bool equal) {
  for (;; ranges = ranges * 2 / 3) {
    if (auto plan = try_splitters(sample, range_sizes(std::max<uint64_t>(1, ranges), equal), max_bytes))
      return std::move(*plan);
  }
}

}  // namespace prefixsort
