#include "exchange/planning/sampling.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <random>
#include <utility>

#include "strings/lcp.h"

namespace prefixsort {
namespace {

double random_phase(uint64_t seed) {
  std::mt19937_64 random(seed);
  return std::uniform_real_distribution<double>()(random);
}

// What a sample's key has beyond what tells it from its neighbours, since other nodes' keys come between.
constexpr size_t kSlackBytes = 24;

// Picks a key at each multiple of `stride` in weight, from a random phase so that no stretch is favoured,
// and cuts it, to `key_bytes` at most. Gives up if the result grows past its limit.
std::optional<KeyList> thin(const std::vector<KeyList>& samples, uint64_t stride, size_t key_bytes,
                            SampleLimits limits) {
  std::vector<KeyList::Cursor> cursors(samples.begin(), samples.end());
  LoserTree<KeyList::Cursor> merged(pointers_to(cursors));
  KeyList sample;
  std::string held;
  size_t held_lcp = 0;
  uint64_t held_weight = 0;
  const auto add_held = [&](size_t next_lcp) {
    const size_t length = std::min(std::max(held_lcp, next_lcp) + 1 + kSlackBytes, key_bytes);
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

// Ordinary keys weigh the same, however they pack. Those that pack very well cost the network less, but still
// weigh something, for their CPU time. It is judged on a few neighbours at a time.
void discount_packable(std::span<std::pair<std::string, uint64_t>> sorted) {
  constexpr size_t kGroupKeys = 8;
  constexpr size_t kGroupBytes = 4 << 10;
  std::string texts;
  std::string packed;
  for (size_t first = 0, at = 0; at < sorted.size(); ++at) {
    const std::string& key = sorted[at].first;
    const auto shared_with = [&](size_t other) {
      return other < sorted.size() ? common_prefix(key, sorted[other].first) : 0;
    };
    texts.append(key, std::max(shared_with(at - 1), shared_with(at + 1)), kGroupBytes);
    if (texts.size() < kGroupBytes && at + 1 < std::min(first + kGroupKeys, sorted.size())) continue;
    packed.clear();
    pack(texts, Codec::kFast, packed);
    const uint64_t sixty_fourths = std::min<uint64_t>(1 + (128 * packed.size() / (texts.size() + 1)), 64);
    for (texts.clear(); first <= at; ++first)
      sorted[first].second = (sorted[first].second * sixty_fourths + 63) / 64;
  }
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

KeySampler::KeySampler(uint64_t memory_bytes, uint64_t seed)
    : limits_{.keys = memory_bytes / 512, .bytes = memory_bytes / 4, .seed = seed} {}

void KeySampler::add(std::string_view key, uint64_t weight_bytes) {
  const std::lock_guard lock(mutex_);
  weight_ += weight_bytes;
  passed_weight_ += weight_bytes;
  const uint64_t stride = 1 + (weight_ / limits_.keys);
  if (passed_weight_ < stride) return;
  taken_.emplace_back(key, passed_weight_ - (passed_weight_ % stride));
  passed_weight_ %= stride;
  taken_bytes_ += sizeof(taken_.back()) + key.size();
  if (taken_bytes_ > limits_.bytes) condense();
}

void KeySampler::condense() {
  std::vector<KeyList> parts(2);
  parts[0] = std::move(sample_);
  std::ranges::sort(taken_, std::greater());
  discount_packable(taken_);
  for (; !taken_.empty(); taken_.pop_back()) parts[1].add(taken_.back().first, taken_.back().second);
  taken_bytes_ = 0;
  ++limits_.seed;
  sample_ = merge_samples(parts, limits_);
  // Keys that share long prefixes are dear to merge, so it takes few more than it has room for.
  if (2 * sample_.bytes() > limits_.bytes) limits_.keys = std::min(limits_.keys, 256 + (2 * sample_.size()));
}

KeyList KeySampler::finish() {
  const std::lock_guard lock(mutex_);
  condense();
  weight_ = passed_weight_ = 0;
  return std::exchange(sample_, {});
}

KeyList sample_runs(const SourceRuns& runs, uint64_t memory_bytes) {
  KeySampler sampler(memory_bytes);
  SampleSpacer spacer(sampler.taker());
  for (SliceCursor keys(runs, {}); keys.next();) spacer.pass(keys.entry());
  return sampler.finish();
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

// Halves the number of keys until they fit. If long shared prefixes are what does not fit, it may be better
// to keep many keys and cut them short. The sample that leaves the smaller lump wins.
KeyList merge_samples(const std::vector<KeyList>& samples, SampleLimits limits) {
  constexpr size_t kShortKeyBytes = 256;
  uint64_t weight = 0;
  uint64_t all_keys = 0;
  for (const KeyList& sample : samples) {
    weight += sample.total_count();
    all_keys += sample.size();
  }
  KeyList best;
  for (const size_t key_bytes : {limits.key_bytes, kShortKeyBytes}) {
    for (uint64_t keys = limits.keys; keys > 0; keys = std::min(keys / 2, all_keys)) {
      auto sample = thin(samples, std::max<uint64_t>(1, weight / keys), key_bytes, limits);
      if (!sample) continue;
      if (heaviest(*sample) < heaviest(best)) best = std::move(*sample);
      if (keys == limits.keys) return best;
      break;
    }
  }
  return best;
}

double skew_of(const KeyList& part, const KeyList& whole) {
  if (part.size() == 0 || whole.size() == 0) return 0;
  const double part_unit = 1 / static_cast<double>(part.total_count());
  const double whole_unit = 1 / static_cast<double>(whole.total_count());
  double gap = 0;
  double widest = 0;
  KeyList::Cursor others(whole);
  bool has_more = others.next();
  for (KeyList::Cursor own(part); own.next(); widest = std::max(widest, std::abs(gap))) {
    for (; has_more && others.entry().key <= own.entry().key; has_more = others.next())
      gap -= whole_unit * static_cast<double>(others.entry().count);
    gap += part_unit * static_cast<double>(own.entry().count);
  }
  return std::max(0.0, widest - (1.5 / std::sqrt(std::min(part.size(), whole.size()))));
}

pb::Plan choose_splitters(const KeyList& sample, uint64_t ranges, uint64_t max_bytes, bool equal) {
  for (;; ranges = ranges * 2 / 3) {
    if (auto plan = try_splitters(sample, range_sizes(std::max<uint64_t>(1, ranges), equal), max_bytes))
      return std::move(*plan);
  }
}

}  // namespace prefixsort
