#include "text/text_builder.h"

#include "base/cpu.h"
#include "text/runs.h"
#include "text/window.h"

namespace prefixsort::text {
namespace {

// A field is written whole before its end is checked, which is what the slack after the text is for. All
// is inlined, so that the members can live in registers.
template <bool kHasCopies>
class TextBuilder {
 public:
  [[gnu::always_inline]] TextBuilder(const Model& model, const Parts& parts, std::span<char> text,
                                     Place* places, uint16_t* line_starts)
      : model_(model),
        lexicon_(model.lexicon),
        parts_(parts),
        indexes_(parts.index_bits.data()),
        digits_(parts.digit_bits.data()),
        numbers_(parts.numbers),
        text_(text.data()),
        size_(text.size()),
        spelling_(parts.spelling.data()),
        places_(places),
        line_starts_(line_starts) {
    line_starts_[0] = 0;
  }

  [[gnu::always_inline]] size_t build() {
    const uint32_t* const end = std::to_address(parts_.symbols.end());
    for (const uint32_t* symbol = add_words(parts_.symbols.data(), end); symbol != end;
         symbol = add_words(symbol + 1, end)) {
      if (is_full() || !add_wordless(*symbol)) [[unlikely]]
        return 0;
      add_separator(*symbol);
    }
    const bool all_read = spelling_ == std::to_address(parts_.spelling.end()) && numbers_.done(parts_.end) &&
                          indexes_.taken_bytes() == parts_.index_bits.size() &&
                          digits_.taken_bytes() == parts_.digit_bits.size();
    return at_ <= size_ && all_read ? at_ : 0;
  }

 private:
  // One load, where the compiler would load it all and shift.
  static uint32_t class_of(const uint32_t& symbol) {
    uint16_t body_class = 0;
    std::memcpy(&body_class, reinterpret_cast<const char*>(&symbol) + (kSeparatorBits / 8),
                sizeof body_class);
    return body_class;
  }
  [[gnu::always_inline]] bool is_full() const {
    return at_ >= size_ || (kHasCopies && fields_ == kMostSegmentFields);
  }

  // Returns the first symbol that is no word. Classes that the lexicon lacks give its first word.
  [[gnu::always_inline]] const uint32_t* add_words(const uint32_t* symbol, const uint32_t* end) {
    const Word* const words = lexicon_.words.data();
    const WordCode* const codes = lexicon_.word_codes.data();
    for (uint64_t bits = indexes_.peek(); symbol != end && class_of(*symbol) >= kFirstWordClass && !is_full();
         ++symbol) {
      const WordRow row = lexicon_.word_rows[class_of(*symbol)];
      const WordCode& code = codes[row.first_code + (bits & 255)];
      const Word& word =
          words[computed(row.first_word + code.first_word + (low_bits(bits, code.bits) >> code.prefix_bits))];
      bits = indexes_.peek() >> code.bits;  // the load need not wait for this word's code
      indexes_.skip(code.bits);
      const size_t start = std::exchange(at_, at_ + word.size());
      const uint8_t separator = *symbol;
      std::memcpy(text_ + start, &word, sizeof word);
      if (kHasCopies) places_[fields_++] = {static_cast<uint32_t>(start), static_cast<uint32_t>(at_)};
      add_separator(separator);
    }
    return symbol;
  }

  [[gnu::always_inline]] bool add_wordless(const uint32_t& symbol) {
    const uint32_t body_class = class_of(symbol);
    const size_t start = at_;
    if (body_class >= kFirstRunClass) {
      if (digits_.taken_bytes() > parts_.digit_bits.size()) return false;
      take_run(body_class, digits_, text_ + at_);
      at_ += run_size_of(body_class);
    } else if (body_class == kCopyClass) {
      return kHasCopies && fields_ > 0 && add_copy((&symbol)[-1] >> 24, symbol);
    } else if (!add_spelled()) {
      return false;
    }
    if (kHasCopies) places_[fields_++] = {static_cast<uint32_t>(start), static_cast<uint32_t>(at_)};
    return true;
  }

