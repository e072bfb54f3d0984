#include "tails/tail_code.h"

#include <fmt/chrono.h>
#include <gtest/gtest.h>
#include <zstd.h>

#include <random>

#include "base/cpu.h"
#include "tails/tail_column.h"

namespace prefixsort {
namespace {

using Lines = std::vector<std::string>;

// Its padding is what would mislead most, and ends where a sanitizer notices.
class PaddedCopy {
 public:
  explicit PaddedCopy(std::string_view text, char padding = '/')
      : bytes_(text.size() + kPaddingBytes, padding) {
    std::ranges::copy(text, bytes_.begin());
  }
  Padded view() const { return Padded({bytes_.data(), bytes_.size() - kPaddingBytes}); }

 private:
  std::vector<char> bytes_;
};

enum Layout : uint8_t { kCrawl, kRecorder, kElevenColumns, kNineColumns, kMixed };

class Maker {
 public:
  explicit Maker(uint64_t seed, time_t start = 1'700'000'000) : random_(seed), start_(start) {}

  size_t below(size_t end) { return random_() % end; }
  std::string text(std::string_view alphabet, size_t size) {
    std::string text(size, ' ');
    for (char& byte : text) byte = alphabet[below(alphabet.size())];
    return text;
  }

  Lines lines(Layout layout, size_t count) {
    Lines lines(count);
    for (std::string& one : lines) one = line(layout == kMixed ? static_cast<Layout>(below(kMixed)) : layout);
    return lines;
  }

  std::string damaged(std::string bytes) {
    for (size_t changes = 1 + below(3); changes > 0 && !bytes.empty(); --changes) {
      const std::array<std::string, 4> pieces = {text(" \"{},:/)09azAZ", 1),
                                                 std::string(1, static_cast<char>(random_())),
                                                 bytes.substr(below(bytes.size()), below(80)), ""};
      bytes.replace(below(bytes.size()), below(8) == 0 ? below(60) : 1, pieces[below(4)]);
    }
    return bytes;
  }

 private:
  static std::string stamp(time_t time) { return fmt::format("{:%Y%m%d%H%M%S}", fmt::gmtime(time)); }

  std::string line(Layout layout) {
    const std::string host = text("abcdefgh", 3 + below(8));
    const std::string path = "/" + text("abcdefghijklmnopqrstuvwxyz/-0", 40 + below(60));
    const std::string first = "a=" + text("abcdefghij", 20);
    const std::string second = "b=" + text("0123456789", 20);
    const size_t change = below(8);
    std::string cased = path;
    if (change == 0) cased[1] = static_cast<char>(std::toupper(cased[1]));
    const std::string url =
        fmt::format("{}{}.org{}{}?{}&{}{}", below(2) == 0 ? "https://www." : "http://", host,
                    change == 1 || change == 2 ? ":8080" : "", cased, change == 3 ? second : first,
                    change == 3 ? first : second, change == 4 ? "/" : "");
    const auto opened =
        start_ + static_cast<time_t>(layout == kCrawl ? below(40) * 86413 : below(10'000'000));
    const std::string head = fmt::format("org,{}{}){}?{}&{} {} ", host, change == 1 ? ":8080" : "", path,
                                         first, second, stamp(opened + static_cast<time_t>(below(4000))));
    const std::string digest = text("ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", 32);
    const char* const mime = below(4) == 0 ? "image/png" : "text/html";
    const size_t length = below(60'000);
    const size_t offset = below(1'000'000'000);
    if (layout == kCrawl) {
      return head +
             fmt::format(R"({{"url": "{}", "mime": "{}", "status": "200", "digest": "{}", "length": "{}", )"
                         R"("offset": "{}", "filename": "segments/{}/MAIN-{}-{}-{:05}.warc.gz"{}}})",
                         url, mime, digest, length, offset, opened * 7, stamp(opened), stamp(opened + 10800),
                         below(900), change % 2 == 0 ? R"(, "charset": "UTF-8")" : "");
    }
    if (layout == kRecorder) {
      const std::string hex = text("0123456789abcdef", 44);
      return head +
             fmt::format(
                 R"({{"url":"{}","digest":"sha1:{}","length":{},"offset":{},"file":"rec-{}-{}.warc"}})", url,
                 hex.substr(0, 40), length, offset, stamp(opened), hex.substr(40));
    }
    return head + fmt::format("{0} {1} 200 {2} - {3}{4} JOB-{5}/JOB-{5}-{6}.warc.gz", url, mime, digest,
                              layout == kElevenColumns ? fmt::format("- {} ", length) : "", offset,
                              10000 + below(60000), stamp(opened));
  }

  std::mt19937_64 random_;
  time_t start_;
};

std::string train(const Lines& lines, size_t most_bytes = 64 << 10) {
  return TailCode::train(std::vector<std::string_view>(lines.begin(), lines.end()), most_bytes);
}

std::optional<size_t> split(std::string_view key) { return TailCode::split(PaddedCopy(key, ' ').view()); }
std::string head_of(const std::string& key) { return key.substr(0, split(key).value_or(0)); }

std::string pack(const TailCode& code, const std::string& key, char padding = '/') {
  ByteBuffer packed;
  code.pack(PaddedCopy(key, padding).view(), head_of(key).size(), packed);
  return std::string(packed.view());
}

std::string unpack(const TailCode& code, std::string_view head, std::string_view packed) {
  ByteBuffer key;
  code.unpack(PaddedCopy(head, '7').view(), PaddedCopy(packed, '\xff').view(), key);
  return std::string(key.view());
}

// Returns the mean size of the packed tails.
size_t round_trip(const TailCode& code, const Lines& keys) {
  size_t bytes = 0;
  for (const std::string& key : keys) {
    if (!split(key)) continue;
    const std::string packed = pack(code, key);
    EXPECT_TRUE(unpack(code, head_of(key), packed) == key) << key.substr(0, 1000);
    EXPECT_TRUE(pack(code, key, '{') == packed) << key.substr(0, 1000);
    bytes += packed.size();
  }
  return bytes / keys.size();
}

std::string write_column(const TailCode& code, TailColumnWriter& writer, const Lines& keys) {
  for (const std::string& key : keys) writer.add(PaddedCopy(pack(code, key)).view());
  std::string column;
  writer.finish(column);
  return column;
}

bool is_refused(auto work) {
  try {
    work();
    return false;
  } catch (const Error& error) {
    EXPECT_EQ(error.fault(), Fault::kCorrupt);
    return true;
  }
}

const TailCode& mixed_code() {
  static const TailCode code(train(Maker(1).lines(kMixed, 2000)));
  return code;
}

TEST(TailCode, OnlyTheHeadDecidesWhereAKeyIsSplit) {
  EXPECT_EQ(split("a)/ 2025 b c"), 9);
  EXPECT_EQ(split("a)/ 2025 "), 9);
  EXPECT_EQ(split("a)/ 2025"), std::nullopt);
  EXPECT_EQ(split("not a capture"), std::nullopt);
  Maker maker(1);
  for (int i = 0; i < 5000; ++i) {
    const std::string key = maker.text(" 1a", maker.below(8));
    EXPECT_EQ(TailCode::has_tail(PaddedCopy(key).view()), split(key) == key.size());
    if (split(key)) EXPECT_EQ(split(head_of(key) + maker.text(" 1a", maker.below(4))), split(key));
  }
}

// A line's digest, numbers and name hold about 30 bytes of chance.
TEST(TailCode, LearnsEachLayoutWithinAnyCap) {
  for (const Layout layout : {kCrawl, kRecorder, kElevenColumns, kNineColumns, kMixed}) {
    for (const size_t most_bytes : {2 << 10, 256 << 10}) {
      const std::string stored = train(Maker(1).lines(layout, 600), most_bytes);
      ASSERT_FALSE(stored.empty()) << +layout << " in " << most_bytes;
      EXPECT_LE(stored.size(), most_bytes);
      EXPECT_LE(round_trip(TailCode(stored), Maker(2).lines(layout, 500)), 38)
          << +layout << " in " << most_bytes;
    }
  }
}

TEST(TailCode, PacksTheNamesOfLaterCrawls) {
  EXPECT_LE(round_trip(mixed_code(), Maker(2, 1'900'000'000).lines(kMixed, 1000)), 42);
}

TEST(TailCode, DeclinesKeysWithoutFields) {
  Maker maker(1);
  for (const char* start : {"https://example.org/", "It was ", "In 1984 "}) {
    Lines lines(500, start);
    for (std::string& line : lines) line += maker.text(line.ends_with('/') ? "abcdef/" : "abcdefgh ", 90);
    EXPECT_EQ(train(lines), "") << start;
  }
  EXPECT_EQ(train({}), "");
  EXPECT_EQ(train(maker.lines(kCrawl, 100), 100), "");
}

TEST(TailCode, OddLinesAreLossless) {
  Maker maker(3);
  Lines keys = maker.lines(kMixed, 20000);
  for (std::string& key : keys) key = maker.damaged(key);
  for (const std::string& key : maker.lines(kMixed, 8)) {
    for (size_t size = 0; size < key.size(); ++size) keys.push_back(key.substr(0, size));
    for (const size_t size : {3900, 4000, 5000, 1'000'000})
      keys.push_back(std::string(key).insert(maker.below(key.size()), maker.text("aB\x01\xff", size)));
  }
  round_trip(mixed_code(), keys);
}

TEST(TailCode, LongWordsOfAnyCaseAreLossless) {
  Maker maker(10);
  Lines keys(5000);
  for (std::string& key : keys) {
    std::string path;
    for (size_t words = 1 + maker.below(4); words > 0; --words)
      path += "/" + maker.text(maker.below(4) == 0 ? "AB" : "abAB", maker.below(130));
    std::string small = path;
    for (char& byte : small) byte = static_cast<char>(std::tolower(byte));
    key = fmt::format(R"(org,a){} 20250102030405 {{"url": "http://a.org{}"}})",
                      maker.below(2) == 0 ? small : maker.damaged(small), path);
  }
  round_trip(mixed_code(), keys);
}

TEST(TailCode, NumbersOfAnySizeAreLossless) {
  Maker maker(11);
  Lines keys = maker.lines(kElevenColumns, 5000);
  for (std::string& key : keys) {
    const size_t start = key.rfind("- - ") + 4;
    const auto number = [&] {
      return maker.text(maker.below(2) == 0 ? "09" : "0123456789", maker.below(21));
    };
    key.replace(start, key.rfind(' ') - start, number() + " " + number());
  }
  round_trip(mixed_code(), keys);
}

TEST(TailCode, OddSamplesGiveSoundModels) {
  size_t models = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Maker maker(seed);
    Lines lines = maker.lines(static_cast<Layout>(seed % 5), 100);
    for (std::string& line : lines) {
      if (maker.below(8) == 0) line = maker.damaged(line);
      const std::string tail = line.substr(head_of(line).size());
      for (size_t i = 0; i < seed % 7; ++i) line += " " + tail;
    }
    const std::string stored = train(lines);
    if (stored.empty()) continue;
    round_trip(TailCode(stored), lines);
    ++models;
  }
  EXPECT_GE(models, 15);
}

TEST(TailCode, AllProcessorsGiveTheSameBytes) {
  for (const std::string& key : Maker(4).lines(kMixed, 500)) {
    const std::string packed = pack(mixed_code(), key);
    for (int level = 0; level <= static_cast<int>(best_cpu_level()); ++level) {
      cpu_level = static_cast<CpuLevel>(level);
      EXPECT_EQ(pack(mixed_code(), key), packed);
      EXPECT_EQ(unpack(mixed_code(), head_of(key), packed), key);
    }
  }
}

TEST(TailCode, DamagedTailsAndHeadsAreSafe) {
  Maker maker(5);
  size_t refused = 0;
  for (const std::string& key : maker.lines(kMixed, 5000)) {
    const std::string packed = pack(mixed_code(), key);
    refused += is_refused([&] { unpack(mixed_code(), head_of(key), maker.damaged(packed)); });
    refused += is_refused([&] { unpack(mixed_code(), maker.damaged(head_of(key)), packed); });
  }
  EXPECT_GT(refused, 2500);
}

TEST(TailCode, ADamagedModelIsRefusedOrLossless) {
  Maker maker(6);
  const Lines lines = maker.lines(kMixed, 300);
  const std::string stored = train(lines);
  std::string plain(ZSTD_getFrameContentSize(stored.data(), stored.size()), '\0');
  ZSTD_decompress(plain.data(), plain.size(), stored.data(), stored.size());
  size_t loaded = 0;
  for (int i = 0; i < 2000; ++i) {
    const std::string damaged = maker.damaged(plain);
    std::string frame(ZSTD_compressBound(damaged.size()), '\0');
    frame.resize(ZSTD_compress(frame.data(), frame.size(), damaged.data(), damaged.size(), 1));
    if (is_refused([&] { return TailCode(frame); })) continue;
    round_trip(TailCode(frame), {lines.begin(), lines.begin() + 40});
    ++loaded;
  }
  EXPECT_GT(loaded, 10);
  EXPECT_TRUE(is_refused([&] { return TailCode(stored.substr(0, stored.size() - 1)); }));
}

TEST(TailColumn, GivesBackAnyTail) {
  Maker maker(7);
  const TailCode& code = mixed_code();
  TailColumnWriter writer(code);
  TailColumnReader reader(code);
  for (const size_t count : {0, 1, 2, 30, 6000, 100}) {
    Lines keys = maker.lines(kMixed, count);
    for (size_t i = 1; i < count; ++i) {
      if (maker.below(2) == 0) keys[i] = keys[maker.below(2) == 0 ? i - 1 : maker.below(i)];
      if (maker.below(4) == 0) keys[i] += maker.text("xyz", maker.below(400));
    }
    const PaddedCopy column(write_column(code, writer, keys));
    reader.open(column.view(), count);
    for (size_t i = count; i-- > 0;) {
      ByteBuffer out;
      reader.get(i, out);
      reader.unpack(i, PaddedCopy(head_of(keys[i])).view(), out);
      ASSERT_EQ(out.view(), pack(code, keys[i]) + keys[i]);
    }
  }
}

TEST(TailColumn, LeavesOutWhatEarlierRowsHave) {
  TailColumnWriter writer(mixed_code());
  for (const size_t period : {1, 3}) {
    Lines keys = Maker(8).lines(kElevenColumns, 100);
    for (size_t i = period; i < keys.size(); ++i) keys[i] = keys[i - period];
    EXPECT_LT(write_column(mixed_code(), writer, keys).size(), 13 * keys.size());
  }
}

TEST(TailColumn, LeavesOutTheRepeatsOfAnUnknownName) {
  TailColumnWriter writer(mixed_code());
  Lines keys = Maker(8).lines(kElevenColumns, 100);
  for (std::string& key : keys)
    key = key.substr(0, key.rfind(' ')) + " another_collection/with-a-long-name.warc.gz";
  EXPECT_LT(write_column(mixed_code(), writer, keys).size() / keys.size(),
            round_trip(mixed_code(), keys) - 25);
}

TEST(TailColumn, DamagedColumnsAreSafe) {
  Maker maker(9);
  Lines keys = maker.lines(kMixed, 8);
  for (int i = 0; i < 12; ++i)
    keys.push_back(keys[maker.below(keys.size())] + maker.text("x", maker.below(2)));
  TailColumnWriter writer(mixed_code());
  TailColumnReader reader(mixed_code());
  const std::string column = write_column(mixed_code(), writer, keys);
  size_t refused = 0;
  for (int i = 0; i < 5000; ++i) {
    const PaddedCopy damaged(maker.damaged(column.substr(0, 50)) + column.substr(50));
    refused += is_refused([&] {
      ByteBuffer out;
      reader.open(damaged.view(), keys.size());
      for (size_t row = 0; row < keys.size(); ++row)
        reader.unpack(row, PaddedCopy(head_of(keys[row])).view(), out);
    });
  }
  EXPECT_GT(refused, 2500);
}

}  // namespace
}  // namespace prefixsort
