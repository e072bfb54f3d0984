#include "format/key_file.h"

#include <unistd.h>

#include "base/error.h"
#include "strings/test_keys.h"

namespace prefixsort {
namespace {

File duplicate(const File& file) { return {::dup(file.descriptor()), file.path()}; }

File write_keys(const KeyCounts& counts, KeyFileOptions options,
                const std::vector<std::string>& records = {}) {
  File file = File::temporary(testing::TempDir());
  KeyFileWriter writer(duplicate(file), options);
  writer.add_record(Section::kMetadata, "note");
  for (const Entry& entry : entries_of(counts)) writer.add(entry);
  for (const std::string& record : records) writer.add_record(Section::kOrder, record);
  writer.finish();
  return file;
}

KeyFileOptions seeded_options(size_t seed) {
  return {.codec = static_cast<Codec>(seed % 3), .block_bytes = size_t{1} << (seed % 17)};
}

void expect_corrupt(const std::function<void()>& action) {
  try {
    action();
    ADD_FAILURE() << "damage went unnoticed";
  } catch (const Error& error) {
    EXPECT_EQ(error.fault(), Fault::kCorrupt) << error.what();
  }
}

TEST(KeyFile, GivesBackAnyRange) {
  for (size_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const auto keys = awkward_keys(seed, (seed * seed) + 20);
    const KeyCounts counts = count_keys({keys.begin() + 20, keys.end()});
    const KeyFile file(write_keys(counts, seeded_options(seed)));
    file.check();
    EXPECT_EQ(file.keys(), seed * seed);
    expect_entries(KeyFileCursor(file), counts);
    for (size_t i = 0; i < 10; ++i) {
      const std::string& from = keys[i * 5 % keys.size()];
      const std::string& to = keys[((i * 11) + 3) % keys.size()];
      expect_entries(KeyFileCursor(file, from), {counts.lower_bound(from), counts.end()});
      expect_entries(KeyFileCursor(file, from, to),
                     {counts.lower_bound(from), counts.lower_bound(std::max(from, to))});
    }
  }
}

TEST(KeyFile, SearchesPastWhatItRemembersOfLongKeys) {
  for (const size_t stem_bytes : {0, 60, 63, 200}) {
    KeyCounts counts = {{"", 1}};
    for (int i = 0; i < 1500; ++i) counts[std::string(stem_bytes, 's') + std::to_string(i * 2)] = 1;
    const KeyFile file(write_keys(counts, {.block_bytes = 1}));
    for (int i = 0; i < 3000; ++i) {
      const std::string key = std::string(stem_bytes, 's') + std::to_string(i);
      KeyFileCursor cursor(file, key);
      const auto expected = counts.lower_bound(key);
      ASSERT_EQ(cursor.next(), expected != counts.end());
      if (expected != counts.end()) ASSERT_EQ(cursor.entry().key, expected->first);
      ASSERT_LE(file.first_key(file.block_of_key(key)), key);
    }
  }
}

TEST(KeyFile, BlocksCarryTheirOrdinals) {
  KeyCounts counts = count_keys(awkward_keys(5, 9000));
  counts.begin()->second = uint64_t{5} << 32;
  const KeyFile file(write_keys(counts, {.block_bytes = 16}));
  ASSERT_GT(file.blocks(), 1024U);
  std::string all;
  uint64_t ordinal = 0;
  for (uint64_t block = 0; block < file.blocks(); ++block) {
    std::string stored;
    for (BlockCursor cursor(file.view_block(block, stored)); cursor.next(); ordinal += cursor.entry().count) {
      ASSERT_EQ(cursor.ordinal(), ordinal);
      ASSERT_EQ(file.block_of_ordinal(ordinal + cursor.entry().count - 1), block);
      ASSERT_EQ(file.block_of_key(cursor.entry().key), block);
    }
    all += stored;
  }
  EXPECT_EQ(file.block_of_ordinal(ordinal), file.blocks());
  expect_entries(BlockCursor(all), counts);
}

TEST(KeyFile, KeepsRecordsAndTheLongestKeys) {
  const KeyCounts counts = {
      {"a", 1}, {std::string(kMaxKeyBytes, 'b'), 2}, {std::string(kMaxKeyBytes, 'c'), 1}};
  auto records = awkward_keys(1, 2048);
  records.emplace_back(4 << 20, 'r');
  const KeyFile file(write_keys(counts, {}, records));
  file.check();
  expect_entries(KeyFileCursor(file), counts);
  ASSERT_EQ(file.records(Section::kOrder), records.size());
  for (size_t i = 0; i < records.size(); ++i) ASSERT_EQ(file.record(Section::kOrder, i), records[i]);
  EXPECT_EQ(file.record(Section::kMetadata, 0), "note");
  expect_corrupt([&] { file.record(Section::kParts, 0); });
}

TEST(KeyFile, TheFastCodecPacksOnlyWhatShrinksByAThird) {
  const auto size_over_plain = [](size_t repeated_bytes) {
    std::mt19937_64 random(1);
    KeyCounts counts;
    while (counts.size() < 50'000)
      counts[fmt::format("{:x}{:x}{:x}", random(), random(), random()) + std::string(repeated_bytes, '-')] =
          1;
    const auto bytes = [&](Codec codec) { return write_keys(counts, {codec, 16 << 10}).size(); };
    return static_cast<double>(bytes(Codec::kFast)) / static_cast<double>(bytes(Codec::kNone));
  };
  EXPECT_GT(size_over_plain(16), 0.95);
  EXPECT_LT(size_over_plain(100), 0.5);
}

TEST(KeyFile, OnlyBlocksOfFieldsRaiseTheVersion) {
  for (const auto& [rest, version] : {std::pair("/page", '\1'), {" 20240101120000 text/html 200", '\3'}}) {
    KeyCounts counts;
    for (int i = 0; i < 300; ++i) counts["org,example)/" + std::to_string(i) + rest] = 1;
    const File file = write_keys(counts, {.codec = Codec::kLight});
    EXPECT_EQ(file.read_at(file.size() - 8, 1)[0], version);
    expect_entries(KeyFileCursor(KeyFile(duplicate(file))), counts);
  }
}

TEST(KeyFile, ACursorSurvivesAMove) {
  const KeyFile file(write_keys({{"a", 1}, {"ab", 1}, {"c", 1}}, {}));
  std::optional<KeyFileCursor> first(std::in_place, file, "a", "c");
  ASSERT_TRUE(first->next());
  KeyFileCursor second = std::move(*first);
  first.reset();
  EXPECT_EQ(second.entry().key, "a");
  ASSERT_TRUE(second.next());
  EXPECT_EQ(second.entry().key, "ab");
  EXPECT_FALSE(second.next());
}

TEST(KeyFile, NoticesAnyChangedByteAndAnyCut) {
  const File file = write_keys(count_keys(awkward_keys(3, 100)), {.block_bytes = 128}, {"one", "", "three"});
  const std::string whole = file.read_at(0, file.size());
  for (size_t at = 0; at < whole.size(); ++at) {
    SCOPED_TRACE(at);
    file.write_at(at, std::string(1, static_cast<char>(whole[at] ^ (1 << (at % 8)))));
    expect_corrupt([&] { KeyFile(duplicate(file)).check(); });
    file.write_at(at, whole.substr(at, 1));
  }
  for (size_t size = whole.size(); size-- > 0;) {
    ASSERT_EQ(::ftruncate(file.descriptor(), static_cast<off_t>(size)), 0);
    expect_corrupt([&] { KeyFile(duplicate(file)).check(); });
  }
}

TEST(BlockDecoder, NeverOverrunsOnDamageThatPassesTheChecksum) {
  std::string buffer;
  const std::string whole(
      KeyFile(write_keys(count_keys(awkward_keys(3, 100)), {.codec = Codec::kNone})).view_block(0, buffer));
  std::mt19937_64 random(1);
  size_t refused = 0;
  for (int round = 0; round < 5000; ++round) {
    std::string stored = whole;
    for (int i = 0; i < 3; ++i) stored[random() % stored.size()] = static_cast<char>(random());
    try {
      BlockDecoder decoder;
      for (decoder.load(stored); decoder.next();) ASSERT_LE(decoder.entry().lcp, decoder.entry().key.size());
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0U);
}

}  // namespace
}  // namespace prefixsort
