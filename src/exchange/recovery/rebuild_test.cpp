#include "exchange/recovery/rebuild.h"

#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

Ids some_of(const Ids& ids, std::mt19937_64& random) {
  Ids chosen;
  const uint64_t share = random() % 5;
  std::ranges::copy_if(ids, std::back_inserter(chosen), [&](uint64_t) { return random() % 4 < share; });
  return chosen;
}

KeyCounts read_keys(const KeyFile& file) {
  KeyCounts keys;
  for (KeyFileCursor cursor(file); cursor.next();) keys.emplace(cursor.entry().key, cursor.entry().count);
  return keys;
}

std::unique_ptr<KeyFile> extract(TestExchange& exchange, const KeyFile& segment, const Ids& covers) {
  const Path path = exchange.folder.new_path();
  extract_recovery(segment, covers, true, File::create(path), [] {});
  return TestExchange::open(path);
}

std::unique_ptr<KeyFile> rebuild(TestExchange& exchange, TestChannel& channel,
                                 const std::vector<const KeyFile*>& recovery_files) {
  const pb::SegmentMetadata original = read_metadata(*recovery_files.front()).segment();
  const Path path = exchange.folder.new_path();
  SegmentWriter writer(File::create(path),
                       {.bounds = exchange.options.bounds, .layout = exchange.layout, .original = &original});
  rebuild_range(recovery_files, channel, exchange.budget, writer);
  writer.finish(original);
  return TestExchange::open(path);
}

TEST(RecoveryFile, HoldsTheOrderAndExactlyTheCoveredKeys) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Origins origins = awkward_origins(seed);
    TestExchange exchange(origins, seed);
    const Ids covers = some_of(exchange.source_set, random);
    const auto pulled = exchange.pull(covers);
    KeyCounts expected = keys_within(origins);
    std::erase_if(expected, [&](const auto& entry) {
      return std::ranges::none_of(covers, [&](uint64_t source) {
        return origins[source - exchange.source_set[0]].contains(entry.first);
      });
    });
    const auto extracted = extract(exchange, *pulled.segment, covers);
    for (const KeyFile* recovery : {pulled.recovery.get(), extracted.get()}) {
      expect_entries(KeyFileCursor(*recovery), expected);
      EXPECT_EQ(read_order(*recovery), read_order(*pulled.segment));
      EXPECT_EQ(to_ids(read_metadata(*recovery).covers()), covers);
    }
  }
}

TEST(Rebuild, GivesTheSameSegmentWithoutTheCoveredSources) {
  for (uint64_t seed = 0; seed < 250; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Origins origins = awkward_origins(seed);
    TestExchange exchange(origins, seed);
    exchange.options.bounds = awkward_bounds(origins, seed);
    exchange.layout.set_unique(seed % 3 == 0);
    const Ids first = some_of(exchange.source_set, random);
    const Ids second = some_of(exchange.source_set, random);
    const auto pulled = exchange.pull(first);
    const auto later_recovery = extract(exchange, *pulled.segment, second);
    for (const Ids& covers : {first, second}) {
      for (const uint64_t source : covers) exchange.sources[source - exchange.source_set[0]].clear();
    }

    TestChannel channel = exchange.channel();
    const auto rebuilt = rebuild(exchange, channel, {later_recovery.get(), pulled.recovery.get()});
    expect_entries(KeyFileCursor(*rebuilt), read_keys(*pulled.segment));
    EXPECT_EQ(read_order(*rebuilt), read_order(*pulled.segment));
    EXPECT_EQ(read_metadata(*rebuilt).segment().SerializeAsString(), pulled.metadata.SerializeAsString());
    for (const auto& call : channel.calls) ASSERT_EQ(call.counter, Counter::kReplication);
  }
}

TEST(Rebuild, RefusesRunsThatAreNotTheOriginals) {
  const Origins origins = {{{"a", 1}, {"c", 1}}, {{"b", 1}}};
  TestExchange exchange(origins, 0);
  const auto pulled = exchange.pull();
  for (const KeyCounts& other : Origins{{}, {{"bb", 1}}, {{"b", 2}}, {{"d", 1}}}) {
    TestExchange changed({origins[0], other}, 0);
    TestChannel channel = changed.channel();
    EXPECT_THROW(rebuild(changed, channel, {pulled.recovery.get()}), Error);
  }
}

TEST(Rebuild, RefusesARecoveryFileThatLacksKeys) {
  TestExchange exchange({{{"a", 1}, {"c", 1}}, {{"b", 1}}}, 0);
  const auto pulled = exchange.pull(exchange.source_set);
  const KeyFile& whole = *pulled.recovery;
  for (const std::string_view keys : {"", "ab", "abd"}) {
    const Path path = exchange.folder.new_path();
    KeyFileWriter writer(File::create(path), {});
    for (size_t at = 0; at < keys.size(); ++at) writer.add({keys.substr(at, 1), 0, 1});
    for (const Section section : {Section::kOrder, Section::kMetadata}) {
      for (uint64_t record = 0; record < whole.records(section); ++record)
        writer.add_record(section, whole.record(section, record));
    }
    writer.finish();
    TestChannel channel = exchange.channel();
    EXPECT_THROW(rebuild(exchange, channel, {TestExchange::open(path).get()}), Error) << keys;
  }
}

}  // namespace
}  // namespace prefixsort
