#include <libdeflate.h>
#include <zstd.h>

#include <algorithm>
#include <span>
#include <thread>

#include "input/listing/listing.h"
#include "input/read_ahead.h"
#include "input/test_support.h"

namespace prefixsort {
namespace {

using std::string_literals::operator""s;

std::string gzip(std::string_view text) {
  libdeflate_compressor* compressor = libdeflate_alloc_compressor(1);
  std::string out(libdeflate_gzip_compress_bound(compressor, text.size()), '\0');
  out.resize(libdeflate_gzip_compress(compressor, text.data(), text.size(), out.data(), out.size()));
  libdeflate_free_compressor(compressor);
  return out;
}

std::string zstd(std::string_view text) {
  ZSTD_CCtx* context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, 1);
  std::string out(ZSTD_compressBound(text.size()), '\0');
  out.resize(ZSTD_compress2(context, out.data(), out.size(), text.data(), text.size()));
  ZSTD_freeCCtx(context);
  return out;
}

class CompressionTest : public InputTest {
 protected:
  std::string read(std::string_view bytes, const std::string& name = "keys") {
    return read_all(open_files({write(name, bytes)}));
  }
};

TEST_F(CompressionTest, MembersAndFramesMayEndAnywhereOrBeEmpty) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    const std::string text = random_lines(random, random() % (seed < 4 ? 4'000'000 : 5000));
    const auto pack = seed % 2 == 0 ? gzip : zstd;
    std::string packed = pack("");
    for (size_t at = 0; at < text.size();) {
      const size_t size = random() % 4 == 0 ? 0 : 1 + random() % text.size();
      packed += pack(std::string_view(text).substr(at, size));
      at += size;
    }
    ASSERT_TRUE(read(packed) == with_last_line_end(text)) << "seed " << seed;
  }
}

TEST_F(CompressionTest, EveryCutIsRefused) {
  for (const auto& [pack, name] : {std::pair{&gzip, "x.gz"}, std::pair{&zstd, "x.zst"}}) {
    const std::string first = pack("one\ntwo\n");
    const std::string packed = first + pack("three\nfour\n");
    for (size_t size = 1; size < packed.size(); ++size)
      if (size != first.size()) expect_refusal(name, [&] { read(packed.substr(0, size), name); });
  }
}

TEST_F(CompressionTest, AFlippedBitNeverChangesTheKeys) {
  const std::string text = "com,example)/a\ncom,example)/b\ncom,example)/c\n";
  for (const auto& [pack, name] : {std::pair{&gzip, "x.gz"}, std::pair{&zstd, "x.zst"}}) {
    for (size_t bit = 0; bit < 8 * pack(text).size(); ++bit) {
      std::string packed = pack(text);
      packed[bit / 8] = static_cast<char>(packed[bit / 8] ^ (1 << bit % 8));
      try {
        EXPECT_EQ(read(packed, name), text) << name << ", bit " << bit;
      } catch (const Error& error) {
        EXPECT_EQ(error.fault(), Fault::kBadInput);
      }
    }
  }
}

TEST_F(CompressionTest, OnlyZerosMayFollowTheLastMember) {
  EXPECT_EQ(read(gzip("a\n") + std::string(512, '\0')), "a\n");
  expect_refusal("member 2", [&] { read(gzip("a\n") + "plain text\n"); });
  expect_refusal("member 2", [&] { read(gzip("a\n") + std::string(512, '\0') + gzip("b\n")); });
  expect_refusal("frame 2", [&] { read(zstd("a\n") + "plain text\n"); });
}

TEST_F(CompressionTest, BinaryKeysThatStartLikeGzipArePlain) {
  for (const std::string& text : {"\x1f\x8b\n"s, "\x1f\x8bzzzzzzzzzz\n"s, "\x1f\x8b\x08\x01zzzzzzzz\n"s})
    EXPECT_EQ(read(text), text);
  EXPECT_EQ(read("a\nb\n", "unpacked.gz"), "a\nb\n");
}

