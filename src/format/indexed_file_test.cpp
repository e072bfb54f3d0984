#include "base/cached_reads.h"
#include "format/key_file.h"
#include "format/key_file_layout.h"
#include "format/test_models.h"

namespace prefixsort {
namespace {

struct Stored {
  std::string bytes;
  size_t reads = 0;
};

class MemoryMedium : public Medium {
 public:
  explicit MemoryMedium(Stored& stored) : stored_(stored) {}
  const Path& path() const override { return path_; }
  uint64_t size() const override { return stored_.bytes.size(); }
  void read_at(uint64_t offset, char* out, size_t bytes) const override {
    if (offset + bytes > size()) fail(Fault::kCorrupt, "past the end");
    ++stored_.reads;
    stored_.bytes.copy(out, bytes, offset);
  }
  void append(std::string_view bytes) override { stored_.bytes += bytes; }

 private:
  Stored& stored_;
  Path path_ = "memory";
};

KeyFile open(Stored& stored) { return KeyFile(std::make_unique<MemoryMedium>(stored)); }

Stored write(const KeyCounts& counts, KeyFileOptions options,
             std::shared_ptr<const KeyModel> model = KeyModel::none()) {
  Stored stored;
  KeyFileWriter writer(std::make_unique<MemoryMedium>(stored), options, std::move(model));
  for (size_t number = 0; const Entry& entry : entries_of(counts)) {
    writer.add(entry);
    if (++number % 1000 == 20) writer.add_record(Section::kOrder, "between blocks");
  }
  writer.finish();
  return stored;
}

std::shared_ptr<const KeyModel> train(const KeyCounts& counts) {
  KeySample sample;
  for (const Entry& entry : entries_of(counts)) sample.add(entry);
  return std::make_shared<const KeyModel>(KeyModel::train(sample, 8 << 10));
}

KeyCounts numbers(size_t count, const std::string& prefix = "") {
  KeyCounts counts;
  for (std::mt19937_64 random(count); counts.size() < count;) counts[prefix + std::to_string(random())] = 1;
  return counts;
}

void expect_seeks(const KeyFile& file, const KeyCounts& counts, size_t seeks) {
  const std::vector<Entry> entries = entries_of(counts);
  std::vector<Totals> before(1);
  for (const Entry& entry : entries) before.emplace_back(before.back()).add(entry.key, entry.count);
  std::mt19937_64 random(seeks);
  KeyFileCursor cursor(file);
  while (seeks-- > 0) {
    size_t at = 0;
    bool found = false;
    if (random() % 2 == 0) {
      std::string key(entries.empty() ? "" : entries[random() % entries.size()].key);
      if (random() % 2 == 0) key.resize(random() % (key.size() + 2), '\xff');
      at = std::ranges::lower_bound(entries, key, {}, &Entry::key) - entries.begin();
      found = cursor.seek_key(key);
    } else {
      const uint64_t goal = before[random() % before.size()].keys + (random() % 3) - 1;
      at = std::ranges::upper_bound(before, goal, {}, &Totals::keys) - before.begin() - 1;
      found = cursor.seek_ordinal(goal);
    }
    for (size_t step = 0; step < 5; ++step, ++at, found = cursor.next()) {
      ASSERT_EQ(found, at < entries.size());
      if (!found) continue;
      if (file.is_indexed() && random() % 2 == 0) ASSERT_EQ(cursor.position(), before[at].bytes);
      ASSERT_TRUE(cursor.entry().key == entries[at].key);
      ASSERT_EQ(cursor.entry().lcp, step == 0 ? 0 : entries[at].lcp);
      ASSERT_EQ(cursor.ordinal(), before[at].keys);
    }
  }
}

TEST(IndexedFile, HotBlocksGiveTheSameKeysWithoutARead) {
  const KeyCounts counts = count_keys(awkward_keys(5, 900));
  const std::vector<Entry> entries = entries_of(counts);
  for (const auto& model : {KeyModel::none(), train(counts)}) {
    Stored stored = write(counts, {.tiny = true}, model);
    const KeyFile file = open(stored);
    const CachedReads cached;
    for (size_t turn = 0; turn < 5000; ++turn) {
      const size_t first = turn * 7 % 100;
      const std::string from(entries[first].key);
      const std::string to(entries[first + (turn % 9)].key);
      expect_entries(KeyFileCursor(file, from, to), {counts.find(from), counts.find(to)});
    }
    const size_t reads = stored.reads;
    for (int turn = 0; turn < 1000; ++turn) KeyFileCursor(file).next();
    EXPECT_LT(stored.reads - reads, 200);
  }
}

TEST(IndexedFile, SeeksAndScansAsOldVersionsDo) {
  for (size_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    KeyCounts counts = count_keys(awkward_keys(seed, seed * seed));
    if (seed % 7 == 1) counts["a"] = uint64_t{5} << 32;
    const auto model = seed % 10 == 9 ? train(counts) : KeyModel::none();
    Stored stored =
        write(counts, {.block_bytes = 200, .tiny = seed % 3 > 0}, seed % 5 == 3 ? nullptr : model);
    const KeyFile file = open(stored);
    file.check();
    EXPECT_EQ(file.key_model()->stored(), model->stored());
    expect_entries(KeyFileCursor(file), counts);
    expect_entries(KeyFileCursor(file, "\1", "b"), {counts.lower_bound("\1"), counts.lower_bound("b")});
    expect_seeks(file, counts, 200);
  }
}

TEST(IndexedFile, ALookUpReadsABlockAndAScanReadsAhead) {
  const KeyCounts counts = numbers(400'000);
  Stored stored = write(counts, {}, train(numbers(5000)));
  const KeyFile file = open(stored);
  file.key_model();
  const auto reads_of = [&](const auto& action) {
    stored.reads = 0;
    action();
    return stored.reads;
  };
  const auto look_up = [&] { EXPECT_TRUE(KeyFileCursor(file, counts.lower_bound("5")->first).next()); };
  EXPECT_EQ(reads_of(look_up), 2U);
  EXPECT_EQ(reads_of(look_up), 1U);
  EXPECT_LT(reads_of([&] { expect_entries(KeyFileCursor(file), counts); }), 10 + (stored.bytes.size() >> 15));
  expect_seeks(file, counts, 2000);
}

TEST(IndexedFile, LongPrefixesLeaveTheTopLevelSmall) {
  for (const size_t stem_bytes : {size_t{4096}, kMaxKeyBytes - 20}) {
    for (const size_t stems : {1, 8}) {
      KeyCounts counts;
      for (size_t stem = 0; stem < stems; ++stem)
        counts.merge(numbers((stem_bytes == 4096 ? 4000 : 24) / stems,
                             std::string(stem_bytes, static_cast<char>('a' + stem))));
      Stored stored = write(counts, {.codec = Codec::kNone});
      const KeyFile file = open(stored);
      EXPECT_LT(stored.bytes.size(), ((2 * stems + 1) * stem_bytes) + (30 * counts.size()) + 2000);
      EXPECT_LT(file.index().top().memory_bytes(), (2 * stem_bytes) + 2000);
      expect_seeks(file, counts, 40);
    }
  }
}

TEST(IndexedFile, StoredBlocksReadElsewhereButOnlyInTheirOrder) {
  const KeyCounts counts = count_keys(awkward_keys(4, 500));
  Stored stored = write(counts, {.tiny = true}, train(counts));
  const KeyFile file = open(stored);
  StoredBlockCursor blocks(file.index());
  ASSERT_TRUE(blocks.seek_ordinal(250));
  const IndexEntry first = blocks.entry();
  std::string sent(blocks.read());
  while (blocks.next()) sent += blocks.read();
  const auto cursor = [&] { return StretchCursor(file.key_model(), first.separator, first.ordinal, sent); };
  expect_entries(cursor(), {counts.lower_bound(first.separator), counts.end()});
  sent.erase(0, first.bytes);
  EXPECT_THROW(cursor().next(), Error);
}

bool is_refused(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.fault() == Fault::kCorrupt;
  }
  return false;
}

TEST(IndexedFile, NoticesAnyChangedByteAndAnyCut) {
  const KeyCounts counts = count_keys(awkward_keys(3, 100));
  const Stored sound = write(counts, {.tiny = true});
  for (size_t at = 0; at < sound.bytes.size(); ++at) {
    SCOPED_TRACE(at);
    Stored stored = sound;
    stored.bytes[at] = static_cast<char>(stored.bytes[at] ^ (1 << (at % 8)));
    ASSERT_TRUE(is_refused([&] { open(stored).check(); }));
    is_refused([&] { expect_entries(KeyFileCursor(open(stored)), counts); });  // or it is right
    stored.bytes.resize(at);
    ASSERT_TRUE(is_refused([&] { open(stored).check(); }));
  }
}

TEST(IndexedFile, NoticesDamageAnywhereIfItHasAModel) {
  const KeyCounts counts = generated_keys("urls", 100 << 10);
  const Stored sound = write(counts, {}, train(counts));
  for (size_t at = 0; at < sound.bytes.size(); at += sound.bytes.size() - at > 600 ? 101 : 1) {
    Stored stored = sound;
    stored.bytes[at] ^= 3;
    EXPECT_TRUE(is_refused([&] { open(stored).check(); })) << at;
    is_refused([&] { expect_entries(KeyFileCursor(open(stored)), counts); });
  }
}

// Expects the keys back, and returns the file's size over that of one with a run's quick blocks.
double share_with(const std::shared_ptr<const KeyModel>& model, const KeyCounts& counts) {
  Stored stored = write(counts, {}, model);
  const KeyFile file = open(stored);
  file.check();
  expect_entries(KeyFileCursor(file), counts);
  return static_cast<double>(stored.bytes.size()) /
         static_cast<double>(write(counts, {}, nullptr).bytes.size());
}

TEST(IndexedFile, HoldsWebKeysInFewerBytes) {
  for (const std::string_view kind : {"urls", "cdx", "captures"}) {
    const KeyCounts counts = generated_keys(kind, 6 << 20);
    EXPECT_LT(share_with(model_of(counts, 32 << 10), counts), 0.66) << kind;
  }
}

TEST(IndexedFile, HoldsAwkwardKeysAloneAndAsEndsOfCdxLines) {
  const KeyCounts familiar = generated_keys("captures", 200 << 10);
  const auto model = model_of(familiar, 32 << 10);
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const KeyCounts endings = count_keys(awkward_keys(seed, 300));
    share_with(model, endings);
    KeyCounts counts = familiar;
    for (auto line = familiar.begin(); const auto& [ending, count] : endings) {
      counts[line->first.substr(0, (seed * ending.size()) % 300) + ending.substr(0, 5000)] += count;
      if (++line == familiar.end()) break;
    }
    share_with(model, counts);
  }
}

TEST(IndexedFile, HugeKeysLeaveTheOthersPacked) {
  KeyCounts counts = generated_keys("urls", 3 << 20);
  const auto model = model_of(counts, 32 << 10);
  counts["https://m" + std::string(kMaxKeyBytes - 9, 'm')] = 1;
  std::string noise = "https://w";
  for (std::mt19937_64 random(1); noise.size() < 600'000;) noise += static_cast<char>(11 + (random() % 245));
  counts[noise] = 1;
  EXPECT_LT(share_with(model, counts), 0.85);
}

TEST(IndexedFile, NoticesASoundBlockInTheWrongPlace) {
  const auto write_letters = [](char last) {
    KeyCounts counts;
    for (char letter = 'a'; letter < 'j'; ++letter) counts[{letter, last}] = 1;
    return write(counts, {.codec = Codec::kNone, .tiny = true});
  };
  Stored stored = write_letters('1');
  const KeyFile file = open(stored);
  const size_t bytes = size_of_block(stored.bytes);
  stored.bytes.replace(0, bytes, write_letters('2').bytes, 0, bytes);
  EXPECT_TRUE(is_refused([&] { file.check(); }));
  stored.bytes.replace(bytes, bytes, write_letters('1').bytes, 0, bytes);
  EXPECT_TRUE(is_refused([&] { KeyFileCursor(file, "e").next(); }));
}

TEST(IndexedFile, ACursorThatFailedToReadSkipsNothingAfterASeek) {
  const KeyCounts counts = numbers(300);
  Stored stored = write(counts, {.tiny = true});
  const KeyFile file = open(stored);
  KeyFileCursor cursor(file);
  ASSERT_TRUE(cursor.seek_ordinal(0));
  const std::string sound = std::exchange(stored.bytes, {});
  ASSERT_TRUE(is_refused([&] { cursor.seek_ordinal(200); }));
  stored.bytes = sound;
  KeyCounts found;
  for (bool more = cursor.seek_ordinal(0); more; more = cursor.next())
    ++found[std::string(cursor.entry().key)];
  EXPECT_TRUE(found == counts) << found.size();
}

TEST(IndexedFile, AScanThatTriesAgainSkipsNothing) {
  const KeyCounts counts = numbers(300);
  Stored stored = write(counts, {.tiny = true});
  const KeyFile file = open(stored);
  KeyFileCursor cursor(file);
  for (const Entry& entry : entries_of(counts)) {
    const std::string sound = std::exchange(stored.bytes, {});
    const bool has_failed = is_refused([&] { cursor.next(); });
    stored.bytes = sound;
    ASSERT_TRUE(!has_failed || cursor.next());
    ASSERT_EQ(cursor.entry().key, entry.key);
    ASSERT_EQ(cursor.entry().lcp, entry.lcp);
  }
}

TEST(IndexedFile, RefusesAFooterThatCountsMoreKeysThanTheIndex) {
  Stored stored = write(numbers(12), {.tiny = true});
  key_file_layout::Footer footer{};
  const size_t at = stored.bytes.size() - sizeof footer;
  std::memcpy(&footer, &stored.bytes[at], sizeof footer);
  ++footer.keys;
  footer.checksum = checksum_of(footer, stored.bytes.substr(at - sizeof(uint64_t), sizeof(uint64_t)));
  stored.bytes.replace(at, sizeof footer, bytes_of(footer));
  ASSERT_EQ(open(stored).keys(), 13U);
  EXPECT_TRUE(is_refused([&] { open(stored).check(); }));
  EXPECT_TRUE(is_refused([&] { KeyFileCursor(open(stored)).seek_ordinal(12); }));
}

}  // namespace
}  // namespace prefixsort
