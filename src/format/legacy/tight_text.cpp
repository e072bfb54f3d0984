// Packed text is a series of segments. If the model has phrases, the size of the shortened text comes first,
// or 0 if it was left as it is. Numbers are varints, and `sized` is a length and that many bytes.
//
//   segment   field symbols * 2 + (1 if another segment follows), bytes of spelling, sized index bits,
//             sized digit bits, sized lanes (the last segment's have no length)
//   lanes     the field symbols and the spelling, then any copies' numbers (context_tree.h)
//   symbols   sized escapes, each lane's first value, the bits that each symbol adds to it
//
// Escapes and values start with 0 to 7 bits of 0, and a 1. From 512 symbols on there are four lanes, and the
// last also has what is left. A copy's count is 0 for all that remains of its source line.

#include "base/borrowed.h"
#include "format/codec.h"
#include "format/legacy/tight_model.h"
#include "text/runs.h"
#include "text/symbols.h"
#include "text/window.h"

namespace prefixsort {

using namespace text;

namespace {

// Where a field's body lies in the segment's text.
struct Place {
  uint32_t start;
  uint32_t end;
};

constexpr size_t kMostSegmentFields = 32'000;
constexpr size_t kMostTextBytes = 128 << 10;

struct Workspace {
  Room<char> packed;
  Room<uint32_t> symbols;
  Room<uint8_t> spelling;
  Room<Place> places;
  Room<uint16_t> line_starts;
};

// A segment whose lanes have been read, but for the copies' numbers.
struct Parts {
  std::span<const uint32_t> symbols;  // each with its mark << 24
  std::span<const uint8_t> spelling;  // followed by 32 of kEndOfWord
  std::string_view index_bits;
  std::string_view digit_bits;
  LaneReader numbers;
  const char* end;  // of the lanes
};

void require(bool holds) {
  if (!holds) [[unlikely]]
    fail(Fault::kCorrupt, "a packed block is damaged");
}

BitReader after_first_one(std::string_view stream) {
  require(!stream.empty() && stream[0] != 0);
  BitReader bits(stream.data());
  bits.skip(1 + std::countr_zero(static_cast<uint8_t>(stream[0])));
  return bits;
}

template <typename Element, size_t kCount>
[[gnu::always_inline]] inline void take_lanes(const TightModel::Coder& coder, ByteReader& packed,
                                              std::span<Element> symbols) {
  const std::string_view escape_bytes = packed.sized();
  BitReader escapes = after_first_one(escape_bytes);
  BitReader bits = after_first_one(packed.rest());
  const size_t most_bytes = packed.rest().size();
  const uint32_t* const steps = coder.automaton.steps.data();
  const TightModel::Letter* const letters = coder.letters.data();
  std::array<size_t, kCount> places{};
  for (size_t& place : places) place = bits.take(Automata::kSlotBits);
  const auto take = [&](size_t& place) __attribute__((always_inline)) -> uint32_t {
    const uint32_t step = steps[place];
    place = low_bits(step >> 4, 2 * Automata::kSlotBits) + bits.take(step & 15);
    if (step >> Automata::kLetterShift != Automata::kEscape) [[likely]]
      return letters[1 + (step >> Automata::kLetterShift)].symbol;
    require(escapes.taken_bytes() <= escape_bytes.size());
    const auto& letter = letters[coder.escaped[escapes.peek() % coder.escaped.size()]];
    escapes.skip(letter.escape_bits);
    place = (place % Automata::kSlots) + (letter.home * Automata::kSlots);
    return letter.symbol != 0 ? letter.symbol : escapes.take(sizeof(Element) == 1 ? 8 : kSymbolBits);
  };
  const size_t each = symbols.size() / kCount;
  for (Element& symbol : symbols.first(each)) {
    require(bits.taken_bytes() <= most_bytes);
#pragma unroll
    for (size_t lane = 0; lane < kCount; ++lane) (&symbol)[lane * each] = take(places[lane]);
  }
  for (Element& symbol : symbols.subspan(each * kCount)) symbol = take(places.back());
  packed.bytes(bits.taken_bytes());
}

// Fills both, and returns the reader for the copies' numbers.
LaneReader take_symbols(const TightModel& model, std::string_view coded, std::span<uint32_t> symbols,
                        std::span<uint8_t> spelling) {
  if (model.version4) return model.version4->take(coded, symbols, spelling);
  ByteReader rest(coded);
  const auto take = [&]<typename Element>(const TightModel::Coder& coder, std::span<Element> some) {
    if (some.size() >= 512) return run_fastest<take_lanes<Element, kMostLanes>>(coder, rest, some);
    if (!some.empty()) take_lanes<Element, 1>(coder, rest, some);
  };
  take(model.coders[0], symbols);
  take(model.coders[1], spelling);
  return {rest.rest().data(), 1};
}

// A field is written whole before its end is checked, which is what the slack after the text is for. All
// is inlined, so that the members can live in registers.
template <bool kHasCopies>
class TextBuilder {
 public:
  [[gnu::always_inline]] TextBuilder(const TightModel& model, const Parts& parts, std::span<char> text,
                                     Place* places, uint16_t* line_starts)
      : model_(model),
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
    return at_ <= size_ ? at_ : 0;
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
    const Word* const words = model_.words.data();
    const auto* const codes = model_.word_codes.data();
    for (uint64_t bits = indexes_.peek(); symbol != end && class_of(*symbol) >= kFirstWordClass && !is_full();
         ++symbol) {
      const auto row = model_.word_rows[class_of(*symbol)];
      const auto& code = codes[row.first_code + (bits & 255)];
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
      take_run(alphabet_of(body_class), run_size_of(body_class), digits_, text_ + at_);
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
      line_ += model_.ends_line[number] ? 1 : 0;
    }
    const uint64_t separator = model_.separators[number];
    std::memcpy(text_ + at_, &separator, sizeof separator);
    at_ += separator >> 56;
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

