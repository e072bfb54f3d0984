// Each slice must stay within 15/8 of its own keys' distinguishing prefixes, plus kSliceCostBytes.
#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

using Random = std::mt19937_64;

// A key that one or two bytes tell from all others cannot pay for its own head. A whole job has at most
// 65,536 of them, and what the planner leaves of the smallest cluster's allowance pays for those.
constexpr uint64_t kShortPrefixDebtBytes = 2;

// The calls for a packet's pieces, and TLS records, at their worst. Only a reply's last packet is shorter.
constexpr double kPacketOverhead = [] {
  double worst = 0;
  for (uint64_t bytes = 16 << 10; bytes <= kMaxPacketBytes; bytes += 512) {
    const uint64_t extra_bytes = (call_cost_bytes(0) * (1 + (bytes / kLeastHeadsPieceBytes))) + (bytes / 512);
    worst = std::max(worst, 1 + (static_cast<double>(extra_bytes) / static_cast<double>(bytes)));
  }
  return worst;
}();

// What one key costs beyond twice its distinguishing prefix, less the planner's eighth, when the budget has
// nothing to spare. Whatever the budget had, other keys may have spent, so it is charged as well.
double worst_debt_bytes(size_t proven, size_t lcp, size_t sent_ahead) {
  constexpr uint64_t kOverdrawn = UINT32_MAX;
  const std::string key(1 << 14, 'k');
  const double kept_share = lcp >= 2 ? 15.0 / 8 : 2;
  SliceBudget slice_budget;
  size_t sent = lcp + slice_budget.first_head(key.substr(lcp), lcp, 1, proven, 0, kOverdrawn);
  double slice_budget_bytes = 1.5 * static_cast<double>(proven);
  double overdraft_bytes = (kPacketOverhead * (static_cast<double>(sent - lcp) + 2.125)) - slice_budget_bytes;
  double worst = -1;
  for (sent += sent_ahead; sent < 2000;) {
    overdraft_bytes = std::max(overdraft_bytes, 0.0);
    worst =
        std::max(worst, slice_budget_bytes + overdraft_bytes - (kept_share * static_cast<double>(proven)));
    const size_t growth = slice_budget.next_head(key, sent, proven, 1, kOverdrawn);
    const double earned_bytes = 15.0 / 8 * static_cast<double>(sent + 1 - proven);
    slice_budget_bytes += earned_bytes;
    overdraft_bytes += (kPacketOverhead * (static_cast<double>(growth) + 2.25)) - earned_bytes;
    proven = sent + 1;
    sent += growth;
  }
  return worst;
}

TEST(SliceBudget, EveryKeyPaysForItselfOrHasTheDebtThatThePlanAllowsFor) {
  for (size_t proven = 1; proven < 100; ++proven) {
    for (size_t lcp = 0; lcp < proven; ++lcp) {
      const double allowed = lcp >= 2 ? 0 : lcp == 0 ? 4 : proven == 2 ? kShortPrefixDebtBytes : 0.5;
      for (size_t ahead = 0; ahead < 12; ++ahead)
        ASSERT_LE(worst_debt_bytes(proven, lcp, ahead), allowed) << proven << " " << lcp << " " << ahead;
    }
  }
}

// A byte or two tells the keys apart, so nearly nothing may be sent ahead.
void add_short_prefixes(Origins& origins, Random& random) {
  for (uint64_t left = 1 + (random() % 4000); left > 0; --left) {
    ++origins[random() % origins.size()][random_text(random, 60)];
  }
}

void add_tiny_keys_everywhere(Origins& origins, Random& random) {
  const size_t bytes = 1 + (random() % 4);
  for (uint64_t left = 3000; left > 0; --left) {
    const std::string key = random_text(random, bytes);
    for (size_t at = 0; at < std::min<size_t>(origins.size(), 4); ++at) origins[at][key] = 1;
  }
}

// All pairs part at the same depth. The seeds try every depth, and so the worst one of each growth step.
void add_near_twins(Origins& origins, Random& random) {
  const size_t depth = 1 + (random() % (random() % 2 == 0 ? 12 : 400));
  for (uint64_t left = 1 + (random() % 600); left > 0; --left) {
    const std::string stem = random_text(random, depth);
    const size_t first = random() % origins.size();
    for (const size_t at : {first, (first + 1) % origins.size()}) {
      ++origins[at][stem + random_text(random, 100 + (2 * depth))];
    }
  }
}

