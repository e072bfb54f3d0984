// Fields are found with a bit for each byte, 512 bytes at a time, and only the odd places get a closer
// look. How text is cut is no part of the format: any cut that the symbols can express reads back the same.

#include "text/boundaries.h"

#include "text/lexicon.h"
#include "text/shape.h"

namespace prefixsort::text {
namespace {

constexpr unsigned kLongNumberDigits = 10;

// Of a *chunk* of 64 bytes each.
constexpr size_t kChunks = 8;
using Bits = VectorOf<uint64_t, kChunks>;

// A bit for each byte, in as many rows.
enum Mark : uint8_t {
  kDigit,
  kSmall,
  kCapital,
  kHexLetter,
  kPercent,
  kLineEnd,
  kInside,   // a body
  kStart,    // of a field
  kSuspect,  // it follows what may be an identifier or a long number
  kMarks
};

#pragma clang attribute push(__attribute__((always_inline)), apply_to = function)

struct Marks {
  uint64_t* operator[](size_t row) const { return all + (row * (chunks + (2 * kChunks))) + 1; }
  Bits get(Mark row, size_t chunk) const { return load_as<Bits>((*this)[row] + chunk); }
  void set(Mark row, size_t chunk, Bits bits) const { std::memcpy((*this)[row] + chunk, &bits, sizeof bits); }

  uint64_t* all;
  size_t chunks;  // the last is beyond the text
};

// The bits of some bytes, and of those before.
struct Track {
  Bits operator=(Bits next) {  // NOLINT(misc-unconventional-assign-operator)
    before = __builtin_shufflevector(now, next, 7, 8, 9, 10, 11, 12, 13, 14);
    return now = next;
  }
  Bits earlier(unsigned by = 1) const { return now << by | before >> (64 - by); }

