#include "job/copies/manifest.h"

#include <gtest/gtest.h>

#include <random>

#include "strings/lcp.h"

namespace prefixsort {
namespace {

// Short keys of two letters, so that long prefixes reach across splitters, empty ranges and groups.
class ManifestTest : public testing::Test {
 protected:
  std::string draw_key() {
    std::string key(1 + (random() % 12), 'a');
    for (char& letter : key) letter = static_cast<char>('a' + (random() % 2));
    return key;
  }

  static uint64_t prefix_of(const std::vector<std::string>& keys, size_t at) {
    const size_t lcp = std::max(at > 0 ? common_prefix(keys[at - 1], keys[at]) : 0,
                                at + 1 < keys.size() ? common_prefix(keys[at], keys[at + 1]) : 0);
    return std::min(keys[at].size(), lcp + 1);
  }

  static uint64_t prefix_sum_of(const std::vector<std::string>& keys) {
    uint64_t sum = 0;
    for (size_t at = 0; at < keys.size(); ++at) sum += prefix_of(keys, at);
    return sum;
  }

  std::vector<std::string> keys_in(RangeSpan span) const {
    return {span.begin == 0 ? keys.begin() : keys.lower_bound(splitters.key(span.begin - 1)),
            span.end > splitters.size() ? keys.end() : keys.lower_bound(splitters.key(span.end - 1))};
  }

  pb::Manifest::Range line_of(uint32_t range, uint64_t job) const {
    const std::vector<std::string> own = keys_in({range, range + 1});
    pb::Manifest::Range line;
    line.set_job(job);
    if (own.empty()) return line;
    line.set_parts(own.size());
    line.set_distinct_keys(own.size());
    line.set_prefix_sum(prefix_sum_of(own));
    for (const auto& [at, bound] : {std::pair(size_t{0}, range - 1), std::pair(own.size() - 1, range)}) {
      line.add_edges(own[at].size());
      line.add_edges(prefix_of(own, at));
      line.add_edges(bound < splitters.size() ? common_prefix(own[at], splitters.key(bound)) : 0);
    }
    return line;
  }

  std::mt19937_64 random{1};
  std::set<std::string> keys;
  KeyList splitters;
};

TEST_F(ManifestTest, AnySpanOfAnyVersionAddsUpAsItsKeysDo) {
  std::set<std::string> bounds;
  while (bounds.size() < 400) bounds.insert(draw_key());
  for (const std::string& bound : bounds) splitters.add(bound, 0);
  const auto ranges = static_cast<uint32_t>(bounds.size() + 1);
  // The lower half has a key in every range, so its groups count as wholes.
  keys.insert(bounds.begin(), std::next(bounds.begin(), 200));
  for (int count = 0; count < 300; ++count) keys.insert(draw_key());
  auto first = std::make_shared<pb::Manifest>();
  for (uint32_t range = 0; range < ranges; ++range) *first->add_ranges() = line_of(range, 1);
  Manifest manifest;
  manifest.add({1, first});

  for (uint64_t job = 2; job < 100; ++job) {
    const std::string key = draw_key();
    if (keys.erase(key) == 0) keys.insert(key);
    const uint32_t changed = splitters.ranges_within(key, key).first;
    auto layer = std::make_shared<pb::Manifest>();
    *layer->add_ranges() = line_of(changed, job);
    *layer->mutable_numbers() = to_id_set({changed});
    manifest.add({job, layer});
    ASSERT_EQ(manifest.differences(*manifest.below()), std::vector{changed});
    ASSERT_EQ(manifest.jobs().back(), job);

    const auto [begin, end] = std::minmax<uint32_t>(
        {static_cast<uint32_t>(random() % ranges), static_cast<uint32_t>(random() % ranges)});
    for (const RangeSpan span : {RangeSpan{0, ranges}, RangeSpan{begin, end + 1}}) {
      ASSERT_EQ(manifest.prefixes(span, splitters).sum(), prefix_sum_of(keys_in(span)));
      ASSERT_EQ(manifest.sums(span).parts, keys_in(span).size());
    }
    const uint64_t part = random() % keys.size();
    const std::string& its_key = *std::next(keys.begin(), static_cast<ptrdiff_t>(part));
    ASSERT_EQ(manifest.range_with_part(part), splitters.ranges_within(its_key, its_key).first);
    ASSERT_EQ(manifest.range_with_part(keys.size()), ranges);
  }
}

}  // namespace
}  // namespace prefixsort
