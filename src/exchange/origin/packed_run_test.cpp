#include "exchange/recovery/rebuild.h"
#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

// Every second one is of CDX lines.
std::unique_ptr<TestExchange> packed_exchange(const Origins& origins, uint64_t seed) {
  auto exchange = std::make_unique<TestExchange>(origins, seed);
  const bool has_model = seed % 2 == 0 || seed % 3 == 0;
  exchange->options.packing = {.model = has_model ? cdx_model() : KeyModel::none(),
                               .whole_keys = !has_model || seed % 5 < 2,
                               .long_heads = has_model};
  exchange->pack_runs(origins, awkward_splitters(keys_within(origins), seed, 2));
  return exchange;
}

Origins origins_of(uint64_t seed) { return seed % 2 == 0 ? cdx_origins(seed / 2) : awkward_origins(seed); }

TEST(PackedRun, SlicesGiveTheModelsSegmentWithinTheBound) {
  std::map<pb::SliceRequest::Step, size_t> replies_of_blocks;
  size_t ties_of_blocks = 0;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    const Origins origins = origins_of(seed);
    const auto exchange = packed_exchange(origins, seed);
    if (seed % 3 > 0) exchange->options.packet_bytes = 16 << 10;  // as the bound assumes
    TestChannel channel = exchange->channel();
    std::set<size_t> with_blocks;
    channel.change_reply = [&](const TestChannel::Call& call, const pb::SliceReply& reply) {
      const auto step = call.request.step();
      ties_of_blocks += step == pb::SliceRequest::MORE ? with_blocks.count(call.position) : 0;
      if (step == pb::SliceRequest::NEXT_PACKET || !reply.packet().starts_with('\1')) return;
      ++replies_of_blocks[reply.whole() ? pb::SliceRequest::WHOLE : step];
      with_blocks.insert(call.position);
    };
    const auto pulled = exchange->pull(channel);
    const KeyCounts keys = keys_within(origins, exchange->options.bounds);
    expect_entries(KeyFileCursor(*pulled.segment), keys);
    ASSERT_EQ(pulled.metadata.prefix_sum(), prefix_sum(keys, naive_prefixes(keys)));
    EXPECT_TRUE(channel.all_finished());
    uint64_t sort_bytes = 0;
    for (const auto& call : channel.calls) sort_bytes += call.counter == Counter::kSort ? call.wire_bytes : 0;
    if (seed % 3 > 0)
      EXPECT_LE(sort_bytes, (pulled.metadata.prefix_sum() * 15 / 8) + (origins.size() * kSliceCostBytes));
  }
  for (const auto step : {pb::SliceRequest::WHOLE, pb::SliceRequest::HEADS, pb::SliceRequest::TAILS})
    EXPECT_GT(replies_of_blocks[step], 100U);
  EXPECT_GT(ties_of_blocks, 100U);
}

TEST(PackedRun, IsReadLikeAnyOtherWithoutItsTable) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    const Origins origins = origins_of(seed);
    const auto exchange = packed_exchange(origins, seed);
    for (size_t at = 0; at < origins.size(); ++at) {
      exchange->sources[at].at(0)->check();
      expect_entries(SliceCursor(exchange->sources[at], {}), origins[at]);
    }
    exchange->options.stored.clear();
    exchange->options.bounds = awkward_bounds(origins, seed + 1);
    const auto pulled = exchange->pull();
    expect_entries(KeyFileCursor(*pulled.segment), keys_within(origins, exchange->options.bounds));
    TestChannel channel = exchange->channel();
    SegmentWriter writer(File::create(exchange->folder.new_path()),
                         {.layout = exchange->layout, .original = &pulled.metadata});
    rebuild_range({pulled.recovery.get()}, channel, exchange->budget, writer);
    EXPECT_EQ(to_totals(writer.finish({}).kept()), to_totals(pulled.metadata.kept()));
  }
}

TEST(PackedRun, TailsDecideNoOrder) {
  for (uint64_t seed = 0; seed < 40; seed += 2) {
    const Origins origins = origins_of(seed);
    const auto exchange = packed_exchange(origins, seed);
    TestChannel channel = exchange->channel();
    size_t settled_at = 0;
    exchange->pull(channel, {}, [&] { settled_at = channel.calls.size(); });
    for (size_t at = 0; at < channel.calls.size(); ++at)
      ASSERT_EQ(channel.calls[at].counter, at < settled_at ? Counter::kSort : Counter::kReplication);
  }
}

TEST(PackedRun, DamageIsNoticedBeforeItIsSent) {
  const Origins origins = {cdx_origins(1)[0]};
  TestExchange exchange(origins, 1);
  exchange.options.packing = {.model = cdx_model(), .whole_keys = true};
  exchange.pack_runs(origins, {});
  File::open_for_writing(exchange.sources[0][0]->path()).write_at(20, "damage");
  OriginSlice slice(exchange.budget, exchange.options.packing, 1000);
  EXPECT_THROW(slice.open(exchange.options.stored.at(0), {}), Error);
}

TEST(SliceTable, DefersARangeUntilItIsWrittenOrTheRunHasEnded) {
  std::mt19937_64 random(1);
  TestFolder folder;
  Plan plan{pb::SharedPlan()};
  plan.packing.whole_keys = true;
  for (const char* splitter : {"b", "c"}) plan.splitters.add(splitter, 0);
  SliceTable table;
  std::vector<size_t> resumed;
  for (const size_t range : {SliceTable::kWholeRun, size_t{2}, size_t{0}})
    EXPECT_TRUE(table.defer(range, [&, range] { resumed.push_back(range); }));
  RunPacker packer(folder.new_path(), {.plan = &plan}, table);
  pack_in_buckets({{"a", 1}, {"b" + random_text(random, 600'000), 1}}, random, packer);
  EXPECT_EQ(resumed, std::vector<size_t>{0});
  EXPECT_FALSE(table.find(plan, 1));
  const std::optional<SlicePlace> first = table.find(plan, 0);
  ASSERT_TRUE(first);
  SpillBudget budget{.folder = folder.path()};
  Scratch scratch(budget);
  const StoredSlice slice(*first, KeyModel::none(), "", scratch);
  expect_entries(StoredSliceCursor(slice), {{"a", 1}});
  packer.finish();
  EXPECT_EQ(resumed.size(), 2U);
  table.close();
  EXPECT_EQ(resumed.size(), 3U);
  EXPECT_FALSE(table.defer(SliceTable::kWholeRun, [] {}));
  ++plan.id;
  EXPECT_FALSE(table.find(plan, 0));
}

}  // namespace
}  // namespace prefixsort