  Bits now = 0;
  Bits before = 0;
};

inline void mark(const char* text, const Marks marks) {
  for (size_t chunk = 0; chunk < marks.chunks; ++chunk) {
    const Window<uint64_t> window(text + (64 * chunk));
    marks[kDigit][chunk] = window.within('0', '9');
    marks[kSmall][chunk] = window.within('a', 'z') | window.within(0x80, 0xff);
    marks[kCapital][chunk] = window.within('A', 'Z');
    marks[kHexLetter][chunk] = window.lowered().within('a', 'f');
    marks[kPercent][chunk] = window.equal('%');
    marks[kLineEnd][chunk] = window.equal('\n');
  }
#pragma unroll
  for (const Mark row : {kDigit, kSmall, kCapital, kHexLetter, kPercent, kLineEnd})
    marks.set(row, marks.chunks, 0);
  Track escape, digit, small, letter, line_end, two_digits, four_digits, ten_digits, changes;
  for (size_t chunk = 0; chunk < marks.chunks; chunk += kChunks) {
    // An escape such as %20 is a separator.
    const Bits hex = marks.get(kDigit, chunk) | marks.get(kHexLetter, chunk);
    const Bits next_hex = marks.get(kDigit, chunk + 1) | marks.get(kHexLetter, chunk + 1);
    escape = marks.get(kPercent, chunk) & (hex >> 1 | next_hex << 63) & (hex >> 2 | next_hex << 62);
    const Bits unescaped = ~(escape.earlier(1) | escape.earlier(2));
    const Bits capital = marks.get(kCapital, chunk) & unescaped;
    digit = marks.get(kDigit, chunk) & unescaped;
    small = marks.get(kSmall, chunk) & unescaped;
    letter = small.now | capital;
    line_end = marks.get(kLineEnd, chunk);
    const Bits inside = digit.now | letter.now;
    changes = (letter.earlier() & digit.now) | (digit.earlier() & letter.now) | (small.earlier() & capital);
    // A number of 10 to 14 digits, such as a timestamp, is cut before its last six.
    two_digits = digit.now & digit.earlier();
    four_digits = two_digits.now & two_digits.earlier(2);
    ten_digits = four_digits.now & four_digits.earlier(4) & two_digits.earlier(8);
    const Bits long_number = ten_digits.now & ten_digits.earlier(5);
    const auto later_digit = [&](unsigned by) {
      return digit.now >> by | marks.get(kDigit, chunk + 1) << (64 - by);
    };
    Bits last_six = four_digits.earlier() & digit.now & ~later_digit(6);
#pragma unroll
    for (unsigned by = 1; by < 6; ++by) last_six &= later_digit(by);
    const Bits starts = ((inside | escape.now) & ~(digit.earlier() | letter.earlier())) | changes.now |
                        line_end.earlier() | escape.earlier(3) | last_six;
    const auto halves = __builtin_bit_cast(Vector, starts);  // a start in each keeps bodies short
    marks.set(kStart, chunk, __builtin_bit_cast(Bits, __builtin_elementwise_max(halves, Vector(1))));
    marks.set(kInside, chunk, inside);

    // A sum carries a bit on to the end of the digits and letters in which it lies.
    const Bits after_change = changes.earlier() & inside;
    const Bits second_change = changes.now & (((inside + after_change) ^ inside) | after_change);
    marks.set(kSuspect, chunk, second_change | long_number);
  }
  marks[kInside][-1] = 0;
  marks[kStart][0] |= 1;
}

// `count` is 64 at most.
inline void fill(uint64_t* bits, size_t first, unsigned count, bool value) {
  const uint64_t ones = count < 64 ? low_bits(UINT64_MAX, count) : UINT64_MAX;
  uint64_t* const at = bits + (first / 64);
  at[0] = value ? at[0] | ones << first % 64 : at[0] & ~(ones << first % 64);
  at[1] = value ? at[1] | ones >> 1 >> ~first % 64 : at[1] & ~(ones >> 1 >> ~first % 64);
}
inline void set(uint64_t* bits, size_t at) { bits[at / 64] |= uint64_t{1} << at % 64; }

// A long number tends to be a date or a slow counter, and then digits that vary. Returns how far it looked.
inline size_t split_number(const Marks& marks, size_t at, uint64_t digit, unsigned run_size) {
  if (run_size < 64) digit = low_bits(digit, run_size);
  uint64_t long_ones = digit;
#pragma unroll
  for (const unsigned by : {1, 2, 4, 2}) long_ones &= long_ones >> by;
  if (long_ones == 0) return at + run_size;
  at += std::countr_zero(long_ones);
  const size_t end = at + std::countr_one(digit >> std::countr_zero(long_ones));
  fill(marks[kStart], at + 1, end - at - 1, false);
  set(marks[kStart], end);  // more digits may follow, and the start that kept their body short may be gone
  while (end - at >= kLongNumberDigits) set(marks[kStart], at += std::min<size_t>(end - at - 6, 8));
  return end;
}

// Takes a closer look at each suspect, and corrects the marks. Lists class << 16 | start for each identifier.
inline uint32_t* inspect(const char* text, const Marks marks, uint32_t* suspects, uint32_t* identifiers) {
  uint32_t* last = suspects;
  for (uint64_t chunk = 0, carry = 0; chunk < marks.chunks; ++chunk) {
    const uint64_t inside = marks[kInside][chunk];
    const uint64_t all = marks[kSuspect][chunk];
    // Only the first of a stretch of digits and letters is left.
    last = list_bits(all & ~__builtin_addcl(inside, all, carry, &carry), 64 * chunk, last);
  }
  for (size_t done = 0; const size_t suspect : std::span(suspects, last)) {
    if (suspect < done) continue;
    const uint64_t* const inside = marks[kInside] + (suspect / 64);
    const uint64_t before = inside[0] << 1 << ~suspect % 64 | inside[-1] >> suspect % 64;
    const size_t at = std::max(done, suspect - std::min(std::countl_one(before), 48));
    const Shape shape(text + at);
    LetterRun run = shape.find_identifier();
    done = run.alphabet == kAlphabets ? split_number(marks, at, shape.digit, run.size) : at;
    while (run.alphabet != kAlphabets && run.size > 0) {
      *identifiers++ = run_class(run.alphabet, run.size) << kClassShift | done;
      fill(marks[kInside], done, run.size, true);
      fill(marks[kStart], done, run.size, false);
      set(marks[kStart], done);
      set(marks[kStart], done += run.size);
      run.size = run.size == kMostRunBytes ? Shape(text + done).size_in(run.alphabet) : 0;
    }
  }
  return identifiers;
}

// Fills the cut, and turns the identifiers' starts into their fields.
inline void list_fields(Vectors cpu, const Marks marks, uint32_t size, std::span<uint32_t> identifiers,
                        Cut& cut) {
  constexpr Mark kEnd = kDigit;
  constexpr Mark kFieldsBefore = kSmall;
  Track inside, goes_on;
  for (size_t chunk = 0; chunk < marks.chunks; chunk += kChunks) {
    const Bits outside = ~(inside = marks.get(kInside, chunk));
    Bits starts = marks.get(kStart, chunk) & ~(outside & inside.earlier());
    static_assert(kMostSeparatorBytes == 4);
    goes_on = outside & ~inside.earlier() & ~starts;
    starts |= goes_on.now & goes_on.earlier(1) & goes_on.earlier(2) & goes_on.earlier(3);
    marks.set(kStart, chunk, starts);
    marks.set(kEnd, chunk, (inside.earlier() & (outside | starts)) | (outside & starts));
  }
  marks[kStart][size / 64] = low_bits(marks[kStart][size / 64], size % 64);
  cpu.list_places(marks[kEnd], (size / 64) + 1, cut.ends);
  cut.count = cpu.list_places(marks[kStart], (size / 64) + 1, cut.starts) - cut.starts;
  for (size_t chunk = 0, count = 0; chunk <= size / 64; count += std::popcount(marks[kStart][chunk++]))
    marks[kFieldsBefore][chunk] = count;
  std::fill_n(cut.starts + cut.count, 2 * kWidth, size);
  std::fill_n(cut.ends + cut.count, 2 * kWidth, size);
  for (uint32_t& identifier : identifiers) {
    const uint16_t start = identifier;
    identifier += marks[kFieldsBefore][start / 64] +
                  std::popcount(low_bits(marks[kStart][start / 64], start % 64)) - start;
  }
}

#pragma clang attribute pop

}  // namespace

Cut Boundaries::find(std::string_view text) {
  constexpr size_t kPaddingBytes = 192;
  invariant(text.size() <= kMostSegmentBytes, "a segment's places fit 16 bits");
  char* const padded = text_.make(text.size() + kPaddingBytes);
  std::memset(padded + text.copy(padded, text.size()), 0, kPaddingBytes);
  const size_t chunks = (text.size() / 64) + 2;
  const Marks marks{marks_.make(kMarks * (chunks + (2 * kChunks))), chunks};
  const size_t most = text.size() + kSpareElements;
  Cut cut{padded, starts_.make(most), ends_.make(most + 64)};
  run_fastest<mark>(padded, marks);
  uint32_t* const first = identifiers_.make(most);
  identifier_count_ = run_fastest<inspect>(padded, marks, cut.starts, first) - first;
  run_on_vectors<list_fields>(marks, text.size(), std::span(first, identifier_count_), cut);
  return cut;
}

}  // namespace prefixsort::text
