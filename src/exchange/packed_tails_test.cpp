// Jobs whose CDX lines travel with packed tails.
#include "exchange/planning/training.h"
#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

TEST(PackedTails, ArriveUnchangedAndInFewerBytes) {
  std::array<size_t, 2> sent_bytes{};
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    const Origins origins = seed % 4 == 3 ? awkward_origins(seed) : cdx_origins(seed);
    TestExchange exchange(origins, seed);
    exchange.options.bounds = awkward_bounds(origins, seed);
    exchange.options.packing.codec = Codec::kNone;
    exchange.options.packing.whole_keys = seed % 8 < 4;
    exchange.options.packing.long_heads = seed % 3 == 1;
    for (const bool packs : {false, true}) {
      exchange.options.packing.model = packs ? cdx_model() : KeyModel::none();
      TestChannel channel = exchange.channel();
      channel.change_reply = [&](const TestChannel::Call&, const pb::SliceReply& reply) {
        sent_bytes[packs ? 1 : 0] += reply.packet().size();
      };
      expect_entries(KeyFileCursor(*exchange.pull(channel).segment),
                     keys_within(origins, exchange.options.bounds));
    }
  }
  EXPECT_LT(sent_bytes[1], sent_bytes[0]);
}

TEST(PackedTails, GiveWayToTextIfTheyPackBadly) {
  std::mt19937_64 random(1);
  std::string stem = "org,a)/ 20240101000000 ";
  while (stem.size() < 1000) stem += fmt::format("{:x}", random());
  Origins origins(2);
  for (int line = 0; line < 2000; ++line) ++origins[line % 2][stem + std::to_string(random())];
  for (const bool whole_keys : {false, true}) {
    TestExchange exchange(origins, 1);
    exchange.options.packet_bytes = 64 << 10;
    exchange.options.packing = {.model = cdx_model()};
    exchange.options.packing.whole_keys = whole_keys;
    TestChannel channel = exchange.channel();
    expect_entries(KeyFileCursor(*exchange.pull(channel).segment), keys_within(origins));
    uint64_t bytes = 0;
    for (const auto& call : channel.calls) bytes += call.wire_bytes;
    EXPECT_LT(bytes, 2000 * 50);
  }
}

// Each URL is captured `captures` times, on any origin. Its last `path_bytes` are random.
Origins captured_urls(int captures, size_t path_bytes) {
  std::mt19937_64 random(1);
  Origins origins(4);
  for (int line = 0; line < 8000;) {
    std::string path = fmt::format("/a/long/way/down/{}/", random() % 100'000);
    for (size_t left = path_bytes; left > 0; --left) path += static_cast<char>('a' + (random() % 26));
    for (int left = captures; left > 0; --left, ++line) {
      ++origins[random() % 4][fmt::format("org,example){0} {1} http://example.org{0} {2}", path,
                                          20240101000000 + line, random_text(random, 200))];
    }
  }
  return origins;
}

TEST(LongHeads, SettleRepeatedCapturesWithoutATie) {
  const Origins origins = captured_urls(4, 20);
  TestExchange exchange(origins, 1);
  exchange.options.packet_bytes = 64 << 10;
  exchange.options.packing = {.model = cdx_model()};
  EXPECT_GT(exchange.pull().metadata.tie_rounds(), 0U);
  exchange.options.packing.long_heads = true;
  const auto pulled = exchange.pull();
  EXPECT_EQ(pulled.metadata.tie_rounds(), 0U);
  expect_entries(KeyFileCursor(*pulled.segment), keys_within(origins));
}

TEST(LongHeads, GiveWayToShortOnesIfTheSliceCannotPay) {
  const Origins origins = captured_urls(1, 300);
  TestExchange exchange(origins, 1);
  exchange.options.packet_bytes = 64 << 10;
  exchange.options.packing = {.model = cdx_model(), .long_heads = true};
  TestChannel channel = exchange.channel();
  const auto pulled = exchange.pull(channel);
  expect_entries(KeyFileCursor(*pulled.segment), keys_within(origins));
  uint64_t sort_bytes = 0;
  for (const auto& call : channel.calls) sort_bytes += call.counter == Counter::kSort ? call.wire_bytes : 0;
  EXPECT_LE(sort_bytes, 2 * pulled.metadata.prefix_sum());
}

TEST(LongHeads, TrainingChoosesThemIfUrlsRepeatOrTheyAreWantedButOnlyIfAffordable) {
  const TestExchange exchange({captured_urls(4, 20)[0], captured_urls(1, 20)[0], captured_urls(1, 300)[0]},
                              1);
  pb::TrainModels request;
  request.set_max_bytes(4 << 10);
  const auto are_long = [&](size_t source) {
    return train_models(exchange.sources[source], request, 1 << 20).long_heads();
  };
  EXPECT_TRUE(are_long(0));
  EXPECT_FALSE(are_long(1));
  request.set_wants_whole_keys(true);
  EXPECT_TRUE(are_long(1));
  EXPECT_FALSE(are_long(2));
}

TEST(PackedTails, TrainingChoosesThemOnlyForCdxLines) {
  const TestExchange exchange({cdx_origins(1)[0], {{"https://example.org/a b", 1}}}, 1);
  pb::TrainModels request;
  request.set_max_bytes(4 << 10);
  const auto has_tail_code = [&](size_t source) {
    return Packing{.model =
                       KeyModel::cached(train_models(exchange.sources[source], request, 1 << 20).key_model())}
        .has_tail_code();
  };
  EXPECT_TRUE(has_tail_code(0));
  EXPECT_FALSE(has_tail_code(1));
}

}  // namespace
}  // namespace prefixsort
