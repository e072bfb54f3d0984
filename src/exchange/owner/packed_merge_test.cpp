// An owner keeps slices and tails packed for as long as it can.

#include "exchange/test_exchange.h"
#include "format/key_model_codes.h"

namespace prefixsort {
namespace {

Totals totals_of(const KeyCounts& keys) {
  Totals totals;
  for (const auto& [key, count] : keys) totals.add(key, count);
  return totals;
}

void expect_whole_merge(const Origins& origins, const std::shared_ptr<const KeyModel>& model, uint64_t seed) {
  SCOPED_TRACE(seed);
  TestExchange exchange(origins, seed);
  exchange.options.packing = {.model = model, .whole_keys = true};
  exchange.pack_runs(origins, {}, false);
  const auto pulled = exchange.pull();
  const KeyCounts keys = keys_within(origins);
  expect_entries(KeyFileCursor(*pulled.segment), keys);
  EXPECT_EQ(to_totals(pulled.metadata.read()), totals_of(keys));
}

// A key that repeats earns for all of its bytes, so that its slice goes whole.
TEST(PackedMerge, TakesBlocksFromFewOriginsOrFromGroupsOfMany) {
  const KeyCounts keys = generated_keys("urls", 300'000);
  const auto model = model_of(keys);
  for (uint64_t seed = 0; seed < 6; ++seed) {
    std::mt19937_64 random(seed);
    Origins origins(seed < 4 ? 3 : 130);
    for (const auto& [key, count] : keys) {
      for (size_t left = 1 + (random() % 2); left > 0; --left) origins[random() % origins.size()][key] += 3;
    }
    expect_whole_merge(origins, model, seed);
  }
}

// Twins part at any byte, so the merge's longer LCPs cut every kind of field at every place.
TEST(PackedMerge, TakesOverFieldsThatAreCutAnywhere) {
  const KeyCounts keys = generated_keys("urls", 300'000);
  const auto model = model_of(keys);
  ASSERT_FALSE(model->codes().word_model().lexicon.has_copies);
  constexpr std::array<std::string_view, 5> kAlphabets = {"0123456789", "0123456789abcdef", "aZ09-_",
                                                          "%2F/?&=", "x\xff\1 y"};
  for (uint64_t seed = 0; seed < 9; ++seed) {
    cpu_level = std::min(best_cpu_level(), static_cast<CpuLevel>(seed % 4));
    std::mt19937_64 random(seed);
    Origins origins(2 + (seed / 3));
    for (const auto& [url, count] : keys) {
      std::string key = url;
      for (int left = 4; left > 0; --left) {
        origins[random() % origins.size()][key] += 3;
        const std::string_view alphabet = kAlphabets[random() % kAlphabets.size()];
        std::string added(random() % (random() % 16 == 0 ? 150 : 4), 0);
        for (char& byte : added) byte = alphabet[random() % alphabet.size()];
        const size_t place = random() % (key.size() + 1);
        key.replace(place, random() % 8 == 0 ? key.size() : 0, added);
      }
    }
    expect_whole_merge(origins, model, seed);
  }
  cpu_level = best_cpu_level();
}

// Noise turns some blocks to text, so that lines with one head come both whole and as heads.
TEST(PackedMerge, OrdersLinesWithOneHeadByTheirTails) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    Origins origins(3);
    for (int left = 200; left > 0; --left) {
      std::string key =
          fmt::format("org,example)/{} 20240101120000 http://example.org/{} ", random() % 12, random() % 9);
      if (random() % 4 < seed % 3) key += random_text(random, 900);
      origins[random() % origins.size()][key] += 3;
    }
    expect_whole_merge(origins, cdx_model(), seed);
  }
}

// The planted bug: a tail is packed with one wrong letter. The leader then finds that the digests differ.
TEST(PackedMerge, ASegmentsDigestIsThatOfItsStoredBytes) {
  const std::string head = "org,example)/a 20240101120000 ";
  ByteBuffer room;
  ByteBuffer tail;
  cdx_model()->codes().tails->pack(with_padding(std::string_view(head + "stored"), room), head.size(), tail);
  TestFolder folder;
  SpillBudget budget{.free_bytes = 1 << 20};
  Scratch scratch(budget);
  SpillBuffer tails(scratch);
  TailRecord{0, Padded(tail.view())}.write(tails);
  tails.seal();
  SegmentWriter::Options options{.model = cdx_model()};
  options.layout.set_part_bytes(100);
  SegmentWriter writer(File::create(folder.new_path()), options);
  writer.take_over_tails(tails, *cdx_model());
  writer.add(0, head + "storey", 1);
  EXPECT_EQ(to_totals(writer.finish({}).read()), totals_of({{head + "stored", 1}}));
}

}  // namespace
}  // namespace prefixsort
