// Damaged messages may be refused or give other keys, which the job's digest then finds. They must never
// crash a node, hang it, or throw anything but Error.
#include "exchange/recovery/rebuild.h"
#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

void damage(std::string& bytes, std::mt19937_64& random) {
  const size_t at = random() % (bytes.size() + 1);
  switch (random() % 4) {
    case 0:
      bytes.resize(at);
      break;
    case 1:
      bytes.insert(at, std::string(1 + (random() % 10), static_cast<char>(random())));
      break;
    default:
      if (at < bytes.size()) bytes[at] = static_cast<char>(bytes[at] ^ (1 << (random() % 8)));
  }
}

void damage_one_call(TestChannel& channel, size_t number, std::mt19937_64& random) {
  if (random() % 4 == 0) {
    channel.change_request = [&, number](pb::SliceRequest& request) {
      if (channel.calls.size() != number) return;
      if (request.asks().empty()) request.set_step(static_cast<pb::SliceRequest::Step>(random() % 7));
      damage(*request.mutable_asks(), random);
    };
    return;
  }
  channel.change_reply = [&, number](const TestChannel::Call&, pb::SliceReply& reply) {
    if (channel.calls.size() != number) return;
    if (random() % 10 == 0) reply.set_more(!reply.more());
    damage(*reply.mutable_packet(), random);
  };
}

template <typename Run>
void fuzz_calls(const Run& run, bool are_packed = false) {
  size_t refused = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    Origins origins(3);
    for (const std::string& key : awkward_keys(seed, 40)) ++origins[random() % 3][key];
    if (are_packed && seed % 2 == 0) origins = cdx_origins(seed);
    TestExchange exchange(origins, seed);
    exchange.options.bounds = awkward_bounds(origins, seed);
    if (are_packed) {
      exchange.options.packing = {.model = cdx_model(), .whole_keys = seed % 4 > 0, .long_heads = true};
      exchange.pack_runs(origins, awkward_splitters(keys_within(origins), seed, 8));
    }
    const auto pulled = exchange.pull();
    TestChannel whole = exchange.channel();
    run(exchange, whole, pulled);
    for (int trial = 0; trial < 100; ++trial) {
      TestChannel channel = exchange.channel();
      damage_one_call(channel, 1 + (random() % whole.calls.size()), random);
      try {
        run(exchange, channel, pulled);
      } catch (const Error& error) {
        ASSERT_EQ(error.fault(), Fault::kCorrupt) << error.what();
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 1000U);
}

TEST(Fuzz, Pulls) {
  fuzz_calls([](TestExchange& exchange, TestChannel& channel, const auto&) { exchange.pull(channel); });
}

TEST(Fuzz, PullsOfBlocks) {
  fuzz_calls([](TestExchange& exchange, TestChannel& channel, const auto&) { exchange.pull(channel); }, true);
}

TEST(Fuzz, Rebuilds) {
  fuzz_calls([](TestExchange& exchange, TestChannel& channel, const TestExchange::Pulled& pulled) {
    SegmentWriter writer(File::create(exchange.folder.path() / "rebuilt"),
                         {.layout = exchange.layout, .original = &pulled.metadata});
    rebuild_range({pulled.recovery.get()}, channel, exchange.budget, writer);
    EXPECT_EQ(to_totals(writer.finish({}).kept()), to_totals(pulled.metadata.kept()));
  });
}

TEST(Fuzz, KeyLists) {
  size_t refused = 0;
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    std::mt19937_64 random(seed);
    KeyList list;
    for (const auto& [key, count] : count_keys(awkward_keys(seed, 8))) list.add(key, count);
    std::string stored = list.stored();
    damage(stored, random);
    try {
      const KeyList loaded(stored);
      size_t index = 0;
      for (KeyList::Cursor cursor(loaded); cursor.next();) ASSERT_EQ(loaded.key(index++), cursor.entry().key);
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000U);
}

}  // namespace
}  // namespace prefixsort
