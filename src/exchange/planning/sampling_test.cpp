#include "exchange/planning/sampling.h"

#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

TEST(KeyList, KeepsKeysCountsAndLcpsThroughItsStoredForm) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    KeyCounts keys = count_keys(awkward_keys(seed, seed));
    KeyList list;
    uint64_t total = 0;
    for (auto& [key, count] : keys) {
      list.add(key, count);
      list.add(key, seed << 33);
      total += count += seed << 33;
    }
    const KeyList loaded(list.stored());
    EXPECT_LE(list.stored().size(), list.bytes());
    EXPECT_EQ(loaded.total_count(), total);
    expect_entries(KeyList::Cursor(loaded), keys);
    size_t index = 0;
    for (const auto& [key, count] : keys) ASSERT_EQ(loaded.key(index++), key);
  }
}

uint64_t front_coded_bytes(const KeyCounts& keys) {
  uint64_t bytes = 0;
  for (const Entry& entry : entries_of(keys)) bytes += entry.key.size() - entry.lcp + 2;
  return bytes;
}

pb::Plan plan_for(const Origins& origins, uint64_t seed, SampleLimits limits, uint64_t ranges,
                  uint64_t splitter_bytes) {
  std::vector<KeyList> samples;
  for (size_t at = 0; at < origins.size(); ++at) {
    limits.seed = seed + (10 * at);
    KeySampler sampler(256 << 10, limits.seed);
    SampleSpacer spacer(sampler.taker(), 2 << 10);
    for (const Entry& entry : entries_of(origins[at])) spacer.pass(entry);
    samples.push_back(merge_samples({sampler.finish()}, limits));
    EXPECT_LE(samples.back().stored().size(), limits.bytes);
  }
  const KeyList merged = merge_samples(samples, limits);
  EXPECT_LE(merged.stored().size(), limits.bytes);
  return choose_splitters(merged, ranges, splitter_bytes);
}

TEST(Sampling, PlansAreWellFormedUnderAnyLimits) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    const uint64_t ranges = seed % 40;
    const uint64_t splitter_bytes = seed * 7 % 900;
    const pb::Plan plan =
        plan_for(awkward_origins(seed), seed, {1 + (seed % 90), seed * seed % 5000}, ranges, splitter_bytes);
    const KeyList splitters(plan.splitters());
    EXPECT_LE(plan.splitters().size(), splitter_bytes);
    EXPECT_LT(splitters.size(), std::max<uint64_t>(1, ranges));
    ASSERT_EQ(plan.weights_size(), splitters.size() + 1);
    EXPECT_GT(std::ranges::min(plan.weights()), 0U);
    for (size_t at = 1; at < splitters.size(); ++at) ASSERT_LT(splitters.key(at - 1), splitters.key(at));
  }
}

void expect_balance(const std::function<std::string(std::mt19937_64&)>& make_key, bool presorted) {
  std::mt19937_64 random(7);
  KeyCounts keys;
  while (keys.size() < 24'000) keys[make_key(random)] = 1;
  std::next(keys.begin(), 5000)->second = 1'000'000;
  Origins origins(6);
  size_t number = 0;
  for (const auto& entry : keys) origins[presorted ? number++ / 4000 : random() % 6].insert(entry);

  constexpr uint64_t kRanges = 12;
  const KeyList splitters(plan_for(origins, 3, {1000, 100'000}, kRanges, 20'000).splitters());
  ASSERT_EQ(splitters.size() + 1, kRanges);
  const uint64_t mean_bytes = front_coded_bytes(keys) / kRanges;
  for (size_t range = 0; range <= splitters.size(); ++range) {
    const Bounds bounds = Bounds::of_range(splitters, range);
    const KeyCounts within(keys.lower_bound(bounds.from),
                           bounds.to ? keys.lower_bound(*bounds.to) : keys.end());
    EXPECT_LT(front_coded_bytes(within), mean_bytes * 3 / 2);
  }
}

TEST(Sampling, BalancesBytesWhenLengthsAreUneven) {
  for (const bool presorted : {false, true}) {
    expect_balance(
        [](auto& random) {
          return random() % 10 == 0 ? "z" + random_text(random, 300) : random_text(random, 30);
        },
        presorted);
  }
}

TEST(Sampling, BalancesKeysThatDifferOnlyAfter4Kilobytes) {
  expect_balance([](auto& random) { return std::string(4096, 'p') + random_text(random, 40); }, false);
}

TEST(Sampling, ManyLongStemsDoNotThinOutTheOtherKeys) {
  std::mt19937_64 random(7);
  KeyCounts keys;
  for (int stem = 0; stem < 200; ++stem) {
    const std::string start = random_text(random, 20'000);
    for (int left = 20; left > 0; --left) keys[start + random_text(random, 3)] = 1;
  }
  KeyList all;
  for (const auto& [key, count] : keys) all.add(key, count);
  EXPECT_EQ(merge_samples({all}, {.keys = 4000, .bytes = 100'000}).size(), 200U);
  EXPECT_GT(merge_samples({all}, {.keys = 4000, .bytes = 100'000}).total_count(), 3990U);
}

KeyList sample_numbers(const std::function<uint64_t(uint64_t)>& number_at) {
  KeySampler sampler(1 << 20, 1);
  for (uint64_t at = 0; at < 1'000'000; ++at) sampler.add(fmt::format("{:06}", number_at(at)), 100);
  return sampler.finish();
}

TEST(Sampling, ASamplerKeepsRanksWithinItsMemoryWhateverTheOrder) {
  for (const uint64_t step : {1, 999'999, 618'033}) {
    const KeyList sample = sample_numbers([&](uint64_t at) { return at * step % 1'000'000; });
    EXPECT_LE(sample.bytes(), 1U << 18);
    double rank = 0;
    for (KeyList::Cursor keys(sample); keys.next(); rank += static_cast<double>(keys.entry().count) / 100)
      ASSERT_NEAR(rank, std::stod(std::string(keys.entry().key)), 30'000) << step;
  }
}

TEST(Sampling, SkewTellsInputInOrderFromShuffledInput) {
  std::mt19937_64 random(1);
  const KeyList whole = sample_numbers([](uint64_t at) { return at; });
  EXPECT_LT(skew_of(sample_numbers([&](uint64_t) { return random() % 1'000'000; }), whole), 0.01);
  EXPECT_GT(skew_of(sample_numbers([&](uint64_t) { return random() % 100'000; }), whole), 0.8);
  EXPECT_GT(skew_of(sample_numbers([&](uint64_t) { return 999'999 - (random() % 100'000); }), whole), 0.8);
}

TEST(Sampling, MergedRunsProveWhatNoRunDoes) {
  const Origins origins = {{{"ab1", 1}, {"ab2tail", 1}, {"b", 1}, {"twice", 2}}};
  for (uint64_t seed = 0; seed < 20; ++seed)
    EXPECT_EQ(prove_credit(TestExchange(origins, seed).sources[0], [] { return true; }), 3U + 5U);
}

}  // namespace
}  // namespace prefixsort
