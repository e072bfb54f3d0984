#include "mirror/tight_copy.h"

#include "format/text_model.h"
#include "format/tight_block.h"
#include "gen/test_keys.h"
#include "mirror/test_origins.h"

namespace prefixsort {
namespace {

std::unique_ptr<TextModel> train_on(const KeyFile& segment, size_t model_bytes = 32 << 10) {
  std::string sample;
  sample_segment(segment, 1 << 20, sample);
  return std::make_unique<TextModel>(TextModel::train(sample, model_bytes));
}

template <typename Cursor>
std::vector<std::tuple<std::string, uint32_t, uint64_t, uint64_t>> entries_in(Cursor keys) {
  std::vector<std::tuple<std::string, uint32_t, uint64_t, uint64_t>> entries;
  while (keys.next())
    entries.emplace_back(keys.entry().key, keys.entry().lcp, keys.entry().count, keys.ordinal());
  return entries;
}

struct Mirror {
  explicit Mirror(const Origins& origins, uint64_t seed = 2)
      : exchange(origins, seed), segment(exchange.pull().segment) {}

  // Expects every reader to find the same in both. Returns the copy's size over the segment's.
  double copy_with(const TextModel& model) {
    write_tight_copy(*segment, model, File::create(path), [] {});
    const KeyFile copy(File::open(path));
    copy.check();
    EXPECT_TRUE(copy.is_tight());
    EXPECT_EQ(copy.keys(), segment->keys());
    const auto expected = entries_in(KeyFileCursor(*segment));
    EXPECT_TRUE(entries_in(KeyFileCursor(copy)) == expected);
    std::string blocks;
    for (uint64_t block = 0; block < copy.blocks(); ++block) copy.read_block(block, blocks);
    EXPECT_TRUE(entries_in(BlockCursor(blocks)) == expected);
    for (uint64_t block = 0; block < copy.blocks(); ++block)
      EXPECT_TRUE(copy.first_key(block) == segment->first_key(block));
    for (const Section section : kSections) {
      EXPECT_EQ(copy.records(section), segment->records(section));
      for (uint64_t number = 0; number < segment->records(section); ++number)
        EXPECT_TRUE(copy.record(section, number) == segment->record(section, number));
    }
    EXPECT_TRUE(copy.model()->stored() == model.stored());
    return static_cast<double>(file_size(path)) / static_cast<double>(file_size(segment->path()));
  }

  TestExchange exchange;
  std::unique_ptr<KeyFile> segment;
  Path path = exchange.folder.new_path();
};

TEST(TightCopy, HoldsWebKeysInFewerBytes) {
  for (const std::string_view kind : {"urls", "cdx", "captures"}) {
    Mirror mirror(deal(generated_lines(kind, 6 << 20), 4));
    const auto model = train_on(*mirror.segment);
    const double share = mirror.copy_with(*model);
    EXPECT_LT(share, 0.66) << kind;
    EXPECT_NEAR(estimate_tight_share(*mirror.segment, *model), share, 0.1) << kind;
  }
}

TEST(TightCopy, HoldsAwkwardKeysAloneAndAmongOthers) {
  const std::string familiar = generated_lines("captures", 200 << 10);
  const auto model = train_on(*Mirror(deal(familiar, 1)).segment);
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Origins origins = awkward_origins(seed);
    Mirror(origins, seed).copy_with(*model);
    // As ends of lines that are folded.
    const KeyCounts endings = keys_within(origins);
    origins = deal(familiar, 1);
    auto line = origins[0].begin();
    origins.emplace_back();
    for (const auto& [ending, count] : endings) {
      origins[1][line->first.substr(0, (seed * ending.size()) % 300) + ending.substr(0, 5000)] += count;
      if (++line == origins[0].end()) break;
    }
    Mirror(origins, seed).copy_with(*model);
  }
}

TEST(TightCopy, LeavesOnlyBlocksWithHugeKeysAsTheyAre) {
  std::mt19937_64 random(1);
  Origins origins = deal(generated_lines("urls", 3 << 20), 2);
  const auto model = train_on(*Mirror(origins).segment);
  origins[1]["https://m" + std::string(kMaxKeyBytes - 9, 'm')] = 1;
  origins[0]["https://w" + random_text(random, 600'000)] = 1;
  EXPECT_LT(Mirror(origins).copy_with(*model), 0.85);
}

// Past the block's own checksum, as a faulty codec would be.
TEST(TightCopy, NeverGivesWrongKeys) {
  const Mirror mirror(deal(generated_lines("captures", 100 << 10), 3));
  const auto model = train_on(*mirror.segment);
  std::string buffer;
  std::string tight;
  append_tightened(mirror.segment->view_block(1, buffer), *model, tight);
  ASSERT_TRUE(is_tight_block(tight));
  const auto expected = entries_in(BlockCursor(mirror.segment->view_block(1, buffer)));
  ASSERT_TRUE(parts_of(tight).first_key.starts_with('\n'));
  for (size_t bit = 8 * kBlockHeaderBytes; bit < 8 * tight.size(); bit += 7) {
    std::string damaged = tight;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    try {
      append_loosened(damaged, *model, Codec::kNone, buffer.erase());
      EXPECT_TRUE(entries_in(BlockCursor(buffer)) == expected) << bit;
    } catch (const Error& error) {
      EXPECT_EQ(error.fault(), Fault::kCorrupt);
    }
  }
}

TEST(TightCopy, TheCheckFindsDamageAnywhere) {
  Mirror mirror(deal(generated_lines("urls", 100 << 10), 3));
  mirror.copy_with(*train_on(*mirror.segment));
  const std::string sound = read_file(mirror.path);
  for (size_t at = 0; at < sound.size(); at += sound.size() - at > 600 ? 101 : 1) {
    std::string damaged = sound;
    damaged[at] ^= 3;  // which also turns version 2 into 1
    File::create(mirror.path).write_at(0, damaged);
    EXPECT_THROW(KeyFile(File::open(mirror.path)).check(), Error) << at;
  }
}

// Tight files are kept for years, so the text model must go on reading them as it does today. This one has
// phrases, folds, copies, identifiers and spelled words. Never write it anew.
TEST(TightCopy, ReadsAFileOfVersion2) {
#pragma clang diagnostic ignored "-Wc23-extensions"
  static constexpr unsigned char kStored[] = {
  // NOLINT(*-avoid-c-arrays): its size is the file's
#embed "test_tight_file.bin"
  };
  TestFolder folder;
  const Path path = folder.new_path();
  File::create(path).write_at(0, {reinterpret_cast<const char*>(kStored), sizeof kStored});
  const KeyFile file(File::open(path));
  Totals totals;
  for (KeyFileCursor keys(file); keys.next();) totals.add(keys.entry().key, keys.entry().count);
  EXPECT_TRUE(file.is_tight());
  EXPECT_EQ(totals, (Totals{411, 111350, 0xfb8231fe25d128c2}));
}

}  // namespace
}  // namespace prefixsort
