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
#include <numeric>
#include <utility>

#include "base/borrowed.h"
#include "base/cpu.h"
#include "text/bits.h"
#include "text/room.h"
#include "text/window.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace prefixsort {
namespace {

using text::BitWriter;

constexpr size_t kLetters = 128;
constexpr unsigned kMostBits = 11;
constexpr unsigned kMostTextBits = 17;
constexpr size_t kStretchBytes = 512;

using Widths = std::array<uint32_t, kLetters>;  // powers of two, which add up to 2^kMostBits
using Codes = std::array<uint16_t, kLetters>;   // value << 4 | bits

[[gnu::always_inline]] inline Widths choose_widths(std::string_view text) {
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
  // Counting the larger ones takes no branch, and a fifth of the time of a sort.
  std::array<uint8_t, kLetters> neediest;
  for (const uint32_t need : needs) {
    uint32_t rank = 0;
#pragma clang loop vectorize(enable)
    for (const uint32_t other : needs) rank += other > need ? 1 : 0;
    neediest[rank] = need % kLetters;
  }
  for (uint32_t at = 0, room = (1U << kMostBits) - std::reduce(widths.begin(), widths.end()); room > 0;
       ++at) {
    uint32_t& width = widths[neediest[at % kLetters]];
    const uint32_t more = __builtin_unpredictable(width <= room) ? width : 0;
    width += more;
    room -= more;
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

void look_up(const Codes& codes, const char* text, uint16_t* found) {
#pragma unroll 8
  for (size_t at = 0; at < kStretchBytes; ++at) found[at] = codes[static_cast<uint8_t>(text[at])];
}

#ifdef __x86_64__
// A shuffle looks up one of 16 bytes, or gives 0 for a negative index. So each row holds its difference from
// the row before, and a letter sums the rows up to its own. The low and high bytes of the codes have a table
// each.
[[gnu::target("arch=x86-64-v3")]] void look_up_with_avx2(const Codes& codes, const char* text,
                                                         uint16_t* found) {
  constexpr size_t kRows = kLetters / 16;
  __m256i rows[kRows][2];  // NOLINT(*-avoid-c-arrays): std::array would drop the alignment
  const __m256i apart =
      _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15));
  __m256i last = _mm256_setzero_si256();
  for (size_t row = 0; row < kRows; ++row) {
    const __m256i both =
        _mm256_shuffle_epi8(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(&codes[16 * row])), apart);
    const __m256i difference = both ^ last;
    last = both;
    rows[row][0] = _mm256_permute4x64_epi64(difference, 0b10'00'10'00);
    rows[row][1] = _mm256_permute4x64_epi64(difference, 0b11'01'11'01);
  }
  for (size_t at = 0; at < kStretchBytes; at += 32) {
    __m256i letters = _mm256_permute4x64_epi64(
        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(text + at)), 0b11'01'10'00);
    __m256i low = _mm256_setzero_si256();
    __m256i high = low;
#pragma unroll
    for (const auto& row : rows) {
      low ^= _mm256_shuffle_epi8(row[0], letters);
      high ^= _mm256_shuffle_epi8(row[1], letters);
      letters = _mm256_sub_epi8(letters, _mm256_set1_epi8(16));
    }
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(found + at), _mm256_unpacklo_epi8(low, high));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(found + at + 16), _mm256_unpackhi_epi8(low, high));
  }
}

// The whole table fits four registers.
[[gnu::target("arch=x86-64-v4")]] void look_up_with_avx512(const Codes& codes, const char* text,
                                                           uint16_t* found) {
  for (size_t at = 0; at < kStretchBytes; at += 32) {
    const __m512i letters = _mm512_cvtepu8_epi16(_mm256_loadu_epi8(text + at));
    const __m512i low =
        _mm512_permutex2var_epi16(_mm512_loadu_epi16(&codes[0]), letters, _mm512_loadu_epi16(&codes[32]));
    const __m512i high =
        _mm512_permutex2var_epi16(_mm512_loadu_epi16(&codes[64]), letters, _mm512_loadu_epi16(&codes[96]));
    const __mmask32 is_high = _mm512_test_epi16_mask(letters, _mm512_set1_epi16(64));
    _mm512_storeu_epi16(found + at, _mm512_mask_blend_epi16(is_high, low, high));
  }
}
#endif

// A stream holds its last letter first. Vectors join the codes in fours, which leaves a quarter of the steps.
[[gnu::always_inline]] inline const char* write_stream(const Codes& codes, std::string_view text, char* out) {
  auto* look_up_stretch = look_up;
#ifdef __x86_64__
  if (cpu_level == CpuLevel::kAvx2) look_up_stretch = look_up_with_avx2;
  if (cpu_level >= CpuLevel::kAvx512) look_up_stretch = look_up_with_avx512;
#endif
  BitWriter writer(out);
  for (; text.size() >= kStretchBytes; text.remove_suffix(kStretchBytes)) {
    alignas(64) std::array<uint16_t, kStretchBytes> found;
    look_up_stretch(codes, text.end() - kStretchBytes, found.data());
    alignas(64) std::array<uint64_t, kStretchBytes / 4> values;
    alignas(64) std::array<uint64_t, kStretchBytes / 4> bits;
#pragma clang loop vectorize_width(8)
    for (size_t at = 0; at < values.size(); ++at) {
      const uint64_t four = text::bits_at(&found[4 * at], 0);
      values[at] = bits[at] = 0;
#pragma unroll
      for (unsigned shift = 0; shift < 64; shift += 16) {
        values[at] = values[at] << (four >> shift & 15) | (four >> shift & 0xffff) >> 4;
        bits[at] += four >> shift & 15;
      }
    }
#pragma unroll 4
    for (size_t at = values.size(); at-- > 0;) writer.put(values[at], bits[at]);
  }
  for (; !text.empty(); text.remove_suffix(1)) {
    const uint16_t code = codes[static_cast<uint8_t>(text.back())];
    writer.put(code >> 4, code & 15);
  }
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
  return run_fastest<ascii_bytes>(text.substr(0, 1U << kMostTextBits));
}

size_t write_ascii_frame(std::string_view text, std::span<char> out) {
  constexpr size_t kLiteralsAt = 10;
  constexpr size_t kSizesAt = kLiteralsAt + 1 + (kLetters / 2);
  struct FrameRoom : text::Room<char> {};
  Borrowed<FrameRoom> room;
  char* const frame = room->make((text.size() * kMostBits / 8) + (2 * kSizesAt));
  const Widths widths = run_fastest<choose_widths>(text);
  const Codes codes = codes_of(widths);

  char* end = frame + kSizesAt + 6;
  std::array<uint16_t, 4> sizes;
  const size_t each = (text.size() + 3) / 4;
  for (size_t stream = 0; stream < sizes.size(); ++stream) {
    sizes[stream] = run_fastest<write_stream>(codes, text.substr(stream * each, each), end) - end;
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
