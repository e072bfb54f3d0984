#include "text/symbols.h"

#include "text/bits.h"

namespace prefixsort::text {
namespace {

void grow(auto& buffer, size_t size) {
  if (buffer.size() < size) buffer.resize(size);
}

}  // namespace

class Symbols::Writer {
 public:
  Writer(Symbols& out, const Segment& segment, const Lexicon& lexicon)
      : out_(out),
        text_(segment.text()),
        lexicon_(lexicon),
        fields_(out.fields_.data()),
        spelling_(out.spelling_.data()),
        bits_(out.plain_bits_.data()) {}

  void put_field(const Field& field) {
    *fields_++ = field.body_class << kSeparatorBits | field.separator;
    bits_.put(field.index, lexicon_.classes[field.body_class].index_bits);
    if (field.body_class >= kFirstWordClass || field.body_class == kEmptyClass) return;
    const char* body = text_ + field.start;
    if (field.body_class == kSpelledClass) {
      std::memcpy(spelling_, body, sizeof(Word));
      spelling_ += field.size;
      *spelling_++ = kEndOfWord;
      return;
    }
    with_alphabet((field.body_class - kFirstRunClass) / kMostRunBytes,
                  [&]<unsigned kAlphabet> { put_run<kAlphabet>(body, field.size); });
  }

  void put_copy(const Copy& copy, uint8_t separator) {
    *fields_++ = kCopyClass << kSeparatorBits | separator;
    const CopyContext context(fields_[-2], fields_[-1], last_lines_back_, copy.own_column, lexicon_);
    const uint32_t remaining = copy.line_size - copy.column;
    put_number(kLinesBackStream, context.for_lines_back(), copy.lines_back);
    put_number(kColumnStream, context.within_line(copy.lines_back, copy.line_size), copy.column);
    put_number(kCountStream, context.within_line(copy.lines_back, remaining),
               copy.count == remaining ? 0 : copy.count);
    last_lines_back_ = copy.lines_back;
  }

  void finish() {
    out_.field_count_ = fields_ - out_.fields_.data();
    out_.spelling_bytes_ = spelling_ - out_.spelling_.data();
    out_.plain_bytes_ = bits_.size_bytes();
  }

 private:
  template <unsigned kAlphabet>
  void put_run(const char* body, unsigned size) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    const auto put_group = [&](unsigned count) {
      uint64_t value = 0;
#pragma unroll
      for (unsigned i = 0; i < kRadix.group; ++i)
        value += kRadix.digits[static_cast<uint8_t>(body[i])] * (i < count ? kRadix.weights[i] : 0);
      bits_.put(value, kRadix.bits[count]);
      body += count;
    };
    for (; size > kRadix.group; size -= kRadix.group) put_group(kRadix.group);
    put_group(size);
  }

  void put_number(Stream stream, Features features, uint32_t value) {
    const Number number(value);
    out_.copy_numbers_.push_back({features, number.symbol, stream});
    bits_.put(number.extra, number.extra_bits);
  }

  Symbols& out_;
  const char* text_;
  const Lexicon& lexicon_;
  uint32_t* fields_;
  uint8_t* spelling_;
  BitWriter bits_;
  uint32_t last_lines_back_ = 0;
};

[[gnu::flatten]] void Symbols::assign(const Segment& segment, std::span<const Copy> copies,
                                      const Lexicon& lexicon) {
  const std::span<const Field> fields = segment.fields();
  grow(fields_, fields.size());
  grow(spelling_, segment.size() + fields.size() + sizeof(Word));
  grow(plain_bits_, segment.size() + 5 * fields.size() + 8);  // a copy has 39 plain bits at most
  copy_numbers_.clear();
  Writer writer(*this, segment, lexicon);
  size_t next = 0;
  for (const Copy& copy : copies) {
    while (next < copy.first) writer.put_field(fields[next++]);
    next += copy.count;
    writer.put_copy(copy, fields[next - 1].separator);
  }
  while (next < fields.size()) writer.put_field(fields[next++]);
  writer.finish();
}

}  // namespace prefixsort::text
