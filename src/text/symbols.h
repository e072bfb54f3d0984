// The symbols of a segment and the features that each is coded under. A field is
//
//   symbol: class << 7 | separator, and then, by class,
//     word      its index, as extra bits
//     run       groups of digits, as plain bits
//     spelled   a symbol for each byte, then kEndOfWord unless it has the greatest length
//     copy      numbers: lines back, column, count (0 for all that remains of that line)

#pragma once

#include <algorithm>
#include <array>

#include "text/context_tree.h"
#include "text/copies.h"

namespace prefixsort::text {

// Each has a context tree of its own.
enum Stream : uint8_t { kFieldStream, kSpellingStream, kLinesBackStream, kColumnStream, kCountStream, kStreams };

constexpr uint32_t kEndOfWord = 256;

// A number below 2^15: small ones are symbols, and the others are cut into a size and extra bits.
struct Number {
  static constexpr uint32_t kSmall = 32;
  static constexpr uint32_t kSymbols = kSmall + 20;

  explicit Number(uint32_t value) : symbol(value) {
    if (value < kSmall) return;
    extra_bits = std::bit_width(value) - 2;
    symbol = kSmall + (extra_bits - 4) * 2 + (value >> extra_bits & 1);
    extra = value % (1U << extra_bits);
  }
  static unsigned extra_bits_of(uint32_t symbol) { return symbol < kSmall ? 0 : (symbol - kSmall) / 2 + 4; }
  static uint32_t value_of(uint32_t symbol, uint32_t extra) {
    return symbol < kSmall ? symbol : (2 + symbol % 2) << extra_bits_of(symbol) | extra;
  }

  uint32_t symbol;
  uint32_t extra = 0;
  uint8_t extra_bits = 0;
};

// What writer and reader remember of the fields so far.
class History {
 public:
  void add_field(uint8_t tag, uint8_t separator, bool ends_line) {
    recent_ = recent_ << 16 | tag << 8 | separator;
    column_ = ends_line ? 0 : column_ + 1;
    line_end_ = ends_line ? (recent_ >> 16) * 37 + tag : line_end_;
  }
  void add_copy(uint32_t lines_back) { last_lines_back_ = std::bit_width(lines_back); }

  // The tags and separators of three fields, the column, and how the last line ended.
  Features for_field() const { return (recent_ & 0xffff'ffff'ffff) | column() << 48 | Features{line_end_} << 56; }

  // `letters` holds the word so far, its latest byte lowest.
  Features for_spelling(uint32_t letters, unsigned size, uint8_t separator) const {
    return letters | Features{size} << 32 | Features{separator} << 40 | (recent_ & 0xffff) << 48;
  }

  // `one` and `other` are what is known of the copy so far.
  Features for_copy(uint8_t separator, uint32_t one, uint32_t other) const {
    return (recent_ & 0xff'ffff) | column() << 24 | Features{separator} << 32 | Features{last_lines_back_} << 40 |
           Features{std::min(one, 255U)} << 48 | Features{std::min(other, 255U)} << 56;
  }

 private:
  Features column() const { return std::min(column_, 255U); }

  uint64_t recent_ = 0;
  uint32_t column_ = 0;
  uint8_t line_end_ = 0;
  uint8_t last_lines_back_ = 0;
};

// Turns a segment into calls of `sink.put(stream, features, symbol, extra, extra_bits)` and
// `sink.put_bits(value, bits)`. Packing and training differ only in their sinks.
template <typename Sink>
class SymbolWriter {
 public:
  SymbolWriter(const Lexicon& lexicon, Sink& sink) : lexicon_(lexicon), sink_(sink) {}

  // Stops early once `sink.full()`. Returns how many bytes of the segment it covered.
  size_t write(const Segment& segment, std::span<const Copy> copies) {
    const auto fields = segment.fields();
    size_t next = 0;
    while (next < fields.size() && !sink_.full()) {
      if (copies.empty() || copies[0].first != next) {
        put_field(fields[next], segment.text() + fields[next].start);
        remember(fields[next++]);
        continue;
      }
      put_copy(copies[0], fields[next + copies[0].count - 1].separator);
      for (size_t i = 0; i < copies[0].count; ++i) remember(fields[next++]);
      copies = copies.subspan(1);
    }
    return next < fields.size() ? fields[next].start : segment.size();
  }

 private:
  void remember(const Field& field) {
    history_.add_field(lexicon_.classes[field.body_class].tag, field.separator,
                       lexicon_.separators.ends_line(field.separator));
  }

  void put_field(const Field& field, const char* body) {
    sink_.put(kFieldStream, history_.for_field(), field.body_class << kSeparatorBits | field.separator,
              field.index, lexicon_.classes[field.body_class].index_bits);
    if (field.body_class >= kFirstWordClass || field.body_class == kEmptyClass) return;
    if (field.body_class == kSpelledClass) return put_spelling(field, body);
    with_alphabet((field.body_class - kFirstRunClass) / kMostRunBytes,
                  [&]<unsigned kAlphabet> { put_run<kAlphabet>(body, field.size); });
  }

  void put_spelling(const Field& field, const char* body) {
    uint32_t letters = 0;
    for (unsigned i = 0; i < std::min<unsigned>(field.size + 1, kMostWordBytes); ++i) {
      const uint32_t symbol = i < field.size ? static_cast<uint8_t>(body[i]) : kEndOfWord;
      sink_.put(kSpellingStream, history_.for_spelling(letters, i, field.separator), symbol, 0, 0);
      letters = letters << 8 | symbol;
    }
  }

  template <unsigned kAlphabet>
  void put_run(const char* body, unsigned size) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    const auto put_group = [&](unsigned count) {
      uint32_t value = 0;
      for (unsigned i = count; i-- > 0;) value = value * kRadix.size + kRadix.digits[static_cast<uint8_t>(body[i])];
      sink_.put_bits(value, kRadix.bits[count]);
      body += count;
    };
    for (; size > kRadix.group; size -= kRadix.group) put_group(kRadix.group);
    put_group(size);
  }

  void put_copy(const Copy& copy, uint8_t separator) {
    const auto put_number = [&](Stream stream, uint32_t one, uint32_t other, uint32_t value) {
      const Number number(value);
      sink_.put(stream, history_.for_copy(separator, one, other), number.symbol, number.extra, number.extra_bits);
    };
    sink_.put(kFieldStream, history_.for_field(), kCopyClass << kSeparatorBits | separator, 0, 0);
    put_number(kLinesBackStream, 0, 0, copy.lines_back);
    const uint32_t distance = std::bit_width(copy.lines_back);
    put_number(kColumnStream, distance, copy.line_size, copy.column);
    const uint32_t remaining = copy.line_size - copy.column;
    put_number(kCountStream, distance, remaining, copy.count == remaining ? 0 : copy.count);
    history_.add_copy(copy.lines_back);
  }

  const Lexicon& lexicon_;
  Sink& sink_;
  History history_;
};

}  // namespace prefixsort::text
