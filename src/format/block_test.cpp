#include <gtest/gtest.h>

#include <map>
#include <random>

#include "format/block_builder.h"
#include "format/block_iterator.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

using Keys = std::map<std::string, uint64_t>;
using Model = std::shared_ptr<const KeyModel>;
using Random = std::mt19937_64;
using KeyMaker = std::string (*)(Random&);

std::string letters(Random& random, size_t size, std::string_view alphabet) {
  std::string text;
  while (text.size() < size) text += alphabet[random() % alphabet.size()];
  return text;
}

std::string word(Random& random) {
  Random spelling(random() % (1 + random() % 300));
  return letters(spelling, 3 + spelling() % 7, "aeioubdklmnrst");
}

std::string path(Random& random) {
  std::string text;
  for (size_t words = 1 + random() % 7; words > 0; --words) text += "/-"[text.size() / 20 % 2] + word(random);
  return text;
}

std::string url(Random& random) {
  const std::string host = word(random);
  return "https://" + host + ".org" + path(random);
}

// Many share their URL, some their time too, and a few are cut short.
std::string cdx_line(Random& random) {
  Random page(random() % 1500);
  const std::string host = word(page);
  const std::string place = path(page);
  const std::string digest = letters(random, 32, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567");
  const uint64_t number = random();
  const std::string line =
      fmt::format("org,{0}){1} 2024010{2}120000 https://{0}.org{1} text/html 200 {3} {4}", host, place,
                  number % 7, digest, number % 99'991);
  return random() % 20 == 0 ? line.substr(0, random() % line.size()) : line;
}

std::string binary(Random& random) {
  std::string key(random() % 60, '\0');
  for (char& byte : key) byte = static_cast<char>(11 + random() % 255);
  return key;
}

std::string tiny(Random& random) { return letters(random, random() % 9, {"\0 a\xff", 4}); }
std::string deep(Random& random) { return std::string(4000, 'p') + path(random); }

constexpr std::array<KeyMaker, 5> kMakers = {url, cdx_line, binary, tiny, deep};

Keys make_keys(KeyMaker make, size_t count, uint64_t seed) {
  Random random(seed);
  Keys keys;
  for (; count > 0; --count) {
    uint64_t& repeats = keys[make(random)];
    repeats += random() % 100 == 0 ? UINT64_MAX >> random() % 64 : 1;
  }
  return keys;
}

std::vector<Entry> entries_of(const Keys& keys) {
  std::vector<Entry> entries;
  for (const auto& [key, count] : keys)
    entries.emplace_back(key, entries.empty() ? 0 : common_prefix(entries.back().key, key), count);
  return entries;
}

Model train(const Keys& keys, size_t max_bytes = 16 << 10) {
  KeySample sample;
  for (const Entry& entry : entries_of(keys)) sample.add(entry);
  return std::make_shared<const KeyModel>(KeyModel::train(sample, max_bytes));
}

const std::vector<Model>& models() {
  static const std::vector<Model> all = {KeyModel::none(), train(make_keys(url, 5000, 1)),
                                         train(make_keys(cdx_line, 5000, 2))};
  return all;
}

struct Block {
  std::string stored;
  std::vector<Entry> entries;
  std::string_view base() const { return entries[0].key.substr(0, entries[0].lcp); }
};

std::vector<Block> build(const Model& model, const Keys& keys, BlockScale size = BlockScale::kSmall) {
  BlockBuilder builder(model, size);
  std::vector<Block> blocks;
  for (const Entry& entry : entries_of(keys)) {
    if (builder.ends_before(entry)) builder.finish(blocks.back().stored);
    if (builder.empty()) blocks.emplace_back();
    builder.add(entry);
    blocks.back().entries.push_back(entry);
  }
  if (!builder.empty()) builder.finish(blocks.back().stored);
  return blocks;
}

size_t stored_bytes(const std::vector<Block>& blocks) {
  size_t bytes = 0;
  for (const Block& block : blocks) bytes += block.stored.size();
  return bytes;
}

auto fields_of(const Entry& entry) { return std::tuple(entry.key, entry.lcp, entry.count); }

void expect_scan(const Model& model, const std::vector<Block>& blocks) {
  BlockIterator iterator(model);
  for (const Block& block : blocks) {
    ASSERT_EQ(verify_block(block.stored + "more"), block.stored.size());
    ASSERT_LE(block.stored.size(), kMostBlockBytes);
    iterator.load(block.stored, iterator.entry().key);
    for (const Entry& entry : block.entries) {
      ASSERT_EQ(fields_of(iterator.entry()), fields_of(entry));
      ASSERT_EQ(iterator.next(), &entry != &block.entries.back());
    }
  }
}

void for_each_model_and_kind(const std::function<void(const Model&, const Keys&)>& check) {
  for (uint64_t seed = 10; const Model& model : models())
    for (const KeyMaker make : kMakers) check(model, make_keys(make, 1500, ++seed));
}

TEST(Block, AnyModelGivesAnyKeysBack) {
  for_each_model_and_kind([](const Model& model, const Keys& keys) {
    for (const BlockScale size : {BlockScale::kSmall, BlockScale::kLarge})
      expect_scan(model, build(model, keys, size));
  });
}

TEST(Block, SeeksAndMovesLikeAnArray) {
  for_each_model_and_kind([](const Model& model, const Keys& keys) {
    Random random(3);
    BlockIterator iterator(model);
    for (Block& block : build(model, keys)) {
      iterator.load(block.stored, block.base());
      std::vector<Entry>& entries = block.entries;
      entries[0].lcp = 0;
      ASSERT_EQ(iterator.entries(), entries.size());
      for (size_t number = entries.size(); number-- > 0;) {
        iterator.move_to(number);
        ASSERT_EQ(fields_of(iterator.entry()), fields_of(entries[number]));
        ASSERT_EQ(iterator.keys_before(number + 1) - iterator.keys_before(number), entries[number].count);
      }
      for (int turn = 0; turn < 100; ++turn) {
        iterator.move_to(random() % entries.size());
        ASSERT_EQ(fields_of(iterator.entry()), fields_of(entries[iterator.number()]));
        std::string key(entries[random() % entries.size()].key);
        if (random() % 2 == 0) key.resize(random() % (key.size() + 1));
        if (random() % 2 == 0) key += static_cast<char>(random());
        const size_t below = std::ranges::lower_bound(entries, key, {}, &Entry::key) - entries.begin();
        ASSERT_EQ(iterator.seek(key), below < entries.size());
        ASSERT_EQ(fields_of(iterator.entry()), fields_of(entries[std::min(below, entries.size() - 1)]));
        if (iterator.next()) ASSERT_EQ(fields_of(iterator.entry()), fields_of(entries[below + 1]));
      }
    }
  });
}

TEST(Block, AModelPaysOnItsOwnKeys) {
  for (const size_t kind : {0, 1}) {
    const Keys keys = make_keys(kMakers[kind], 3000, 4);
    EXPECT_LT(stored_bytes(build(models()[1 + kind], keys)),
              stored_bytes(build(KeyModel::none(), keys)) * 3 / 4);
  }
}

TEST(Block, AnAgedModelCostsLittle) {
  for (const KeyMaker make : {binary, tiny}) {
    const Keys keys = make_keys(make, 30'000, 5);
    EXPECT_LT(stored_bytes(build(models()[1], keys)), stored_bytes(build(KeyModel::none(), keys)) * 21 / 20);
  }
}

std::string noisy_tail(Random& random) {
  std::string key = word(random) + " 20240101 ";
  while (key.size() < 500) key += binary(random);
  return key;
}

std::string shared_tail(Random& random) {
  Random stem(random() % 5);
  return noisy_tail(stem) + path(random);
}

TEST(Block, AnUnfitTailCodeCostsLittle) {
  for (const KeyMaker make : {noisy_tail, shared_tail}) {
    const Keys keys = make_keys(make, 3000, 5);
    EXPECT_LT(stored_bytes(build(models()[2], keys)), stored_bytes(build(KeyModel::none(), keys)) * 6 / 5);
  }
}

TEST(Block, TextAndPackedTailsTakeTurnsAmongEqualHeads) {
  const KeyMaker mixed = [](Random& random) {
    std::string key = fmt::format("org,a)/ 2024010{}120000 https://a.org/ text/html 200 ", random() % 7);
    key += letters(random, 32, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") + " 1";
    if (random() % 100 == 0) key += noisy_tail(random);
    return key;
  };
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const Keys keys = make_keys(mixed, 5000, seed);
    expect_scan(models()[2], build(models()[2], keys));
  }
}

TEST(Block, PackedTailsAreTakenOverAsTheyAre) {
  const Model& model = models()[2];
  BlockIterator heads(model, BlockIterator::Gives::kHeads);
  BlockBuilder builder(model);
  size_t tails = 0;
  const Keys keys = make_keys(cdx_line, 2000, 6);
  for (const Block& block : build(model, keys)) {
    heads.load(block.stored, heads.entry().key);
    for (const Entry& entry : block.entries) {
      ASSERT_EQ(heads.whole_key(), entry.key);
      ASSERT_EQ(heads.entry().lcp, std::min<size_t>(entry.lcp, heads.entry().key.size()));
      tails += heads.entry().key.size() < entry.key.size() ? 1 : 0;
      builder.add(entry, heads.packed_tail());
      heads.next();
    }
    std::string again;
    builder.finish(again);
    ASSERT_TRUE(again == block.stored);
  }
  EXPECT_GT(tails, 1800);
}

TEST(Block, HoldsTheLongestKeys) {
  Random random(7);
  Keys keys = make_keys(cdx_line, 200, 7);
  for (std::string key : {"", "org,m)/ 20240101120000 "}) {
    while (key.size() < kMaxKeyBytes) key += binary(random);
    key.resize(kMaxKeyBytes - 1);
    keys[key] = keys[key + "a"] = keys[key + "b"] = 1;
  }
  for (const Model& model : models()) expect_scan(model, build(model, keys, BlockScale::kLarge));
}

TEST(Block, HoldsTheMostEntries) {
  Keys keys;
  for (int number = 0; number < 40'000; ++number)
    keys[fmt::format("{}{:05}", std::string(200, 'p'), number)] = UINT64_MAX;
  for (const Model& model : models()) expect_scan(model, build(model, keys, BlockScale::kLarge));
}

TEST(Block, EndsWhereTheSeparatorIsShort) {
  Random random(8);
  Keys keys;
  while (keys.size() < 300) {
    const std::string stem = letters(random, 4000, "abcdefgh");
    for (int leaf = 0; leaf < 5; ++leaf) ++keys[stem + path(random)];
  }
  for (const Block& block : build(models()[1], keys)) EXPECT_LT(block.base().size(), 10);
}

TEST(Block, RefusesALineEndInAKey) {
  BlockBuilder builder(KeyModel::none());
  builder.add({"a\nb"});
  std::string stored;
  EXPECT_THROW(builder.finish(stored), Error);
}

TEST(Block, DamageFailsTheChecksumAndNeverOverruns) {
  for_each_model_and_kind([](const Model& model, const Keys& keys) {
    Random random(9);
    const Block block = build(model, keys).front();
    EXPECT_THROW(verify_block(block.stored, 1), Error);
    EXPECT_THROW(size_of_block(block.stored.substr(0, block.stored.size() - 1)), Error);
    BlockIterator iterator(model);
    for (int round = 0; round < 200; ++round) {
      std::string damaged = block.stored;
      damaged[random() % (1 + (random() % damaged.size()))] ^= static_cast<char>(1 << random() % 8);
      EXPECT_THROW(verify_block(damaged), Error);
      try {
        iterator.load(damaged);
        iterator.seek(block.entries[random() % block.entries.size()].key);
        while (iterator.next()) EXPECT_LE(iterator.entry().lcp, iterator.entry().key.size());
      } catch (const Error& error) {
        EXPECT_EQ(error.fault(), Fault::kCorrupt);
      }
    }
  });
}

TEST(KeyModel, StaysWithinItsSizeAndIsRepeatable) {
  for (const KeyMaker make : {url, cdx_line}) {
    const Keys keys = make_keys(make, 3000, 10);
    for (const size_t max_bytes : {0, 600, 5000}) {
      const Model model = train(keys, max_bytes);
      EXPECT_LE(model->stored().size(), max_bytes);
      EXPECT_EQ(model->id(), train(keys, max_bytes)->id());
    }
  }
}

TEST(KeyModel, IsEmptyWhereItWouldNotHelp) {
  for (const Keys& keys : {Keys(), make_keys(url, 20, 11), make_keys(binary, 3000, 11)})
    EXPECT_EQ(train(keys)->id(), 0);
}

TEST(KeyModel, IsLoadedOnceAndCheckedAgainstItsId) {
  const Model model = train(make_keys(url, 2000, 12));
  EXPECT_THROW(KeyModel::cached(model->id(), [] { return models()[1]->stored(); }), Error);
  const Model first = KeyModel::cached(model->id(), [&] { return model->stored(); });
  EXPECT_EQ(KeyModel::cached(model->id(), nullptr), first);
}

}  // namespace
}  // namespace prefixsort
