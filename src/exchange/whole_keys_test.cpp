// Slices that go as whole keys in one round, alone and among slices that cannot pay for that.
#include "exchange/planning/training.h"
#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

using Random = std::mt19937_64;

// Long distinguishing prefixes and short tails: these pay for going whole.
void add_paths(KeyCounts& origin, Random& random) {
  for (int left = 500; left > 0; --left) ++origin[fmt::format("/a/long/way/down/{}.txt", random() % 2000)];
}

// The same stems, but so long a tail that they cannot.
void add_long_tails(KeyCounts& origin, Random& random) {
  for (int left = 200; left > 0; --left) {
    ++origin[fmt::format("/a/long/way/down/{}.txt", random() % 2000) + random_text(random, 300)];
  }
}

size_t count_calls(const TestChannel& channel, size_t position, pb::SliceRequest::Step step) {
  return std::ranges::count_if(channel.calls, [&](const auto& call) {
    return call.position == position && call.request.step() == step;
  });
}

TEST(WholeKeys, SegmentsEqualThoseMadeFromHeads) {
  size_t whole_ranges = 0;
  size_t mixed_ranges = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    const Origins origins = awkward_origins(seed);
    TestExchange exchange(origins, seed);
    exchange.options.bounds = awkward_bounds(origins, seed);
    const auto from_heads = exchange.pull();

    exchange.options.packing.whole_keys = true;
    TestChannel channel = exchange.channel();
    std::set<bool> kinds;
    channel.change_reply = [&](const TestChannel::Call&, const pb::SliceReply& reply) {
      if (!reply.packet().empty()) kinds.insert(reply.whole());
    };
    const auto pulled = exchange.pull(channel);
    expect_entries(KeyFileCursor(*pulled.segment), keys_within(origins, exchange.options.bounds));
    ASSERT_EQ(read_order(*pulled.segment), read_order(*from_heads.segment));
    EXPECT_EQ(pulled.metadata.prefix_sum(), from_heads.metadata.prefix_sum());
    EXPECT_TRUE(channel.all_finished());
    whole_ranges += kinds == std::set{true} ? 1 : 0;
    mixed_ranges += kinds.size() == 2 ? 1 : 0;
  }
  EXPECT_GT(whole_ranges, 20U);
  EXPECT_GT(mixed_ranges, 20U);
}

TEST(WholeKeys, HundredsOfSlicesKeepTheirOrderWithOrWithoutHeadsAmongThem) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Origins origins(150 + (30 * seed));
    for (KeyCounts& origin : origins) add_paths(origin, random);
    if (seed >= 3) add_long_tails(origins[7] = {}, random);
    TestExchange exchange(origins, seed, 4 << 10);
    exchange.options.packet_bytes = 16 << 10;
    const auto from_heads = exchange.pull();
    exchange.options.packing.whole_keys = true;
    TestChannel channel = exchange.channel();
    const auto pulled = exchange.pull(channel);
    EXPECT_EQ(count_calls(channel, 7, pb::SliceRequest::TAILS), seed >= 3 ? 1U : 0U);
    EXPECT_EQ(count_calls(channel, 8, pb::SliceRequest::TAILS), 0U);
    expect_entries(KeyFileCursor(*pulled.segment), keys_within(origins));
    ASSERT_EQ(read_order(*pulled.segment), read_order(*from_heads.segment));
  }
}

TEST(WholeKeys, OnlySlicesThatCanPayGoWholeAndAllOfThatIsSorting) {
  Random random(1);
  Origins origins(2);
  add_paths(origins[0], random);
  add_long_tails(origins[1], random);
  TestExchange exchange(origins, 1);
  exchange.options.packet_bytes = 16 << 10;
  exchange.options.packing.whole_keys = true;
  TestChannel channel = exchange.channel();
  expect_entries(KeyFileCursor(*exchange.pull(channel).segment), keys_within(origins));
  EXPECT_EQ(count_calls(channel, 0, pb::SliceRequest::MORE), 0U);
  EXPECT_EQ(count_calls(channel, 0, pb::SliceRequest::TAILS), 0U);
  EXPECT_EQ(count_calls(channel, 1, pb::SliceRequest::TAILS), 1U);
  for (const auto& call : channel.calls) EXPECT_TRUE(call.position == 1 || call.counter == Counter::kSort);
}

TEST(WholeKeys, OnAFastNetworkTheyAreStillPackedToFitTheBudget) {
  Random random(3);
  Origins origins(1);
  uint64_t tail_bytes = 0;
  for (int left = 4000; left > 0; --left, tail_bytes += 50)
    ++origins[0][fmt::format("/a/long/way/down/{}", random()) + std::string(50, 'x')];
  TestExchange exchange(origins, 3);
  exchange.options.packet_bytes = 16 << 10;
  exchange.options.packing = {.codec = Codec::kNone, .fast_network = true, .whole_keys = true};
  TestChannel channel = exchange.channel();
  expect_entries(KeyFileCursor(*exchange.pull(channel).segment), keys_within(origins));
  EXPECT_EQ(count_calls(channel, 0, pb::SliceRequest::TAILS), 0U);
  uint64_t sent_bytes = 0;
  for (const auto& call : channel.calls) sent_bytes += call.wire_bytes;
  EXPECT_LT(sent_bytes, tail_bytes);
}

TEST(WholeKeys, TrainingChoosesThemIfSmallOrWantedButOnlyIfAffordable) {
  Random random(2);
  Origins origins(3);
  add_paths(origins[0], random);
  add_long_tails(origins[1], random);
  for (int left = 20000; left > 0; --left) ++origins[2]["/a/long/way/down/" + random_text(random, 16)];
  const TestExchange exchange(origins, 2);
  pb::TrainModels request;
  const auto goes_whole = [&](size_t source) {
    return train_models(exchange.sources[source], request, 1 << 20).whole_keys();
  };
  EXPECT_TRUE(goes_whole(0));
  EXPECT_FALSE(goes_whole(1));
  EXPECT_FALSE(goes_whole(2));
  request.set_wants_whole_keys(true);
  EXPECT_TRUE(goes_whole(0));
  EXPECT_FALSE(goes_whole(1));
  EXPECT_TRUE(goes_whole(2));
}

}  // namespace
}  // namespace prefixsort
