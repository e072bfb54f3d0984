#include <future>

#include "exchange/planning/training.h"
#include "exchange/test_exchange.h"
#include "format/key_model_codes.h"
#include "format/test_models.h"

namespace prefixsort {
namespace {

std::vector<std::vector<uint32_t>> naive_order(const Origins& origins, const Bounds& bounds) {
  std::vector<std::vector<uint32_t>> order;
  for (const auto& [key, count] : keys_within(origins, bounds)) {
    order.emplace_back();
    for (uint32_t at = 0; at < origins.size(); ++at) {
      if (origins[at].contains(key)) order.back().push_back(at);
    }
  }
  return order;
}

TEST(RangePull, SegmentsEqualTheModel) {
  unsigned most_rounds = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    const Origins origins = awkward_origins(seed);
    TestExchange exchange(origins, seed);
    exchange.options.bounds = awkward_bounds(origins, seed);
    exchange.layout.set_unique(seed % 7 == 0);
    TestChannel channel = exchange.channel();
    const auto pulled = exchange.pull(channel);

    KeyCounts keys = keys_within(origins, exchange.options.bounds);
    EXPECT_EQ(to_totals(pulled.metadata.read()), totals_of(keys));
    EXPECT_EQ(pulled.metadata.prefix_sum(), prefix_sum(keys, naive_prefixes(keys)));
    EXPECT_EQ(pulled.metadata.distinct_keys(), keys.size());
    for (auto& [key, count] : keys) count = exchange.layout.unique() ? 1 : count;
    EXPECT_EQ(to_totals(pulled.metadata.kept()), totals_of(keys));
    expect_entries(KeyFileCursor(*pulled.segment), keys);
    ASSERT_EQ(read_order(*pulled.segment), naive_order(origins, exchange.options.bounds));
    EXPECT_TRUE(channel.all_finished());
    most_rounds = std::max(most_rounds, pulled.metadata.tie_rounds());
  }
  EXPECT_GE(most_rounds, 3U) << "the keys no longer exercise the tie rounds";
}

// Enough for several packets of asks and several records of the order.
TEST(RangePull, ManyTiesWithATrainedModel) {
  std::mt19937_64 random(1);
  Origins origins(2);
  for (int number = 0; number < 80'000; ++number) {
    const std::string stem = fmt::format("{:x}/some/shared/path/", random() % 1'000'000'007);
    for (KeyCounts& origin : origins) ++origin[stem + std::to_string(random() % 3) + "?tail"];
  }
  TestExchange exchange(origins, 1);
  pb::SharedPlan plan;
  pb::TrainModels training;
  training.set_max_bytes(64 << 10);
  *plan.mutable_models() = train_models(exchange.sources[0], training, 1 << 20);
  exchange.options = {.packing = Plan(plan).packing, .packet_bytes = 16 << 10};
  ASSERT_FALSE(exchange.options.packing.model->empty());
  TestChannel channel = exchange.channel();
  const auto pulled = exchange.pull(channel);
  expect_entries(KeyFileCursor(*pulled.segment), keys_within(origins));
  EXPECT_EQ(read_order(*pulled.segment), naive_order(origins, {}));
  EXPECT_TRUE(std::ranges::any_of(
      channel.calls, [](const auto& call) { return call.request.step() == pb::SliceRequest::ASKS; }));
}

TEST(RangePull, LongestKeysThatPartAtTheirLastByte) {
  const std::string stem(kMaxKeyBytes - 1, 'k');
  const Origins origins = {{{stem + 'b', 1}}, {{stem + 'a', 1}}, {{stem, 1}}, {{stem + 'b', 2}, {"k", 1}}};
  for (uint64_t seed = 0; seed < 4; ++seed) {
    TestExchange exchange(origins, seed);
    expect_entries(KeyFileCursor(*exchange.pull().segment), keys_within(origins));
  }
}

TEST(RangePull, NoReplyIsAsLongAsALongKey) {
  std::mt19937_64 random(1);
  const std::string stem = random_text(random, 300'000);
  const Origins origins = {{{stem + random_text(random, 300'000), 1}}, {{stem, 2}, {stem + 'a', 1}}};
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TestExchange exchange(origins, seed);
    exchange.options.packet_bytes = 16 << 10;
    exchange.options.packing.whole_keys = seed >= 4;
    TestChannel channel = exchange.channel();
    expect_entries(KeyFileCursor(*exchange.pull(channel).segment), keys_within(origins));
    EXPECT_LT(std::ranges::max(channel.calls, {}, &TestChannel::Call::wire_bytes).wire_bytes, 21U << 10);
  }
}

TEST(Honesty, TheOrderIsFinalBeforeAnyByteCountsAsReplication) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    TestExchange exchange(awkward_origins(seed), seed);
    TestChannel channel = exchange.channel();
    size_t settled_at = 0;
    exchange.pull(channel, {}, [&] { settled_at = channel.calls.size(); });
    for (size_t at = 0; at < channel.calls.size(); ++at) {
      const auto step = channel.calls[at].request.step();
      ASSERT_EQ(channel.calls[at].counter, at < settled_at ? Counter::kSort : Counter::kReplication);
      if (step == pb::SliceRequest::NEXT_PACKET) continue;
      ASSERT_EQ(step == pb::SliceRequest::TAILS, at >= settled_at);
      ASSERT_NE(step, pb::SliceRequest::WHOLE);
    }
  }
}

// Replaces every byte of every text in a packet, and drops its packed tails. Returns the texts' size.
size_t scramble(std::string& packet, std::mt19937_64& random, const TextModel* words = nullptr) {
  if (packet.empty()) return 0;
  ByteReader fields(packet);
  const uint64_t header = fields.varint();
  if (header % 2 == 1) {
    fields.varint();
    fields.sized();
    std::string without_tails;
    append_varint(without_tails, header - 1);
    packet = without_tails.append(fields.rest());
    return scramble(packet, random, words);
  }
  fields.sized();
  fields.sized();
  if (fields.done()) return 0;
  std::string texts;
  unpack(fields.rest(), 4 << 20, texts, words);
  for (char& byte : texts) byte = byte == '\n' ? byte : random_text(random, 1)[0];
  packet.resize(packet.size() - fields.rest().size());
  pack(texts, Codec::kNone, packet);
  return texts.size();
}

TEST(Honesty, ScrambledTailsNeverChangeTheOrder) {
  size_t scrambled_bytes = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Origins origins = awkward_origins(seed);
    TestExchange exchange(origins, seed);
    TestChannel channel = exchange.channel();
    channel.change_reply = [&](const TestChannel::Call& call, pb::SliceReply& reply) {
      if (call.counter == Counter::kReplication) scrambled_bytes += scramble(*reply.mutable_packet(), random);
    };
    ASSERT_EQ(read_order(*exchange.pull(channel).segment), naive_order(origins, {}));
  }
  EXPECT_GT(scrambled_bytes, 50'000U);
}

// Many lines have the URL and time of another, so that only their tails tell them apart.
TEST(Honesty, TheOrderNeedsNoPackedTailThatCountsAsReplication) {
  const auto model = model_of(generated_keys("cdx", 1 << 20));
  const KeyCounts lines = generated_keys("cdx", 40 << 10);
  size_t dropped_columns = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Origins origins(2 + (seed % 5));
    for (const auto& [line, count] : lines) {
      ++origins[random() % origins.size()][line];
      while (random() % 2 == 0) {
        const size_t at = random() % (line.size() + 1);
        ++origins[random() % origins.size()][std::string(line).insert(at, random() % 2, '5')];
      }
    }
    TestExchange exchange(origins, seed);
    exchange.options.packing = {.codec = Codec::kNone, .model = model, .long_heads = seed % 2 == 0};
    exchange.options.packet_bytes = 256 << 10;  // so that none goes in pieces
    TestChannel channel = exchange.channel();
    channel.change_reply = [&](const TestChannel::Call& call, pb::SliceReply& reply) {
      if (call.counter != Counter::kReplication || reply.packet().empty()) return;
      dropped_columns += reply.packet()[0] & 1;
      scramble(*reply.mutable_packet(), random, &model->codes().words.value());
    };
    ASSERT_EQ(read_order(*exchange.pull(channel).segment), naive_order(origins, {}));
  }
  EXPECT_GT(dropped_columns, 100U);
}

TEST(SegmentWriter, KeepsItsTurnFromItsFirstLongKeyOn) {
  TestFolder folder;
  LongKeyTurns turns{.least_key_bytes = 5};
  const auto is_free = [&] {
    try {
      std::async([&] { turns.turn.take([] { fail(Fault::kCancelled, "it is taken"); }); }).get();
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  {
    SegmentWriter::Options options{.turns = &turns};
    options.layout.set_part_bytes(100);
    SegmentWriter writer(File::create(folder.new_path()), options);
    for (const char* key : {"a", "b", "c"}) writer.add(0, key, 1);
    EXPECT_TRUE(is_free());
    for (const char* key : {"d is long", "e is long", "f"}) writer.add(0, key, 1);
    EXPECT_FALSE(is_free());
  }
  EXPECT_TRUE(is_free());
}

TEST(SegmentWriter, RefusesKeysOutOfOrderOrRange) {
  TestFolder folder;
  const auto write = [&](const std::vector<std::string>& keys) {
    SegmentWriter::Options options{.bounds = {"b", "d"}};
    options.layout.set_part_bytes(100);
    SegmentWriter writer(File::create(folder.new_path()), options);
    for (const std::string& key : keys) writer.add(0, key, 1);
    return writer.finish({}).distinct_keys();
  };
  EXPECT_EQ(write({"b", "b\x7f", "b\x80", "b\x80", "c\xff"}), 4U);
  EXPECT_THROW(write({"c", "b"}), Error);
  EXPECT_THROW(write({"bb", "b"}), Error);
  EXPECT_THROW(write({"a", "b"}), Error);
  EXPECT_THROW(write({"b", "d"}), Error);
}

}  // namespace
}  // namespace prefixsort
