// zlib is the reference: for any bytes, both must give the same text, or both must refuse.

#include "input/decoding/inflater.h"

#include <sys/mman.h>
#include <zlib.h>

#include "base/cpu.h"
#include "input/test_support.h"

namespace prefixsort {
namespace {

using Random = std::mt19937_64;

Bytef* bytes_of(std::string& text) { return reinterpret_cast<Bytef*>(text.data()); }

// Literals of very uneven odds, for long codes, and copies of every distance and length.
std::string random_text(Random& random, size_t size) {
  std::geometric_distribution<int> literal(1.0 / static_cast<double>(2 + (random() % 100)));
  const uint64_t copies_in_100 = random() % 101;
  std::string text;
  while (text.size() < size) {
    if (text.empty() || random() % 100 >= copies_in_100) {
      text += static_cast<char>(literal(random));
      continue;
    }
    const size_t distance = 1 + (random() % std::min<size_t>(text.size(), size_t{1} << random() % 17));
    for (size_t left = 3 + (random() % (size_t{1} << random() % 10)); left > 0; --left)
      text += text[text.size() - distance];
  }
  return text;
}

// With any strategy, header fields and flushes.
std::string random_gzip(Random& random, std::string text) {
  z_stream stream{};
  deflateInit2(&stream, static_cast<int>(random() % 10), Z_DEFLATED, 16 + MAX_WBITS,
               static_cast<int>(1 + (random() % 9)), static_cast<int>(random() % (Z_FIXED + 1)));
  std::string field(random() % 20, 'f');
  const auto maybe = [&] { return random() % 4 == 0 ? bytes_of(field) : nullptr; };
  gz_header header{.extra = maybe(),
                   .extra_len = static_cast<uInt>(field.size()),
                   .name = maybe(),
                   .comment = maybe(),
                   .hcrc = static_cast<int>(random() % 2)};
  deflateSetHeader(&stream, &header);
  std::string packed((2 * text.size()) + 1000, '\0');
  stream.next_in = bytes_of(text);
  stream.next_out = bytes_of(packed);
  stream.avail_out = static_cast<uInt>(packed.size());
  for (uint64_t flushes = random() % 4; flushes > 0; --flushes) {
    stream.avail_in = static_cast<uInt>(random() % (1 + text.size() - stream.total_in));
    deflate(&stream, static_cast<int>(1 + (random() % Z_FULL_FLUSH)));
  }
  stream.avail_in = static_cast<uInt>(text.size() - stream.total_in);
  EXPECT_EQ(deflate(&stream, Z_FINISH), Z_STREAM_END);
  deflateEnd(&stream);
  return packed.substr(0, stream.total_out);
}

// The first member or stream, if it is sound.
std::optional<std::string> by_zlib(std::string packed, int window_bits, size_t* used_bytes = nullptr) {
  z_stream stream{.next_in = bytes_of(packed), .avail_in = static_cast<uInt>(packed.size())};
  inflateInit2(&stream, window_bits);
  std::string text(1100 * packed.size(), '\0');
  stream.next_out = bytes_of(text);
  stream.avail_out = static_cast<uInt>(text.size());
  const int status = inflate(&stream, Z_FINISH);
  inflateEnd(&stream);
  if (used_bytes != nullptr) *used_bytes = stream.total_in;
  return status == Z_STREAM_END ? std::optional(text.substr(0, stream.total_out)) : std::nullopt;
}

File holding(std::string_view bytes) {
  File file(::memfd_create("packed", 0), "packed");
  file.write_at(0, bytes);
  return file;
}

std::optional<std::string> unpack_member(Decoder& decoder) {
  try {
    std::string text;
    std::array<char, 5000> step;
    if (!decoder.next_member()) return std::nullopt;
    while (const size_t got = decoder.read(step.data(), step.size())) text.append(step.data(), got);
    return text;
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<std::string> inflate_raw(std::string_view packed, size_t& used_bytes) {
  FileSource file(holding(packed));
  PackedInput input(file);
  Inflater inflater(input);
  inflater.start();
  std::string text;
  try {
    for (std::string_view step; !(step = inflater.next()).empty();) text += step;
  } catch (const Inflater::Damage&) {
    return std::nullopt;
  }
  used_bytes = packed.size() - input.peek(packed.size()).size();
  return text;
}

void damage(Random& random, std::string& packed) {
  // Half of the time near the start, where the codes are described.
  const size_t at = random() % std::min<size_t>(packed.size(), random() % 2 == 0 ? 40 : SIZE_MAX);
  if (random() % 8 == 0) {
    packed.resize(at + 1);
  } else {
    packed[at] = static_cast<char>(packed[at] ^ (1 << random() % 8));
  }
}

TEST(Inflater, ReadsWhatZlibWritesOnEachKindOfProcessor) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    cpu_level = std::min(best_cpu_level(), static_cast<CpuLevel>(seed % 3));
    std::vector<std::string> texts;
    std::string packed;
    while (texts.size() < 3)
      packed +=
          random_gzip(random, texts.emplace_back(random_text(random, random() % (1U << random() % 21))));
    FileSource file(holding(packed));
    const auto decoder = gzip_decoder(file);
    for (const std::string& text : texts) ASSERT_TRUE(unpack_member(*decoder) == text) << "seed " << seed;
    ASSERT_FALSE(decoder->next_member());
  }
  cpu_level = best_cpu_level();
}

TEST(Inflater, JudgesADamagedMemberAsZlibDoes) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    Random random(seed);
    std::string packed = random_gzip(random, random_text(random, random() % 600));
    damage(random, packed);
    FileSource file(holding(packed));
    ASSERT_EQ(unpack_member(*gzip_decoder(file)), by_zlib(packed, 16 + MAX_WBITS)) << "seed " << seed;
  }
}

// Without a checksum behind it, which would hide a difference.
TEST(Inflater, JudgesADamagedStreamAsZlibDoes) {
  size_t accepted = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    std::string text = random_text(random, random() % 1500);
    std::string sound(compressBound(text.size()), '\0');
    uLongf size = sound.size();
    compress2(bytes_of(sound), &size, bytes_of(text), text.size(), static_cast<int>(random() % 10));
    for (int round = 0; round < 20; ++round) {
      std::string packed = sound.substr(2, size - 2);
      for (uint64_t times = 1 + (random() % 3); times > 0; --times) damage(random, packed);
      size_t our_bytes = 0;
      size_t their_bytes = 0;
      const auto ours = inflate_raw(packed, our_bytes);
      ASSERT_EQ(ours, by_zlib(packed, -MAX_WBITS, &their_bytes)) << "seed " << seed;
      ASSERT_TRUE(!ours || our_bytes == their_bytes) << "seed " << seed;
      accepted += ours ? 1 : 0;
    }
  }
  EXPECT_GT(accepted, 1000);
}

}  // namespace
}  // namespace prefixsort