// One long tie drags the slice through every round, each with framing of its own.
void add_lone_twins(Origins& origins, Random& random) {
  const std::string stem = random_text(random, 1 + (random() % (size_t{2} << (random() % 14))));
  for (KeyCounts& origin : origins) ++origin[stem + random_text(random, 3 * stem.size())];
}

// Keys branch off one stem at every depth, so each round ties heads that had looked settled.
void add_chain(Origins& origins, Random& random) {
  const std::string stem = random_text(random, 1 + (random() % 600));
  const size_t tail_bytes = random() % 2 * 300;
  for (size_t depth = 0; depth <= stem.size(); depth += 1 + (random() % 3)) {
    ++origins[random() % origins.size()][stem.substr(0, depth) + random_text(random, tail_bytes)];
  }
}

double expect_slices_within_budget(const Origins& origins, uint64_t seed, bool whole_keys = false) {
  TestExchange exchange(origins, seed);
  exchange.options.packing.whole_keys = whole_keys;
  exchange.options.bounds = seed % 3 == 0 ? awkward_bounds(origins, seed) : Bounds();
  exchange.options.packet_bytes = 16 << 10;  // a node's least, and so the most framing
  TestChannel channel = exchange.channel();
  expect_entries(KeyFileCursor(*exchange.pull(channel).segment),
                 keys_within(origins, exchange.options.bounds));

  std::vector<uint64_t> spent(origins.size());
  for (const auto& call : channel.calls)
    spent[call.position] += call.counter == Counter::kSort ? call.wire_bytes : 0;
  const KeyCounts prefixes = naive_prefixes(keys_within(origins));
  double worst_share = 0;
  for (size_t at = 0; at < origins.size(); ++at) {
    const KeyCounts keys = keys_within({origins[at]}, exchange.options.bounds);
    const uint64_t earned = prefix_sum(keys, prefixes);
    const uint64_t short_prefixes = std::ranges::count_if(
        keys, [&](const auto& entry) { return prefixes.at(entry.first) <= 2 && entry.first.size() > 2; });
    const uint64_t allowed = (earned * 15 / 8) + kSliceCostBytes + (short_prefixes * kShortPrefixDebtBytes);
    EXPECT_LE(spent[at], allowed) << "slice " << at << ", whose prefixes sum to " << earned;
    worst_share = std::max(worst_share, static_cast<double>(spent[at]) / static_cast<double>(allowed));
  }
  return worst_share;
}

// A hundred seeds each, so that they can run side by side under a sanitizer.
using HostileSlices = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(FromSeed, HostileSlices, testing::Range<uint64_t>(0, 500, 100));

TEST_P(HostileSlices, StayWithinWhatTheyEarn) {
  const std::array families = {add_short_prefixes, add_tiny_keys_everywhere, add_near_twins, add_lone_twins,
                               add_chain};
  double worst_share = 0;
  for (uint64_t seed = GetParam(); seed < GetParam() + 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Origins origins(2 + (random() % (seed % 4 == 0 ? 30 : 2)));
    families.at(seed % families.size())(origins, random);
    if (random() % 3 == 0) families.at(random() % families.size())(origins, random);
    worst_share = std::max(worst_share, expect_slices_within_budget(origins, seed));
    expect_slices_within_budget(origins, seed, true);
  }
  RecordProperty("worst_share", std::to_string(worst_share));
  EXPECT_GT(worst_share, 0.7) << "these inputs no longer come near the limit";
}

TEST(SliceBudget, AwkwardSlicesStayWithinWhatTheyEarn) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    expect_slices_within_budget(awkward_origins(seed), seed);
    expect_slices_within_budget(awkward_origins(seed), seed, true);
  }
}

TEST(HeadWish, IsLongOnlyWhileLcpsVary) {
  HeadWish wishes;
  const auto settled = [&](size_t one_bytes, size_t other_bytes) {
    for (int key = 0; key < 500; ++key) wishes.next(key % 2 == 0 ? one_bytes : other_bytes);
    return wishes.next(one_bytes);
  };
  EXPECT_EQ(settled(1, 2), 6U);
  EXPECT_EQ(settled(1, 20), 14U);
  EXPECT_EQ(settled(1, 2), 6U);
  EXPECT_LE(wishes.next(kMaxKeyBytes), 7U);
}

}  // namespace
}  // namespace prefixsort
