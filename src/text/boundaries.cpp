// Fields are found with a bit for each byte, 64 bytes at a time, and only the odd places get a closer
// look. How text is cut is no part of the format: any cut that the symbols can express reads back the same.

#include "text/boundaries.h"

#include "base/cpu.h"
#include "text/shape.h"

namespace prefixsort::text {
namespace {

constexpr size_t kPaddingBytes = 192;
constexpr size_t kSpareChunks = 3;
constexpr unsigned kLongNumberDigits = 10;

// A bit for each byte.
struct Marks {
  uint64_t* outside;   // of any body
  uint64_t* starts;    // of fields
  uint64_t* suspects;  // in what may be an identifier, a long number or an escape such as %20
};

// The bits of the bytes `by` places earlier.
uint64_t earlier(uint64_t bits, uint64_t last_bits, unsigned by = 1) {
  return bits << by | last_bits >> (64 - by);
}

[[gnu::always_inline]] inline void mark(const char* text, size_t chunks, Marks marks) {
  struct {
    uint64_t digit, small, letter, line_end, two_digits, four_digits;
  } now{}, last{};
  for (size_t chunk = 0; chunk < chunks; ++chunk, last = now) {
    const Window<uint64_t> window(text + 64 * chunk);
    const uint64_t capital = window.within('A', 'Z');
    const uint64_t percent = window.equal('%');
    now.digit = window.within('0', '9');
    now.small = window.within('a', 'z') | window.within(0x80, 0xff);
    now.letter = now.small | capital;
    now.line_end = window.equal('\n');
    const uint64_t after_digit = earlier(now.digit, last.digit);
    const uint64_t after_letter = earlier(now.letter, last.letter);
    const uint64_t body = now.digit | now.letter;
    const uint64_t changes =
        (after_letter & now.digit) | (after_digit & now.letter) | (earlier(now.small, last.small) & capital);
    marks.outside[chunk] = ~body;
    marks.starts[chunk] =
        ((body | percent) & ~(after_digit | after_letter)) | changes | earlier(now.line_end, last.line_end);
    now.two_digits = now.digit & after_digit;
    now.four_digits = now.two_digits & earlier(now.two_digits, last.two_digits, 2);
    const uint64_t long_number = now.four_digits & earlier(now.four_digits, last.four_digits, 4) &
                                 earlier(now.two_digits, last.two_digits, 8);
    uint64_t after_change = changes << 1;
    for (const unsigned by : {1, 2, 4}) after_change |= after_change << by;
    marks.suspects[chunk] = (changes & after_change) | long_number | percent;
  }
  marks.starts[0] |= 1;
}

// Takes a closer look at each suspect, and corrects the marks.
class Inspector {
 public:
  Inspector(const char* text, Marks marks, std::vector<Identifier>& identifiers)
      : text_(text), marks_(marks), identifiers_(identifiers) {}

  [[gnu::always_inline]] void inspect(size_t chunks) {
    for (size_t chunk = 0; chunk < chunks;) {
      uint64_t suspects = marks_.suspects[chunk] & ~uint64_t{0} << done_ % 64;
      while (suspects == 0 && ++chunk < chunks) suspects = marks_.suspects[chunk];
      if (suspects == 0) return;
      const size_t at = 64 * chunk + std::countr_zero(suspects);
      done_ = std::max(at + 1, text_[at] == '%' ? inspect_escape(at) : inspect_run(start_of_run(at)));
      chunk = done_ / 64;
    }
  }

 private:
  static void set(uint64_t* bits, size_t at) { bits[at / 64] |= uint64_t{1} << at % 64; }
  // `count` is 1 to 64.
  static void clear(uint64_t* bits, size_t first, unsigned count) {
    const uint64_t ones = ~uint64_t{0} >> (64 - count);
    bits[first / 64] &= ~(ones << first % 64);
    bits[first / 64 + 1] &= ~(ones >> 1 >> (63 - first % 64));
  }

  size_t start_of_run(size_t at) const {
    const uint64_t last_chunk = at >= 64 ? marks_.outside[at / 64 - 1] : ~uint64_t{0};
    const uint64_t before = marks_.outside[at / 64] << 1 << (63 - at % 64) | last_chunk >> at % 64;
    return std::max(done_, at - std::min(std::countl_zero(before), 48));
  }

  // An escape is a separator. This and the next return how far they have looked.
  size_t inspect_escape(size_t at) {
    const auto is_hex = [](uint8_t byte) { return byte - 48U < 10 || (byte | 0x20U) - 'a' < 6; };
    if (!is_hex(text_[at + 1]) || !is_hex(text_[at + 2])) return at;
    set(marks_.outside, at + 1);
    set(marks_.outside, at + 2);
    clear(marks_.starts, at + 1, 2);
    set(marks_.starts, at + 3);
    return at + 3;
  }

