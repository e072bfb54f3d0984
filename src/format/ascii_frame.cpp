// The frame has one block, of literals alone (RFC 8878, sections 3.1.1 and 4.2):
//
//   0:1 | window:1 | block header:3 | literals header:5 | 254:1 | 127 weights of 4 bits |
//   sizes of three streams:2 each | four streams | 0:1
//
// Every ASCII byte has a Huffman code, so the codes can come from a sample of the text.

#include "format/ascii_frame.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/borrowed.h"
#include "base/cpu.h"
#include "text/bits.h"
#include "text/room.h"
#include "text/window.h"

namespace prefixsort {
namespace {

using text::BitWriter;

constexpr size_t kLetters = 128;
constexpr unsigned kMostBits = 11;
constexpr unsigned kMostTextBits = 17;
constexpr size_t kStretchBytes = 256;

using Widths = std::array<uint32_t, kLetters>;  // powers of two, which add up to 2^kMostBits
using Codes = std::array<uint16_t, kLetters>;   // value << 4 | bits

Widths choose_widths(std::string_view text) {
  constexpr size_t kSampledBytes = 32;
  std::array<Widths, 4> some{};  // so that a count need not wait for the last
  uint32_t total = 0;
  for (size_t at = 0; at + kSampledBytes <= text.size(); at += 6 * kSampledBytes, total += kSampledBytes) {
#pragma unroll
    for (size_t i = 0; i < kSampledBytes; ++i) ++some[i % 4][static_cast<uint8_t>(text[at + i])];
  }
  Widths widths;
  Widths needs;  // how much a letter would gain from twice its width, and then the letter
  for (uint32_t letter = 0; letter < kLetters; ++letter) {
    const uint32_t count = some[0][letter] + some[1][letter] + some[2][letter] + some[3][letter];
    widths[letter] = std::bit_floor(1 + (count * ((1U << kMostBits) - kLetters) / total));
    needs[letter] = ((count << 8 >> std::countr_zero(widths[letter])) * kLetters) + letter;
  }
  std::ranges::sort(needs, std::greater());
  for (uint32_t room = (1U << kMostBits) - std::reduce(widths.begin(), widths.end()); room > 0;) {
    for (const uint32_t need : needs) {
      if (uint32_t& width = widths[need % kLetters]; width <= room) room -= std::exchange(width, 2 * width);
    }
  }
  return widths;
}

// Longer codes come first, and those of one length in the order of their letters.
Codes codes_of(const Widths& widths) {
  std::array<uint32_t, kMostBits> starts{};
  for (const uint32_t width : widths) starts[std::countr_zero(width)] += width;
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
  Codes codes;
  for (size_t letter = 0; letter < kLetters; ++letter) {
    const unsigned spare_bits = std::countr_zero(widths[letter]);
    codes[letter] = starts[spare_bits] >> spare_bits << 4 | (kMostBits - spare_bits);
    starts[spare_bits] += widths[letter];
  }
  return codes;
}

// The codes of two letters in one: value << 8 | bits. Rows are staggered, or they would share a few sets of
// the cache.
constexpr size_t kPairRow = kLetters + 16;
using PairCodes = std::array<uint32_t, kLetters * kPairRow>;

[[gnu::always_inline]] inline void pair_up(const Codes& codes, PairCodes& pairs) {
  for (size_t second = 0; second < kLetters; ++second) {
    const uint32_t code = codes[second];
    for (size_t first = 0; first < kLetters; ++first)
      pairs[(second * kPairRow) + first] =
          ((codes[first] >> 4) << ((code & 15) + 8)) + (codes[first] & 15) + ((code >> 4 << 8) | (code & 15));
  }
}

// A stream holds its last letter first. Vectors join the codes in eights, which nearly always fit one step.
[[gnu::always_inline]] inline const char* write_stream(const Codes& codes, const PairCodes& pairs,
                                                       std::string_view text, char* out) {
  using Halves __attribute__((ext_vector_type(4))) = uint64_t;
  BitWriter writer(out);
  const auto put_singly = [&](std::string_view letters) __attribute__((always_inline)) {
    for (const uint8_t letter : std::views::reverse(letters))
      writer.put(codes[letter] >> 4, codes[letter] & 15);
  };
  for (; text.size() >= kStretchBytes; text.remove_suffix(kStretchBytes)) {
    const char* const stretch = text.end() - kStretchBytes;
    alignas(32) std::array<uint16_t, kStretchBytes / 2> places;
    std::memcpy(places.data(), stretch, kStretchBytes);
    for (uint16_t& place : places) place -= (place >> 8) * (256 - kPairRow);
    // By which pair of its eight letters, so that no vector needs shuffling.
    constexpr size_t kEights = kStretchBytes / 8;
    alignas(32) std::array<std::array<uint64_t, kEights>, 4> found;
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t at = 0; at < kEights; ++at) {
#pragma unroll
      for (size_t pair = 0; pair < 4; ++pair) found[pair][at] = computed(pairs[places[(4 * at) + pair]]);
    }
    alignas(32) std::array<uint64_t, kEights> values;
    alignas(32) std::array<uint64_t, kEights> bits;
    for (size_t at = 0; at < kEights; at += 4) {
      Halves value = 0;
      Halves sum = 0;
#pragma unroll
      for (size_t pair = 0; pair < 4; ++pair) {
        Halves code;
        std::memcpy(&code, &found[pair][at], sizeof code);
        value = value << (code & 63) | code >> 8;
        sum += code & 63;
      }
      std::memcpy(&values[at], &value, sizeof value);
      std::memcpy(&bits[at], &sum, sizeof sum);
    }
#pragma unroll 4
    for (size_t at = kEights; at-- > 0;) {
      if (bits[at] <= 56) [[likely]] {
        writer.put(values[at], bits[at]);
      } else {
        put_singly({stretch + (8 * at), 8});
      }
    }
  }
  put_singly(text);
  writer.put(1, 1);
  return writer.end();
}

[[gnu::always_inline]] inline size_t ascii_bytes(std::string_view text) {
  size_t bytes = 0;
  while (bytes + 64 <= text.size() && text::Window<uint64_t>(&text[bytes]).within(kLetters, 255) == 0)
    bytes += 64;
  return bytes;
}

}  // namespace

