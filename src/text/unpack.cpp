// The reverse of pack.cpp and of symbols.h's writer.

#include <memory>

#include "text/model.h"

namespace prefixsort::text {
namespace {

// What a later copy needs to know of a field.
struct Seen {
  uint32_t start;
  uint8_t size;
  uint8_t tag;
  uint8_t separator;
};

struct Workspace {
  std::array<Seen, kMostSegmentFields> seen;
  std::array<uint16_t, kMostSegmentFields + 2> line_starts;
};

// A field is written whole before its end is checked, which is what the slack after the text is for.
class SegmentReader {
 public:
  SegmentReader(const Model& model, std::string_view stream, char* text, size_t size, Workspace& space)
      : model_(model), lexicon_(model.lexicon), in_(stream), text_(text), size_(size), space_(space) {
    space_.line_starts[0] = 0;
  }

  bool read() {
    while (at_ < size_)
      if (fields_ == kMostSegmentFields || !take_field()) return false;
    return at_ == size_ && in_.done();
  }

 private:
  bool take_field() {
    const uint32_t symbol = model_.trees[kFieldStream].take(in_, history_.for_field());
    const uint32_t body_class = symbol >> kSeparatorBits;
    const uint8_t separator = symbol % kMostSeparators;
    if (body_class >= lexicon_.classes.size()) return false;
    const Class& known = lexicon_.classes[body_class];
    const uint32_t index = in_.take_extra(known.index_bits);
    unsigned size = 0;
    if (body_class >= kFirstWordClass) {
      const Word& word = lexicon_.words[known.first_word + index];
      std::memcpy(text_ + at_, &word, sizeof word);
      size = word.size();
    } else if (body_class >= kFirstRunClass) {
      size = (body_class - kFirstRunClass) % kMostRunBytes + 1;
      with_alphabet((body_class - kFirstRunClass) / kMostRunBytes,
                    [&]<unsigned kAlphabet> { take_run<kAlphabet>(size); });
    } else if (body_class == kCopyClass) {
      return take_copy(separator);
    } else if (body_class == kSpelledClass) {
      size = take_spelling(separator);
    }
    finish_field(size, known.tag, separator);
    return true;
  }

  // Records a field whose body is in place, and writes its separator.
  void finish_field(uint8_t size, uint8_t tag, uint8_t separator) {
    const bool ends_line = lexicon_.separators.ends_line(separator);
    space_.seen[fields_++] = {static_cast<uint32_t>(at_), size, tag, separator};
    history_.add_field(tag, separator, ends_line);
    space_.line_starts[line_ + 1] = fields_;
    line_ += ends_line ? 1 : 0;
    const Separator bytes = lexicon_.separators[separator];
    std::memcpy(text_ + at_ + size, &bytes, sizeof bytes);
    at_ += size + size_of(bytes);
  }

  unsigned take_spelling(uint8_t separator) {
    uint32_t letters = 0;
    unsigned size = 0;
    for (; size < kMostWordBytes; ++size) {
      const uint32_t symbol = model_.trees[kSpellingStream].take(in_, history_.for_spelling(letters, size, separator));
      in_.take_extra(0);
      if (symbol >= kEndOfWord) break;
      text_[at_ + size] = static_cast<char>(symbol);
      letters = letters << 8 | symbol;
    }
    return size;
  }

  template <unsigned kAlphabet>
  void take_run(unsigned size) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    for (unsigned done = 0; done < size; done += kRadix.group) {
      uint32_t value = in_.take_bits(kRadix.bits[std::min(size - done, kRadix.group)]);
      for (unsigned i = 0; i < kRadix.group; ++i, value /= kRadix.size)
        text_[at_ + done + i] = kRadix.characters[value % kRadix.size];
    }
  }

  // Damage gives a number too large for any segment.
  uint32_t take_number(Stream stream, Features features) {
    const uint32_t symbol = std::min(model_.trees[stream].take(in_, features), Number::kSymbols - 1);
    return Number::value_of(symbol, in_.take_extra(Number::extra_bits_of(symbol)));
  }

  bool take_copy(uint8_t separator) {
    const uint32_t lines_back = take_number(kLinesBackStream, history_.for_copy(separator, 0, 0));
    if (lines_back > line_) return false;
    const size_t line_start = space_.line_starts[line_ - lines_back];
    const uint32_t line_size = (lines_back == 0 ? fields_ : space_.line_starts[line_ - lines_back + 1]) - line_start;
    const uint32_t distance = std::bit_width(lines_back);
    const uint32_t column = take_number(kColumnStream, history_.for_copy(separator, distance, line_size));
    if (column >= line_size) return false;
    const uint32_t remaining = line_size - column;
    uint32_t count = take_number(kCountStream, history_.for_copy(separator, distance, remaining));
    if (count == 0) count = remaining;
    if (count > remaining || count > kMostSegmentFields - fields_) return false;
    history_.add_copy(lines_back);
    return copy_fields({&space_.seen[line_start + column], count}, separator);
  }

  bool copy_fields(std::span<const Seen> sources, uint8_t separator) {
    const Seen last = sources.back();
    const size_t shift = at_ - sources[0].start;
    const size_t size = last.start + last.size - sources[0].start;
    if (size > size_ - at_) return false;
    std::memcpy(text_ + at_, text_ + sources[0].start, size);
    for (Seen field : sources.first(sources.size() - 1)) {
      field.start += shift;
      space_.seen[fields_++] = field;
      history_.add_field(field.tag, field.separator, false);
    }
    at_ = last.start + shift;
    finish_field(last.size, last.tag, separator);
    return true;
  }

  const Model& model_;
  const Lexicon& lexicon_;
  StepReader in_;
  char* text_;
  size_t size_;
  Workspace& space_;
  History history_;
  size_t at_ = 0;
  size_t fields_ = 0;
  size_t line_ = 0;
};

}  // namespace

[[gnu::flatten]] bool unpack_text(const Model& model, std::string_view packed, char* raw, size_t size) {
  thread_local const auto space = std::make_unique_for_overwrite<Workspace>();
  ByteReader reader(packed);
  for (;;) {
    const uint64_t given_bytes = reader.varint();
    const bool last = given_bytes == 0;
    const uint64_t text_bytes = last ? size : given_bytes;
    if (text_bytes > std::min(size, kMostSegmentBytes)) return false;
    if (!SegmentReader(model, last ? reader.rest() : reader.sized(), raw, text_bytes, *space).read()) return false;
    if (last) return true;
    raw += text_bytes;
    size -= text_bytes;
  }
}

}  // namespace prefixsort::text