TEST_F(CompressionTest, GzipMayHaveAnyEffortAndSystemByte) {
  std::mt19937_64 random(1);
  for (const std::string& text : {""s, "a\n"s, random_lines(random, 50'000) + '\n'}) {
    for (int value = 0; value < 512; ++value) {
      std::string packed = gzip(text);
      packed[8 + (value / 256)] = static_cast<char>(value);
      ASSERT_TRUE(read(packed) == text) << value;
    }
  }
}

TEST_F(CompressionTest, ASkippableFrameMayComeFirst) {
  EXPECT_EQ(read("\x50\x2a\x4d\x18\x02\0\0\0xy"s + zstd("a\n")), "a\n");
}

TEST_F(CompressionTest, AWindowIsRefusedOnlyOnceItFillsPastTheLimit) {
  // Blocks of 128 KiB of LFs, in a frame that does not state its size.
  const auto frame = [](int window_log, int blocks) {
    std::string bytes = "\x28\xb5\x2f\xfd\0"s + static_cast<char>((window_log - 10) << 3);
    for (int i = 0; i < blocks; ++i) bytes += "\x02\0\x10\n"s;
    return bytes + "\x11\0\0k\n"s;
  };
  const auto read_within_1_mib = [&](const std::string& bytes) {
    return read_all(open_files({write("x", bytes)}), {.max_window_bytes = 1 << 20}).size();
  };
  EXPECT_EQ(read_within_1_mib(frame(20, 16)), (2 << 20) + 2);
  EXPECT_EQ(read_within_1_mib(frame(31, 4) + frame(27, 4) + frame(20, 16)), (3 << 20) + 6);
  expect_refusal("x needs a zstd window of 128 MiB, and the limit here is 1.00 MiB",
                 [&] { read_within_1_mib(frame(27, 9)); });
}

TEST_F(CompressionTest, RandomBinaryKeysAreNeverTakenForAnotherFormat) {
  std::mt19937_64 random(1);
  for (const std::string& start : {""s, "\xff\xfe"s, "\xfe\xff"s, "x\x9c"s, "x^"s, "x\x01"s, "BZh9"s,
                                   "\xfd\x37zXZ"s, "\x1f\x9d\x90"s, "<html>"s, "PAR1"s}) {
    for (int i = 0; i < 300; ++i) {
      std::string text = start;
      for (size_t size = 200 + (random() % 5000); text.size() < size;) text += static_cast<char>(random());
      ASSERT_TRUE(read(i % 2 == 0 ? text : gzip(text)) == with_last_line_end(text)) << start << i;
    }
  }
}

TEST_F(CompressionTest, AChunksKeysMayLookLikeAnything) {
  for (const std::string& text : {gzip("a\n") + "\n", "<!DOCTYPE html>\n"s}) {
    std::optional piece = InputPiece{.file = File::open(write("chunk", zstd(text))), .is_chunk = true};
    EXPECT_EQ(read_all([&] { return std::exchange(piece, std::nullopt); }), text);
  }
}

TEST_F(CompressionTest, SiblingsReadEachLineOnceAndLeaveZstdToTheFirstReader) {
  for (const size_t first_zstd : {0, 25, 40}) {
    std::vector<Path> paths;
    std::string expected;
    for (size_t i = 0; i < 40; ++i) {
      const std::string lines = std::string(40'000, static_cast<char>('A' + i)) + '\n';
      const std::string text = lines + " CDX N\n";
      paths.push_back(write(std::to_string(i), i == first_zstd ? zstd(text)
                                               : i % 3 == 0    ? text
                                                               : gzip(text)));
      expected += lines;
    }
    size_t headers = 0;
    LineReader first(read_ahead(open_files(paths), {1 << 20, true, true}),
                     {.take_header = [&](auto) { ++headers; }});
    std::array<std::string, 4> texts;
    const auto drain = [](LineReader& reader, std::string& text) {
      std::string buffer(kMaxKeyBytes + 1, '\0');
      while (const size_t size = reader.read(buffer.data(), buffer.size())) text.append(buffer, 0, size);
    };
    {
      std::vector<std::jthread> threads;
      for (std::string& text : std::span(texts).subspan(1)) {
        threads.emplace_back([&] {
          LineReader sibling(LineReader::SiblingOf{first});
          drain(sibling, text);
        });
      }
    }
    drain(first, texts[0]);
    EXPECT_EQ(texts[0].size(), (40 - first_zstd) * 40'001);
    std::string all = texts[0] + texts[1] + texts[2] + texts[3];
    std::ranges::sort(all);
    std::ranges::sort(expected);
    EXPECT_TRUE(all == expected);
    EXPECT_EQ(headers, 40);
  }
}

TEST_F(CompressionTest, ALongKeyIsNamedByItsUnpackedLine) {
  const std::string text = std::string(1000, '\n') + std::string(kMaxKeyBytes + 1, 'k');
  expect_refusal("keys, line 1001:", [&] { read(gzip(text)); });
}

TEST_F(CompressionTest, AFileBelongsToTheShareWhereItStarts) {
  write("a", gzip("1\n2\n"));
  const Listing listing({folder_ / "*"}, {folder_}, folder_);
  EXPECT_EQ(read_all(listing.shares({0}, 1000)), "1\n2\n");
  EXPECT_EQ(read_all(listing.shares({1, 2, 4, 999}, 1000)), "");
}

}  // namespace
}  // namespace prefixsort
