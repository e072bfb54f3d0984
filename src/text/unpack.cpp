// The reverse of pack.cpp and symbols.cpp.

#include <memory>

#include "text/bits.h"
#include "text/lanes.h"
#include "text/model.h"

namespace prefixsort::text {
namespace {

constexpr size_t kMostSpellingBytes = kMostSegmentBytes + kMostSegmentFields;

// How far past the end of the text the last field may be written.
constexpr size_t kSlackBytes = kMostRunBytes + 2 * sizeof(Word);

using Readers = std::array<RansReader, kMostLanes>;

// Where a field's body lies in the segment's text.
struct Body {
  uint32_t start;
  uint32_t end;
};

// Left uninitialised, so that a thread that unpacks only small blocks touches little of it.
struct Workspace {
  std::array<uint32_t, kMostSegmentFields> symbols;
  std::array<uint8_t, kMostSpellingBytes + 2 * sizeof(Word)> spelling;
  std::array<Body, kMostSegmentFields> bodies;
  std::array<uint16_t, kMostSegmentFields + 2> line_starts;
};

template <typename History, typename Symbol>
[[gnu::noinline]] void take_symbols(Readers& shared_readers, size_t lanes, std::span<Symbol> symbols,
                                    const ContextTree& tree, const Lexicon& lexicon) {
  Readers readers = shared_readers;  // a copy that stores to `symbols` cannot alias
  std::array<History, kMostLanes> histories{};
  const auto take = [&](size_t lane, size_t place) __attribute__((always_inline)) {
    const auto symbol = static_cast<Symbol>(tree.take(readers[lane], histories[lane].features()));
    histories[lane].add(symbol, lexicon);
    symbols[place] = symbol;
  };
  if (lanes == 1) {
    for (size_t i = 0; i < symbols.size(); ++i) take(0, i);
  } else {
    const size_t each = symbols.size() / kMostLanes;
    for (size_t i = 0; i < each; ++i) {
#pragma unroll
      for (size_t lane = 0; lane < kMostLanes; ++lane) take(lane, lane * each + i);
    }
    for (size_t i = each * kMostLanes; i < symbols.size(); ++i) take(kMostLanes - 1, i);
  }
  shared_readers = readers;
}

// Turns symbols into text. A field is written whole before its end is checked, which is what the slack
// after the text is for.
class TextBuilder {
 public:
  TextBuilder(const Model& model, RansReader numbers, std::string_view plain_bits, size_t spelling_bytes,
              std::span<char> text, Workspace& space)
      : model_(model),
        lexicon_(model.lexicon),
        numbers_(numbers),
        bits_(plain_bits),
        text_(text.first(std::min(text.size(), kMostSegmentBytes))),
        spelling_(space.spelling.data()),
        spelling_end_(spelling_ + spelling_bytes),
        space_(space) {
    space_.line_starts[0] = 0;
  }

  // Returns the size of the text, or 0 for damage.
  size_t build(std::span<const uint32_t> symbols) {
    for (const uint32_t& symbol : symbols) {
      if (at_ >= text_.size() || fields_ == kMostSegmentFields || !add_body(symbol)) return 0;
      add_separator(symbol % kMostSeparators);
    }
    return at_ <= text_.size() && spelling_ == spelling_end_ && numbers_.done() && bits_.done() ? at_ : 0;
  }

 private:
  bool add_body(const uint32_t& symbol) {
    const uint32_t body_class = symbol >> kSeparatorBits;
    const uint32_t start = at_;
    // Classes that the lexicon lacks give the empty word.
    if (body_class - 1 >= kFirstWordClass - 1) {
      const Class& known = lexicon_.classes[body_class];
      const Word& word = lexicon_.words[known.first_word + bits_.take(known.index_bits)];
      at_ += word.size();
      std::memcpy(&text_[start], &word, sizeof word);
    } else if (body_class >= kFirstRunClass) {
      const unsigned size = (body_class - kFirstRunClass) % kMostRunBytes + 1;
      with_alphabet((body_class - kFirstRunClass) / kMostRunBytes,
                    [&]<unsigned kAlphabet> { add_run<kAlphabet>(size); });
    } else if (body_class == kCopyClass) {
      return fields_ > 0 && add_copy((&symbol)[-1], symbol);
    } else if (!add_spelled()) {
      return false;
    }
    space_.bodies[fields_++] = {start, at_};
    return true;
  }

  void add_separator(unsigned number) {
    space_.line_starts[line_ + 1] = fields_;
    line_ += lexicon_.separators.ends_line(number) ? 1 : 0;
    const Separator separator = lexicon_.separators[number];
    std::memcpy(text_.data() + at_, &separator, sizeof separator);
    at_ += size_of(separator);
  }