  [[gnu::always_inline]] size_t inspect_run(size_t at) {
    const Shape shape(text_ + at);
    if (const int digits = std::countr_one(shape.digit);
        digits >= int{kLongNumberDigits} &&
        digits == std::countr_one(shape.digit | shape.lower | shape.upper))
      return split_number(at, low_or_all(shape.digit, digits), digits);
    LetterRun run = shape.find_identifier();
    if (run.alphabet == kAlphabets) return split_number(at, low_or_all(shape.digit, run.size), run.size);
    while (run.size > 0) {
      identifiers_.push_back({static_cast<uint32_t>(at), run.alphabet, static_cast<uint8_t>(run.size)});
      clear(marks_.outside, at, run.size);
      clear(marks_.starts, at, run.size);
      set(marks_.starts, at);
      at += run.size;
      run.size = run.size == kMostRunBytes ? Shape(text_ + at).size_in(run.alphabet) : 0;
    }
    marks_.starts[at / 64] |= ~marks_.outside[at / 64] & uint64_t{1} << at % 64;
    return at;
  }

  static uint64_t low_or_all(uint64_t bits, unsigned count) {
    return count < 64 ? low_bits(bits, count) : bits;
  }

  // A long number tends to be a date or a slow counter, and then digits that vary.
  size_t split_number(size_t at, uint64_t digit, unsigned run_size) {
    uint64_t long_ones = digit;
    for (const unsigned by : {1, 2, 4, 2}) long_ones &= long_ones >> by;
    if (long_ones == 0) return at + run_size;
    at += std::countr_zero(long_ones);
    const size_t end = at + std::countr_one(digit >> std::countr_zero(long_ones));
    while (end - at >= kLongNumberDigits) set(marks_.starts, at += std::min<size_t>(end - at - 6, 8));
    return end;
  }

  const char* text_;
  Marks marks_;
  std::vector<Identifier>& identifiers_;
  size_t done_ = 0;
};

[[gnu::always_inline]] inline void inspect(Inspector inspector, size_t chunks) { inspector.inspect(chunks); }

// Lists the places of set bits, 8 at a time, until there are more than `most`. Returns how many.
[[gnu::always_inline]] inline size_t list_starts(const uint64_t* bits, size_t chunks, size_t most,
                                                 uint32_t* places) {
  using Narrow __attribute__((ext_vector_type(8))) = uint8_t;
  using Wide __attribute__((ext_vector_type(8))) = uint32_t;
  static constexpr auto kPlaces = [] {
    std::array<uint64_t, 256> table{};
    for (unsigned byte = 0; byte < 256; ++byte)
      for (unsigned bit = 8; bit-- > 0;)
        if ((byte >> bit & 1) != 0) table[byte] = table[byte] << 8 | bit;
    return table;
  }();
  size_t count = 0;
  Wide first = 0;
  for (size_t chunk = 0; chunk < chunks && count <= most; ++chunk) {
#pragma unroll
    for (size_t i = 0; i < 8; ++i) {
      const uint8_t byte = reinterpret_cast<const uint8_t*>(bits + chunk)[i];
      const Wide some = first + __builtin_convertvector(__builtin_bit_cast(Narrow, kPlaces[byte]), Wide);
      std::memcpy(places + count, &some, sizeof some);
      count += std::popcount(byte);
      first += 8;
    }
  }
  return count;
}

}  // namespace

unsigned Boundaries::View::long_body_size(size_t field) const {
  unsigned body = 0;
  while (body < size(field) && bits_at(outside, starts[field] + body) % 2 == 0) ++body;
  return body;
}

size_t Boundaries::find(std::string_view text) {
  text = text.substr(0, kMostSegmentBytes);
  char* padded = text_.make(text.size() + kPaddingBytes);
  std::memset(padded + text.copy(padded, text.size()), 0, kPaddingBytes);
  const size_t chunks = text.size() / 64 + 2;
  uint64_t* more_marks = marks_.make(2 * chunks);
  const Marks marks{outside_.make(chunks + kSpareChunks), more_marks, more_marks + chunks};
  run_fastest<mark>(padded, chunks, marks);
  identifiers_.clear();
  run_fastest<inspect>(Inspector(padded, marks, identifiers_), chunks);
  identifiers_.push_back({UINT32_MAX});
  marks.starts[text.size() / 64] |= uint64_t{1} << text.size() % 64;
  uint32_t* starts = starts_.make(std::min(text.size(), kMostSegmentFields) + 80);
  count_ = std::min(run_fastest<list_starts>(marks.starts, chunks, kMostSegmentFields, starts) - 1,
                    kMostSegmentFields);
  return starts[count_];
}

}  // namespace prefixsort::text