size_t ascii_frame_reach(std::string_view text) {
  constexpr size_t kLeastBytes = 16 << 10;
  const size_t bytes = run_fastest<ascii_bytes>(text.substr(0, 1U << kMostTextBits));
  return bytes >= kLeastBytes ? bytes : 0;
}

size_t write_ascii_frame(std::string_view text, std::span<char> out) {
  constexpr size_t kLiteralsAt = 10;
  constexpr size_t kSizesAt = kLiteralsAt + 1 + (kLetters / 2);
  struct Workspace {
    PairCodes pairs;
    text::Room<char> frame;
  };
  Borrowed<Workspace> space;
  char* const frame = space->frame.make((text.size() * kMostBits / 8) + (2 * kSizesAt));
  const Widths widths = choose_widths(text);
  const Codes codes = codes_of(widths);
  run_fastest<pair_up>(codes, space->pairs);

  char* end = frame + kSizesAt + 6;
  std::array<uint16_t, 4> sizes;
  const size_t each = (text.size() + 3) / 4;
  for (size_t stream = 0; stream < sizes.size(); ++stream) {
    sizes[stream] =
        run_fastest<write_stream>(codes, space->pairs, text.substr(stream * each, each), end) - end;
    end += sizes[stream];
  }
  const size_t literal_bytes = end - (frame + kLiteralsAt);
  *end++ = 0;  // no repeats
  const size_t frame_bytes = end - frame;
  if (frame_bytes > std::min(out.size(), text.size())) return 0;

  BitWriter headers(frame);
  headers.put((kMostTextBits - 10) << 11, 16);
  headers.put((frame_bytes - 5) << 3 | 0b101, 24);                   // compressed, and the last
  headers.put(literal_bytes << 22 | text.size() << 4 | 0b1110, 40);  // four streams, compressed
  frame[kLiteralsAt] = static_cast<char>(127 + kLetters - 1);
  const uint32_t least_width = std::ranges::min(widths);
  for (size_t letter = 0; letter < kLetters; letter += 2) {
    const unsigned second = letter + 2 < kLetters ? std::bit_width(widths[letter + 1] / least_width) : 0;
    frame[kLiteralsAt + 1 + (letter / 2)] =
        static_cast<char>(std::bit_width(widths[letter] / least_width) << 4 | second);
  }
  std::memcpy(frame + kSizesAt, sizes.data(), 6);
  std::copy(frame, end, out.data());
  return frame_bytes;
}

}  // namespace prefixsort