  bool add_spelled() {
    const unsigned size = std::countr_zero(Window<uint16_t>(spelling_).equal(kEndOfWord));
    std::memcpy(&text_[at_], spelling_, sizeof(Word));
    at_ += size;
    spelling_ += size + 1;
    return spelling_ <= spelling_end_;
  }

  template <unsigned kAlphabet>
  void add_run(unsigned size) {
    static constexpr const Radix& kRadix = kRadixes[kAlphabet];
    char* out = &text_[at_];
    for (unsigned done = 0; done < size; done += kRadix.group) {
      const uint32_t value = bits_.take(kRadix.bits[std::min(size - done, kRadix.group)]);
#pragma unroll
      for (unsigned i = 0; i < kRadix.group; ++i)
        *out++ = kRadix.characters[value / kRadix.weights[i] % kRadix.size];
    }
    at_ += size;
  }

  uint32_t take_number(Stream stream, Features features) {
    const uint32_t symbol = std::min(model_.trees[stream].take(numbers_, features), Number::kSymbols - 1);
    return Number::value_of(symbol, bits_.take(Number::extra_bits_of(symbol)));
  }

  bool add_copy(uint32_t last_symbol, uint32_t symbol) {
    const CopyContext context(last_symbol, symbol, last_lines_back_, fields_ - space_.line_starts[line_],
                              lexicon_);
    const uint32_t lines_back = last_lines_back_ = take_number(kLinesBackStream, context.for_lines_back());
    if (lines_back > line_) return false;
    const size_t line_start = space_.line_starts[line_ - lines_back];
    const size_t line_size =
        (lines_back == 0 ? fields_ : space_.line_starts[line_ - lines_back + 1]) - line_start;
    const size_t column = take_number(kColumnStream, context.within_line(lines_back, line_size));
    if (column >= line_size) return false;
    const size_t remaining = line_size - column;
    const size_t given_count = take_number(kCountStream, context.within_line(lines_back, remaining));
    const size_t count = given_count == 0 ? remaining : given_count;
    return count <= std::min(remaining, kMostSegmentFields - fields_) &&
           copy_fields({&space_.bodies[line_start + column], count});
  }

  bool copy_fields(std::span<const Body> sources) {
    const uint32_t from = sources.front().start;
    const uint32_t size = sources.back().end - from;
    if (size > text_.size() - at_) return false;
    std::memcpy(&text_[at_], &text_[from], size);
    for (const Body& body : sources)
      space_.bodies[fields_++] = {body.start - from + at_, body.end - from + at_};
    at_ += size;
    return true;
  }

  const Model& model_;
  const Lexicon& lexicon_;
  RansReader numbers_;
  BitReader bits_;
  std::span<char> text_;
  const uint8_t* spelling_;
  const uint8_t* spelling_end_;
  Workspace& space_;
  uint32_t at_ = 0;
  uint32_t last_lines_back_ = 0;
  size_t fields_ = 0;
  size_t line_ = 0;
};

// Returns the size of the segment's text, or 0 for damage.
[[gnu::flatten]] size_t read_segment(const Model& model, ByteReader& packed, std::span<char> text,
                                     Workspace& space) {
  const uint64_t header = packed.varint();
  const uint64_t fields = header / 2;
  const uint64_t spelling_bytes = packed.varint();
  const std::string_view plain_bits = packed.sized();
  if (fields > kMostSegmentFields || spelling_bytes > kMostSpellingBytes) return 0;
  const size_t lanes = lanes_for(fields + spelling_bytes);
  Readers readers;
  for (size_t lane = 0; lane < lanes; ++lane) {
    const bool has_length = header % 2 == 1 || lane + 1 < lanes;
    readers[lane] = RansReader(has_length ? packed.sized() : packed.bytes(packed.rest().size()));
  }
  const std::span symbols(space.symbols.data(), fields);
  take_symbols<FieldHistory>(readers, lanes, symbols, model.trees[kFieldStream], model.lexicon);
  take_symbols<SpellingHistory>(readers, lanes, std::span(space.spelling.data(), spelling_bytes),
                                model.trees[kSpellingStream], model.lexicon);
  return TextBuilder(model, readers[0], plain_bits, spelling_bytes, text, space).build(symbols);
}

}  // namespace

bool unpack_text(const Model& model, std::string_view packed, std::string& raw) {
  thread_local const auto space = std::make_unique_for_overwrite<Workspace>();
  const size_t size = raw.size();
  raw.resize(size + kSlackBytes);
  std::span text(raw.data(), size);
  for (ByteReader reader(packed); !reader.done();) {
    const size_t bytes = read_segment(model, reader, text, *space);
    if (bytes == 0) return false;
    text = text.subspan(bytes);
  }
  raw.resize(size);
  return text.empty();
}

}  // namespace prefixsort::text
