// Jobs whose tails and whole keys travel as folded CDX lines.
#include "exchange/parcel.h"
#include "exchange/test_exchange.h"
#include "exchange/training.h"

namespace prefixsort {
namespace {

// Captures that tie until their path, their timestamp, their URL or their end, and some odd bytes.
Origins cdx_origins(uint64_t seed) {
  std::mt19937_64 random(seed);
  Origins origins(1 + (random() % 5));
  for (int left = 300; left > 0; --left) {
    const std::string path = fmt::format("/a/long/way/down/{}", random() % 40);
    std::string key =
        fmt::format("org,example){} 2024010112000{} http://{}example.org{} ", path, random() % 2,
                    random() % 2 == 0 ? "www." : "", random() % 8 == 0 ? "/other" : path);
    if (random() % 8 == 0) key.insert(random() % key.size(), 1, static_cast<char>(0xfd + (random() % 3)));
    ++origins[random() % origins.size()][key + random_text(random, random() % 2 * (seed % 3 == 0 ? 900 : 2))];
  }
  return origins;
}

TEST(FoldedKeys, ArriveUnchangedAndInFewerBytes) {
  std::array<size_t, 2> sent_bytes{};
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    const Origins origins = seed % 4 == 3 ? awkward_origins(seed) : cdx_origins(seed);
    TestExchange exchange(origins, seed);
    exchange.options.bounds = awkward_bounds(origins, seed);
    exchange.options.packing.codec = Codec::kNone;
    exchange.options.packing.whole_keys = seed % 8 < 4;
    for (const bool fold_cdx : {false, true}) {
      exchange.options.packing.fold_cdx = fold_cdx;
      TestChannel channel = exchange.channel();
      channel.change_reply = [&](const TestChannel::Call&, const pb::SliceReply& reply) {
        sent_bytes[fold_cdx ? 1 : 0] += reply.packet().size();
      };
      expect_entries(KeyFileCursor(*exchange.pull(channel).segment),
                     keys_within(origins, exchange.options.bounds));
    }
  }
  EXPECT_LT(sent_bytes[1], sent_bytes[0]);
}

TEST(FoldedKeys, RecoveryFilesArriveUnchanged) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    const Origins origins = seed % 4 == 3 ? awkward_origins(seed) : cdx_origins(seed);
    TestExchange exchange(origins, seed);
    const ParcelPacking packing{.budget = exchange.budget, .fold_cdx = true};
    const Path packed = exchange.folder.new_path();
    const Path unpacked = exchange.folder.new_path();
    pack_parcel(*exchange.pull(exchange.source_set).recovery, true, packing, File::create(packed));
    const auto parcel = TestExchange::open(packed);
    unpack_parcel(*parcel, *parcel, packing, File::create(unpacked));
    expect_entries(KeyFileCursor(*TestExchange::open(unpacked)), keys_within(origins));
  }
}

TEST(FoldedKeys, TrainingChoosesThemOnlyForCdxLines) {
  const TestExchange exchange({cdx_origins(1)[0], {{"https://example.org/a b", 1}}}, 1);
  pb::TrainModels request;
  request.set_max_bytes(4 << 10);
  EXPECT_TRUE(train_models(exchange.sources[0], request, 1 << 20).fold_cdx());
  EXPECT_FALSE(train_models(exchange.sources[1], request, 1 << 20).fold_cdx());
}

}  // namespace
}  // namespace prefixsort