  [[gnu::always_inline]] uint32_t take_number(const ContextTree& tree, Features features) {
    const uint32_t symbol = std::min(tree.take(numbers_, 0, tree.find_leaf(features)), Number::kSymbols - 1);
    return Number::value_of(symbol, indexes_.take(Number::extra_bits_of(symbol)));
  }

  [[gnu::always_inline]] bool add_copy(uint8_t last_mark, uint32_t symbol) {
    const auto at = [](unsigned place, size_t value) {
      return std::min<Features>(value, 255) << (8 * place);
    };
    Features known = last_mark | at(1, symbol % kMostSeparators) | at(2, std::bit_width(last_lines_back_)) |
                     at(3, fields_ - line_starts_[line_]);
    const uint32_t lines_back = last_lines_back_ = take_number(model_.trees[0], known);
    known |= at(4, std::bit_width(lines_back));
    if (lines_back > line_ || numbers_.at > parts_.end) return false;
    const size_t line_start = line_starts_[line_ - lines_back];
    const size_t line_size = (lines_back == 0 ? fields_ : line_starts_[line_ - lines_back + 1]) - line_start;
    const size_t column = take_number(model_.trees[1], known | at(5, line_size));
    if (column >= line_size) return false;
    const size_t remaining = line_size - column;
    const size_t given_count = take_number(model_.trees[2], known | at(5, remaining));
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

  const TightModel& model_;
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

[[gnu::always_inline]] inline size_t build(const TightModel& model, const Parts& parts, std::span<char> text,
                                           Place* places, uint16_t* line_starts) {
  return model.has_copies ? TextBuilder<true>(model, parts, text, places, line_starts).build()
                          : TextBuilder<false>(model, parts, text, places, line_starts).build();
}

// Returns the size of the segment's text. Its bytes are first copied to a room that is so much longer that
// the hot loops need hardly check where they read.
size_t read_segment(const TightModel& model, ByteReader& packed, std::span<char> text, Workspace& space) {
  const uint64_t header = packed.varint();
  const uint64_t fields = header / 2;
  const uint64_t spelling_bytes = packed.varint();
  const std::string_view index_bits = packed.sized();
  const std::string_view digit_bits = packed.sized();
  const std::string_view lanes = header % 2 == 1 ? packed.sized() : packed.bytes(packed.rest().size());
  require(fields <= kMostSegmentFields && spelling_bytes <= kMostTextBytes + kMostSegmentFields);
  // No field takes more than 5 bytes of index bits, and the rest is checked often enough.
  const std::string_view whole(index_bits.begin(), lanes.end());
  constexpr size_t kMoreBytes = 256;
  char* copy = space.packed.make(std::max<size_t>(whole.size(), 5 * fields) + kMoreBytes);
  std::memset(copy + whole.copy(copy, whole.size()), 0, kMoreBytes);
  const auto copy_of = [&](std::string_view part) {
    return std::string_view(copy + (part.data() - whole.data()), part.size());
  };
  const std::span symbols(space.symbols.make(fields), fields);
  const std::span spelling(space.spelling.make(spelling_bytes + 32), spelling_bytes);
  const Parts parts{symbols,
                    spelling,
                    copy_of(index_bits),
                    copy_of(digit_bits),
                    take_symbols(model, copy_of(lanes), symbols, spelling),
                    copy + whole.size()};
  std::fill_n(spelling.data() + spelling.size(), 32, kEndOfWord);
  const size_t bytes =
      run_fastest<build>(model, parts, text.first(std::min(text.size(), kMostTextBytes)),
                         space.places.make(kMostSegmentFields + 1), space.line_starts.make(fields + 2));
  require(bytes > 0);
  return bytes;
}

}  // namespace

void TightModel::unpack(std::string_view packed, size_t max_bytes, std::string& raw) const {
  if (!needs_model(packed)) return prefixsort::unpack(packed, max_bytes, raw);
  ByteReader rest(packed);
  rest.varint();
  const size_t size = unpacked_bytes_of(packed);
  const uint64_t short_bytes = phrases.empty() ? 0 : rest.varint();
  require(size <= max_bytes && short_bytes <= size);
  raw.resize(size + (2 * Phrases::kSlackBytes));
  // Shortened text goes to the end, and grows from there towards the start.
  const std::span<char> room(raw);
  std::span left =
      short_bytes == 0 ? room.first(size) : room.first(size + Phrases::kSlackBytes).last(short_bytes);
  for (Borrowed<Workspace> space; !rest.done();) left = left.subspan(read_segment(*this, rest, left, *space));
  require(left.empty() && (short_bytes == 0 || phrases.expand(room, short_bytes) == size));
  raw.resize(size);
}

}  // namespace prefixsort
