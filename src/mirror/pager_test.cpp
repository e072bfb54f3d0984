#include "exchange/test_exchange.h"
#include "format/text_model.h"
#include "gen/test_keys.h"
#include "load/chunk_file.h"
#include "mirror/chunk_pager.h"
#include "mirror/segment_pager.h"
#include "mirror/test_origins.h"
#include "mirror/tight_copy.h"

namespace prefixsort {
namespace {

using Restore = std::function<std::string(std::string_view page)>;

// Expects each page to give its stretch back, and returns the bytes sent. Now and then bytes go as stored.
uint64_t copy(const File& file, Pager& pager, const Restore& restore, uint64_t stored_bytes = 0) {
  uint64_t sent_bytes = 0;
  for (uint64_t offset = 0, turn = 0; offset < file.size(); ++turn) {
    const CopyPage stretch =
        stored_bytes > 0 && turn % 3 == 2 ? CopyPage{offset + stored_bytes} : pager.page_at(offset);
    const uint64_t end = std::min(stretch.end, file.size());
    EXPECT_GT(end, offset);
    if (!stretch.repacked.empty())
      EXPECT_TRUE(restore(stretch.repacked) == file.read_at(offset, end - offset));
    sent_bytes += stretch.repacked.empty() ? end - offset : stretch.repacked.size();
    offset = end;
  }
  return sent_bytes;
}

// A segment, and a target that has the runs of its first source.
struct Mirror {
  Mirror(const Origins& origins, uint64_t seed) : exchange(origins, seed), known(origins.size()) {
    exchange.layout.set_unique(seed % 4 == 3);
    pulled = exchange.pull({exchange.source_set.back()});
    known.front() = true;
  }

  File file() const { return File::open(pulled.segment->path()); }
  uint64_t send(const TextModel* model = nullptr, uint64_t stored_bytes = 0) {
    SegmentPager pager(file(), known, model);
    const auto restore = [&](std::string_view page) {
      return restore_blocks(page, model, exchange.sources.front());
    };
    return copy(file(), pager, restore, stored_bytes);
  }
  void hold_recovery() {
    exchange.sources.front().push_back(std::move(pulled.recovery));
    known.back() = true;
  }

  TestExchange exchange;
  TestExchange::Pulled pulled;
  std::vector<bool> known;
};

TEST(SegmentPager, RestoresAwkwardKeysByteForByte) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Mirror mirror(awkward_origins(seed), seed);
    mirror.send();
    mirror.hold_recovery();
    mirror.send();
  }
}

TEST(SegmentPager, SavesBytesByTheModelAndByKeysThatTheTargetHas) {
  for (const std::string_view kind : {"urls", "cdx"}) {
    Mirror mirror(deal(generated_lines(kind, 6 << 20), 4), 2);
    std::string sample;
    sample_segment(*mirror.pulled.segment, 1 << 20, sample);
    const TextModel model(TextModel::train(sample, 32 << 10));
    const uint64_t without_model = mirror.send();
    EXPECT_LT(without_model, mirror.file().size() * 8 / 10);
    const uint64_t with_model = mirror.send(&model);
    EXPECT_LT(with_model, without_model * 9 / 10);
    mirror.hold_recovery();
    EXPECT_LT(mirror.send(&model), with_model * 8 / 10);
    mirror.send(&model, 40 << 10);
  }
}

TEST(SegmentPager, LeavesOnlyBlocksWithHugeKeysAsStored) {
  std::mt19937_64 random(1);
  Origins origins = deal(generated_lines("urls", 1 << 20), 2);
  origins[1]["https://m" + std::string(kMaxKeyBytes - 9, 'm')] = 1;
  origins[0]["https://w" + random_text(random, 600'000)] = 1;
  Mirror mirror(origins, 2);
  const uint64_t sent_bytes = mirror.send();
  EXPECT_GT(sent_bytes, 600'000U);
  EXPECT_LT(sent_bytes, mirror.file().size() - 50'000);
}

TEST(SegmentPager, NeverRestoresWrongBytes) {
  Mirror mirror(deal(generated_lines("urls", 8 << 10), 3), 2);
  const CopyPage stretch = SegmentPager(mirror.file(), mirror.known, nullptr).page_at(0);
  const std::string stored = mirror.file().read_at(0, stretch.end);
  EXPECT_THROW(restore_blocks(stretch.repacked, nullptr, {}), Error);
  EXPECT_THROW(restore_blocks(stretch.repacked, nullptr, mirror.exchange.sources[1]), Error);
  // The first byte is the size of the list of blocks. Without any, the seal finds the file wrong.
  for (size_t bit = 8; bit < 8 * stretch.repacked.size(); bit += 3) {
    std::string damaged = stretch.repacked;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    try {
      EXPECT_TRUE(restore_blocks(damaged, nullptr, mirror.exchange.sources.front()) == stored) << bit;
    } catch (const Error& error) {
      EXPECT_EQ(error.fault(), Fault::kCorrupt);
    }
  }
}

TEST(ChunkPager, RestoresFramesByteForByteFromFewerBytes) {
  const TestFolder folder;
  const std::string text = generated_lines("cdx", 3 << 20);
  ChunkFile chunk(folder.path());
  for (size_t at = 0; at < text.size();) {
    const size_t end = text.find('\n', std::min(at + 300'000, text.size() - 1)) + 1;
    chunk.add(text.substr(at, end - at));
    at = end;
  }
  chunk.add(as_lines(awkward_keys(1, 500)));
  std::string sample;
  sample_chunk(chunk.file(), 1 << 20, sample);
  const TextModel model(TextModel::train(sample, 32 << 10));
  const auto reopened = [&] { return File(::dup(chunk.file().descriptor()), "a chunk"); };
  const auto restore = [&](std::string_view page) { return restore_frame(page, &model); };
  ChunkPager all(reopened(), &model);
  EXPECT_LT(copy(chunk.file(), all, restore), chunk.file().size() * 8 / 10);
  ChunkPager some(reopened(), &model);
  copy(chunk.file(), some, restore, 200'000);

  std::string damaged = ChunkPager(reopened(), &model).page_at(0).repacked;
  ++damaged[damaged.size() / 2];
  EXPECT_THROW(restore(damaged), Error);
}

}  // namespace
}  // namespace prefixsort
