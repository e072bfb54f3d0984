#include "format/codec.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <random>
#include <ranges>
#include <set>

#include "base/cpu.h"
#include "base/varint.h"
#include "format/ascii_frame.h"
#include "format/codec_zstd.h"
#include "format/legacy/tight_model.h"
#include "format/test_old_models.h"
#include "format/text_model_tables.h"
#include "gen/test_keys.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

constexpr std::array kCodecs = {Codec::kNone,   Codec::kFast,    Codec::kBalanced,
                                Codec::kSmall,  Codec::kQuick,   Codec::kLight,
                                Codec::kFields, Codec::kNumbers, Codec::kHuffman};
constexpr std::string_view kBase64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

using Random = std::mt19937_64;

std::string draw(Random& random, std::string_view alphabet, size_t size) {
  std::string text;
  while (text.size() < size) text += alphabet[random() % alphabet.size()];
  return text;
}

std::string noise(Random& random, size_t size) {
  std::string bytes;
  while (bytes.size() < size) bytes += static_cast<char>(random());
  return bytes;
}

// Lines with every kind of field: common and rare words, numbers, identifiers, escapes and repeats.
std::string lines(Random& random, size_t size) {
  constexpr std::array<std::string_view, 8> kAlphabets = {"0123456789",
                                                          "0123456789abcdef",
                                                          "0123456789ABCDEF",
                                                          "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567",
                                                          "0123456789abcdefghijklmnopqrstuvwxyz",
                                                          "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ",
                                                          kBase64,
                                                          "AaBbCcDd0189+/"};
  constexpr std::array<std::string_view, 6> kSeparators = {"/", "-", "-", "%20", "\": \"", "\xc3\xa9."};
  std::string text;
  while (text.size() < size) {
    std::string path;
    for (size_t words = 1 + random() % 8; words > 0; --words) {
      Random word(random() % (1 + random() % (random() % 8 == 0 ? 100'000 : 200)));
      path += draw(word, "etaoinshrdlu", 2 + word() % 8);
      path += kSeparators[random() % kSeparators.size()];
    }
    if (random() % 8 == 0) path += draw(random, kAlphabets[random() % kAlphabets.size()], random() % 140);
    if (random() % 4 == 0) text.append(path) += ' ';
    text.append(path) += '\n';
  }
  text.resize(size);
  return text;
}

const std::string& stored_model() {
  static const std::string stored = [] {
    Random random(1);
    return TextModel::train(lines(random, 300'000), 100'000);
  }();
  return stored;
}

// Returns the packed size.
size_t expect_round_trip(std::string_view text, Codec codec, const TextModel* model = nullptr) {
  std::string packed = "kept";
  pack(text, codec, packed, model);
  EXPECT_TRUE(packed.starts_with("kept"));
  packed.erase(0, 4);
  EXPECT_LE(packed.size(), text.size() + 1);
  std::string raw = "replaced";
  unpack(packed, text.size(), raw, model);
  EXPECT_TRUE(raw == text) << text.size() << " bytes came back changed";
  return packed.size();
}

std::string damage(std::string bytes, Random& random) {
  for (size_t changes = 1 + random() % 3; changes > 0; --changes) {
    const size_t reach = random() % 4 == 0 ? std::min<size_t>(bytes.size(), 16) : bytes.size();
    bytes[random() % reach] ^= static_cast<char>(1 << random() % 8);
  }
  if (random() % 8 == 0) bytes.resize(random() % bytes.size());
  return bytes;
}

// Whether `attempt` threw, as it may only for damage.
bool is_refused(const auto& attempt) {
  try {
    attempt();
    return false;
  } catch (const Error& error) {
    EXPECT_EQ(error.fault(), Fault::kCorrupt);
    return true;
  }
}

TEST(CodecTest, RoundTripsTextAndNoiseOfEverySize) {
  Random random(2);
  const TextModel model(stored_model());
  for (const size_t size : {0, 1, 11, 12, 13, 40, 100, 5000, 131'071, 131'072, 131'073, 700'000}) {
    for (const std::string& text : {lines(random, size), noise(random, size), std::string(size, '\n')}) {
      for (const Codec codec : kCodecs) expect_round_trip(text, codec);
      expect_round_trip(text, Codec::kSmall, &model);
    }
  }
}

TEST(CodecTest, RoundTripsAnyBytesAmongFamiliarText) {
  Random random(3);
  const TextModel model(stored_model());
  const std::string familiar = lines(random, 100'000);
  using namespace std::string_view_literals;
  for (int round = 0; round < 2000; ++round) {
    std::string text = familiar.substr(random() % 90'000, 200 + random() % (round % 20 == 0 ? 10'000 : 600));
    for (size_t changes = random() % 6; changes > 0; --changes) {
      const size_t place = random() % 3 == 0 ? text.size() : random() % text.size();
      const std::string_view alphabet =
          std::array{"\0\n\r\xff%"sv, "%0aA"sv, "0"sv, "a"sv, "aB"sv, "./"sv}[random() % 6];
      text.insert(place, random() % 7 == 0 ? noise(random, 5) : draw(random, alphabet, random() % 20));
    }
    expect_round_trip(text, Codec::kSmall, &model);
  }
}

// Without the other methods, which would hide a fault wherever the model packs badly.
TEST(CodecTest, EveryProcessorGivesTheSameBytesForAnyText) {
  Random random(12);
  Random damaging(14);
  std::string unrepeated;
  while (unrepeated.size() < 100'000) unrepeated += "page-" + std::to_string(random() % 100'000) + ".html\n";
  const TextModel copying(stored_model());
  const TextModel plain(TextModel::train(unrepeated, 100'000));
  ASSERT_TRUE(copying.tables().model.lexicon.has_copies);
  ASSERT_FALSE(plain.tables().model.lexicon.has_copies);
  using namespace std::string_view_literals;
  constexpr std::array kPieces = {"a"sv,    "0"sv,  "a0"sv,     "aB"sv,       "%20"sv,    "%"sv,  "-"sv,
                                  "-.\n"sv, "\n"sv, "\0\xff"sv, "0123abcd"sv, "ab/0\n"sv, kBase64};
  for (int round = 0; round < 600; ++round) {
    std::string text;
    for (size_t parts = 1 + random() % 12; parts > 0; --parts) {
      const size_t size = 1 + random() % (round % 60 == 0 ? 150'000 : random() % 4 == 0 ? 200 : 20);
      const std::string part =
          random() % 4 == 0 ? lines(random, size) : draw(random, kPieces[random() % kPieces.size()], size);
      for (size_t times = 1 + random() % 2; times > 0; --times) text += part;
    }
    const text::Model& model = (round % 7 < 4 ? copying : plain).tables().model;
    const size_t number_bytes = damaging() % 3 * (damaging() % 500);
    const std::string numbers = noise(damaging, number_bytes + kPaddingBytes);
    std::string first;
    for (const auto level : {CpuLevel::kBase, CpuLevel::kAvx2, CpuLevel::kAvx512, CpuLevel::kQuickGathers}) {
      cpu_level = std::min(level, best_cpu_level());
      std::string packed;
      text::pack_text(model, text, Padded({numbers.data(), number_bytes}), packed);
      std::array<std::string, 2> back;
      text::unpack_text(model, packed, text.size(), back[0], back[1]);
      ASSERT_TRUE(back[0] == text && back[1] == numbers.substr(0, number_bytes)) << "round " << round;
      if (first.empty()) first = packed;
      ASSERT_TRUE(packed == first) << "round " << round;
    }
    // Both kinds of model, and blocks of several segments, must stand damage too.
    for (int tries = 0; tries < 12; ++tries) {
      cpu_level = std::min(static_cast<CpuLevel>(tries % 4), best_cpu_level());
      std::array<std::string, 2> back;
      is_refused([&] { text::unpack_text(model, damage(first, damaging), text.size(), back[0], back[1]); });
    }
  }
}

// Fields are cut with bit masks, so each length must be tried at each place in a mask.
TEST(CodecTest, RoundTripsLongBodiesAtEveryOffset) {
  Random random(22);
  const TextModel model(stored_model());
  for (const std::string_view alphabet : {"0123456789", "0000000a", "ab", "0a", "aB", "aB0-", "%20", "-."}) {
    for (size_t size = 1; size <= 200; ++size) {
      std::string text;
      for (size_t offset = 0; offset < 64; ++offset)
        text.append(1 + ((offset - text.size()) % 64), '\n') += draw(random, alphabet, size);
      std::array<std::string, 3> rooms;
      text::pack_text(model.tables().model, text, {}, rooms[0]);
      text::unpack_text(model.tables().model, rooms[0], text.size(), rooms[1], rooms[2]);
      ASSERT_TRUE(rooms[1] == text) << alphabet << ' ' << size;
    }
  }
}

TEST(CodecTest, AModelBeatsZstdOnTextLikeItsSample) {
  Random random(4);
  const TextModel model(stored_model());
  for (const size_t size : {1000, 200'000}) {
    const std::string text = lines(random, size);
    EXPECT_LT(expect_round_trip(text, Codec::kSmall, &model) * 10,
              expect_round_trip(text, Codec::kSmall) * 8);
  }
}

TEST(CodecTest, AModelCostsNothingOnTextUnlikeItsSample) {
  Random random(5);
  const TextModel model(stored_model());
  std::string repeated;
  for (const std::string part = lines(random, 500); repeated.size() < 50'000;) repeated += part;
  for (const std::string& text : {draw(random, "ACGT", 50'000), draw(random, "{}[]()<>\t", 50'000), repeated})
    EXPECT_LE(expect_round_trip(text, Codec::kSmall, &model), expect_round_trip(text, Codec::kSmall));
}

// Words of a few syllables, which repeat too briefly for zstd.
std::string syllables(Random& random, size_t size) {
  std::string text;
  while (text.size() < size) {
    for (size_t left = 1 + random() % 4; left > 0; --left)
      text += draw(random, "bdklmnrst", 1) + draw(random, "aeiou", 1);
    text += draw(random, "--/\n", 1);
  }
  return text;
}

TEST(CodecTest, TheLightCodecLeavesRepeatsToZstdAndCanBeRepeated) {
  Random random(15);
  std::string repeated;
  for (const std::string part = syllables(random, 100); repeated.size() < 50'000;) repeated += part;
  for (const auto& [text, codec] :
       {std::pair(syllables(random, 50'000), Codec::kLight), {repeated, Codec::kQuick}}) {
    std::string packed;
    pack(text, Codec::kLight, packed);
    EXPECT_LT(packed.size(), text.size() * 6 / 10);
    ASSERT_EQ(stored_codec_of(packed), codec);
    std::string again;
    pack(text, codec, again);
    EXPECT_TRUE(again == packed);
  }
}

// Returns the packed size, having seen that every processor gives the same bytes.
size_t expect_same_everywhere(std::string_view text, Codec codec) {
  std::set<std::string> results;
  for (const CpuLevel level :
       {CpuLevel::kBase, CpuLevel::kAvx2, CpuLevel::kAvx512, CpuLevel::kQuickGathers}) {
    cpu_level = std::min(level, best_cpu_level());
    std::string packed;
    pack(text, codec, packed);
    results.insert(packed);
  }
  EXPECT_EQ(results.size(), 1U);
  return expect_round_trip(text, codec);
}

TEST(CodecTest, ZstdReadsAsciiFramesHoweverLopsidedTheirLetters) {
  Random random(17);
  for (int round = 0; round < 300; ++round) {
    SCOPED_TRACE(round);
    const size_t letters = 1 + (random() % 128);
    const size_t first = random() % 128;
    std::string text((16 << 10) + (random() % (round % 8 == 0 ? 200'000 : 300)), '\0');
    for (char& letter : text) {
      size_t choice = random() % letters;
      for (int skews = round % 7; skews > 0; --skews) choice = random() % (choice + 1);
      letter = static_cast<char>((first + choice) % 128);
    }
    const std::string_view start = std::string_view(text).substr(0, 128 << 10);
    std::string frame(text.size(), '\0');
    frame.resize(write_ascii_frame(start, frame));
    std::string back(start.size(), '\0');
    ASSERT_TRUE(zstd_unpack(frame, back) && back == start);
    expect_same_everywhere(text + noise(random, random() % 3 * 100), Codec::kLight);
  }
}

// As in a block: sorted, and each without what it shares with the one before.
std::string sorted_suffixes(std::string_view text) {
  std::set<std::string_view> keys;
  for (const auto line : std::views::split(text, '\n')) keys.emplace(line.begin(), line.end());
  std::string suffixes;
  for (std::string_view last; const std::string_view key : keys)
    suffixes += key.substr(common_prefix(key, std::exchange(last, key)));
  return suffixes;
}

TEST(CodecTest, FieldsPackAboutAsWellAsZstd) {
  Random random(18);
  for (const std::string_view kind : {"cdx", "captures"}) {
    const std::string text = sorted_suffixes(generated_lines(kind, 4'000'000));
    for (const size_t size : {20'000, 65'536, 70'000, 131'072}) {
      const std::string_view some = std::string_view(text).substr(text.size() / 2, size);
      EXPECT_LT(expect_same_everywhere(some, Codec::kFields), expect_round_trip(some, Codec::kQuick) * 9 / 8);
    }
  }
  for (size_t size = 0; size < 700; ++size) {
    const std::string text = draw(random, size % 2 == 0 ? "a " : "aaaaaaab ", size);
    const std::vector<char> exact(text.begin(), text.end());  // so that a sanitizer sees a read past the end
    expect_same_everywhere({exact.data(), size}, Codec::kFields);
  }
}

TEST(CodecTest, FieldsRoundTripHoweverLongOrFarTheirRepeats) {
  Random random(19);
  const std::string familiar = generated_lines("captures", 320'000);
  for (int round = 0; round < 600; ++round) {
    std::string text = familiar.substr(random() % 1000, round % 50 == 0 ? 310'000 : random() % 4000);
    for (size_t changes = random() % 8; changes > 0; --changes) {
      const std::string path = draw(random, "ab/1", random() % 500);
      const std::array pieces = {
          noise(random, random() % 300), draw(random, " \",1.a", random() % 300),
          text.substr(random() % (text.size() + 1), random() % 600),
          fmt::format("{0} 20240101120000 {0}{1} ", path, draw(random, "/", random() % 2))};
      text.insert(random() % (text.size() + 1), pieces[random() % pieces.size()]);
    }
    const std::vector<char> exact(text.begin(), text.end());
    expect_same_everywhere({exact.data(), exact.size()}, Codec::kFields);
  }
}

// Stored files hold such blocks, so this must never change.
TEST(CodecTest, FieldsAreReadAsTheirFormatSays) {
  using namespace std::string_view_literals;
  std::string packed(1, 11 << 3);
  // Two letters and a copy by distance; the same with a value, from one step back; that again, a digit
  // shorter.
  for (const std::string_view stream : {"\2\2\177\0\0\101\3\0\0"sv, "\2\0"sv, "123"sv, "ab"sv})
    pack_sized(stream, Codec::kNone, packed);
  std::string raw;
  unpack(packed, 11, raw);
  EXPECT_EQ(raw, "abab12ab3ab");
}

TEST(CodecTest, DamagedFieldsAreRefusedOrHarmless) {
  Random random(20);
  size_t refused = 0;
  for (const size_t size : {5000, 60'000}) {  // with plain streams, and with packed ones
    std::string packed;
    pack(generated_lines("cdx", size), Codec::kFields, packed);
    ASSERT_EQ(stored_codec_of(packed), Codec::kFields);
    for (int round = 0; round < 1500; ++round) {
      std::string raw;
      refused += is_refused([&] { unpack(damage(packed, random), 2 * size, raw); }) ? 1 : 0;
    }
  }
  EXPECT_GT(refused, 300U);
}

TEST(CodecTest, SmallNumbersCostLittleMoreThanTheirEntropy) {
  Random random(11);
  using namespace std::string_view_literals;
  EXPECT_LT(expect_round_trip(draw(random, "\0\2\4\6"sv, 40'000), Codec::kSmall), 10'050);  // 2 bits each
  EXPECT_LT(expect_round_trip(draw(random, "\1\1\1\1\1\1\1\xff", 40'000), Codec::kSmall), 3000);  // 0.54 bits
  for (int round = 0; round < 500; ++round)
    expect_round_trip(
        draw(random, noise(random, 1 + random() % 300) + std::string(random() % 900, 'x'), random() % 4000),
        Codec::kSmall);
}

TEST(CodecTest, RefusesABlockThatIsTooLongOrLacksItsModel) {
  Random random(6);
  const TextModel model(stored_model());
  const std::string text = lines(random, 1000);
  std::string raw;
  for (const Codec codec : kCodecs) {
    std::string packed;
    pack(text, codec, packed, &model);
    EXPECT_TRUE(is_refused([&] { unpack(packed, text.size() - 1, raw, &model); }));
    EXPECT_EQ(is_refused([&] { unpack(packed, text.size(), raw); }), codec == Codec::kSmall);
  }
  EXPECT_TRUE(is_refused([&] { unpack("", 100, raw); }));
}

// Overruns show as crashes here, and all of them under AddressSanitizer.
TEST(CodecTest, SurvivesDamagedBlocks) {
  Random random(7);
  const TextModel model(stored_model());
  for (const size_t size : {300, 20'000}) {
    const std::string text = lines(random, size);
    for (const auto& [codec, content] : {std::pair(Codec::kFast, text),
                                         {Codec::kBalanced, text},
                                         {Codec::kSmall, text},
                                         {Codec::kSmall, draw(random, "\1\2\3", size)}}) {
      std::string packed;
      pack(content, codec, packed, &model);
      int refused = 0;
      for (int round = 0; round < 1500; ++round) {
        const std::string damaged = damage(packed, random);
        const std::vector<char> exact(damaged.begin(), damaged.end());
        std::string raw;
        refused += is_refused([&] { unpack({exact.data(), exact.size()}, size, raw, &model); }) ? 1 : 0;
        EXPECT_LE(raw.size(), size + 128);
      }
      EXPECT_GT(refused, 100);
    }
  }
}

TEST(TextModelTest, SurvivesDamageToItself) {
  Random random(8);
  const std::string stored = TextModel::train(lines(random, 30'000), 100'000);
  const std::string text = lines(random, 3000);
  const TextModel whole(stored);
  std::string packed;
  pack(text, Codec::kSmall, packed, &whole);
  // The damage goes inside the model's own packing, which would refuse most of it.
  ByteReader reader(stored);
  reader.varint();
  reader.varint();
  std::string plain;
  unpack(reader.rest(), 1 << 20, plain);
  int loaded = 0;
  for (int round = 0; round < 1500; ++round) {
    std::string damaged = stored.substr(0, stored.size() - reader.rest().size());
    pack(damage(plain, random), Codec::kNone, damaged);
    is_refused([&] {
      const TextModel model(damaged);
      ++loaded;
      std::string raw;
      pack(text, Codec::kSmall, raw, &model);
      unpack(packed, text.size(), raw, &model);
    });
  }
  EXPECT_GT(loaded, 100);
  EXPECT_LT(loaded, 1400);
  EXPECT_TRUE(is_refused([&] { TextModel("\x7f" + stored.substr(1)); }));
}

void expect_to_read(std::string_view base64, std::array<size_t, 2> sizes) {
  std::string sample(base64.size(), '\0');
  ASSERT_EQ(sodium_base642bin(reinterpret_cast<uint8_t*>(sample.data()), sample.size(), base64.data(),
                              base64.size(), "\n", nullptr, nullptr, sodium_base64_VARIANT_ORIGINAL),
            0);
  ByteReader fields(sample);
  const TightModel model(fields.sized());
  for (const size_t size : sizes) {
    Random random(size);
    const std::string text = lines(random, size);
    const std::string packed(fields.sized());
    std::string raw;
    EXPECT_TRUE(is_refused([&] { unpack(packed, size, raw); })) << "it needs its model";
    model.unpack(packed, size, raw);
    EXPECT_TRUE(raw == text);
    for (int round = 0; round < 500; ++round)
      is_refused([&] { model.unpack(damage(packed, random), size, raw); });
  }
}

// Tight files hold such models.
TEST(TextModelTest, ReadsWhatVersion4Packed) { expect_to_read(kVersion4Sample, {300, 5000}); }
TEST(TextModelTest, ReadsWhatVersion5Packed) { expect_to_read(kVersion5Sample, {300, 2500}); }

TEST(TextModelTest, StaysWithinItsSizeAndIsRepeatable) {
  Random random(9);
  const std::string sample = lines(random, 400'000);
  for (const size_t max_bytes : {0, 100, 3000, 10'000}) {
    const std::string stored = TextModel::train(sample, max_bytes);
    EXPECT_LE(stored.size(), max_bytes);
    EXPECT_EQ(stored.empty(), max_bytes < 1000);
    EXPECT_TRUE(stored == TextModel::train(sample, max_bytes));
  }
}

TEST(TextModelTest, PaysEvenWhenSmall) {
  Random random(13);
  const TextModel model(TextModel::train(lines(random, 200'000), 2000));
  const std::string text = lines(random, 16'000);
  EXPECT_LT(expect_round_trip(text, Codec::kSmall, &model) * 10, expect_round_trip(text, Codec::kSmall) * 9);
}

TEST(TextModelTest, IsEmptyWhereItWouldNotHelp) {
  Random random(10);
  for (const std::string& sample : {std::string(), std::string("a\n"), noise(random, 200'000),
                                    std::string(200'000, 'x'), std::string(200'000, '\n')})
    EXPECT_TRUE(TextModel::train(sample, 100'000).empty()) << sample.substr(0, 5);
}

TEST(TextModelTest, PacksRandomIdentifiersToTheirEntropy) {
  Random random(21);
  const TextModel model(TextModel::train(draw(random, kBase64, 200'000), 100'000));
  std::string packed;
  text::pack_text(model.tables().model, draw(random, kBase64, 100'000), {}, packed);
  EXPECT_LT(packed.size(), 75'500U);
}

}  // namespace
}  // namespace prefixsort