  [[gnu::always_inline]] void add_separator(uint8_t number) {
    if (kHasCopies) {
      line_starts_[line_ + 1] = fields_;
      line_ += lexicon_.separators.ends_line(number) ? 1 : 0;
    }
    const Separator separator = lexicon_.separators[number];
    std::memcpy(text_ + at_, &separator, sizeof separator);
    at_ += size_of(separator);
  }

  [[gnu::always_inline]] bool add_spelled() {
    for (unsigned size = 32; size == 32;) {
      if (at_ > size_) return false;
      size = std::countr_zero(Window<uint32_t>(spelling_).equal(kEndOfWord));
      std::memcpy(text_ + at_, spelling_, 32);
      at_ += size;
      spelling_ += size;
    }
    return ++spelling_ <= std::to_address(parts_.spelling.end());
  }

  [[gnu::always_inline]] uint32_t take_number(Stream stream, Features features) {
    const ContextTree& tree = model_.trees[stream];
    const uint32_t symbol = std::min(tree.take(numbers_, 0, tree.find_leaf(features)), Number::kSymbols - 1);
    return Number::value_of(symbol, indexes_.take(Number::extra_bits_of(symbol)));
  }

  [[gnu::always_inline]] bool add_copy(uint8_t last_mark, uint32_t symbol) {
    const CopyContext context(last_mark, symbol, last_lines_back_, fields_ - line_starts_[line_]);
    const uint32_t lines_back = last_lines_back_ = take_number(kLinesBackStream, context.for_lines_back());
    if (lines_back > line_ || numbers_.at > parts_.end) return false;
    const size_t line_start = line_starts_[line_ - lines_back];
    const size_t line_size = (lines_back == 0 ? fields_ : line_starts_[line_ - lines_back + 1]) - line_start;
    const size_t column = take_number(kColumnStream, context.within_line(lines_back, line_size));
    if (column >= line_size) return false;
    const size_t remaining = line_size - column;
    const size_t given_count = take_number(kCountStream, context.within_line(lines_back, remaining));
    const size_t count = given_count == 0 ? remaining : given_count;
    return count <= std::min(remaining, kMostSegmentFields - fields_) &&
           copy_fields({places_ + line_start + column, count});
  }

  [[gnu::always_inline]] bool copy_fields(std::span<const Place> sources) {
    const uint32_t from = sources.front().start;
    const uint32_t size = sources.back().end - from;
    if (size > size_ - at_) return false;
    if (size <= 32) {
      std::memmove(text_ + at_, text_ + from, 32);
    } else {
      std::memcpy(text_ + at_, text_ + from, size);
    }
    const uint32_t distance = at_ - from;
    for (const Place& place : sources) places_[fields_++] = {place.start + distance, place.end + distance};
    at_ += size;
    return true;
  }

  const Model& model_;
  const Lexicon& lexicon_;
  const Parts& parts_;
  BitReader indexes_;
  BitReader digits_;
  LaneReader numbers_;
  char* text_;
  size_t size_;
  const uint8_t* spelling_;
  Place* places_;
  uint16_t* line_starts_;
  size_t at_ = 0;
  size_t fields_ = 0;
  size_t line_ = 0;
  uint32_t last_lines_back_ = 0;
};

[[gnu::always_inline]] inline size_t build(const Model& model, const Parts& parts, std::span<char> text,
                                           Place* places, uint16_t* line_starts) {
  return model.lexicon.has_copies ? TextBuilder<true>(model, parts, text, places, line_starts).build()
                                  : TextBuilder<false>(model, parts, text, places, line_starts).build();
}

}  // namespace

size_t build_text(const Model& model, const Parts& parts, std::span<char> text, Place* places,
                  uint16_t* line_starts) {
  return run_fastest<build>(model, parts, text, places, line_starts);
}

}  // namespace prefixsort::text
