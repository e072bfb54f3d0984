// How text is cut is no part of the format: any cut that the symbols can express reads back the same.

#include "text/fields.h"

#include <algorithm>

#include "base/checksum.h"
#include "text/tune.h"

namespace prefixsort::text {
namespace {

constexpr size_t kPaddingBytes = 80;

// Tests many bytes at once, and answers with a bit for each.
template <typename Mask>
class Window {
 public:
  explicit Window(const char* text) { std::memcpy(&bytes_, text, sizeof bytes_); }
  Mask within(uint8_t first, uint8_t last) const {
    return mask_of(bytes_ - first <= static_cast<uint8_t>(last - first));
  }
  Mask either(uint8_t one, uint8_t other) const { return mask_of((bytes_ == one) | (bytes_ == other)); }

 private:
  using Bytes __attribute__((ext_vector_type(8 * sizeof(Mask)))) = uint8_t;
  using Bits __attribute__((ext_vector_type(8 * sizeof(Mask)))) = bool;
  [[gnu::always_inline]] static Mask mask_of(const auto& answers) {
    return __builtin_bit_cast(Mask, __builtin_convertvector(answers, Bits));
  }

  Bytes bytes_;
};

constexpr auto kInBody = [] {
  std::array<bool, 256> table{};
  for (unsigned byte = 0; byte < 256; ++byte)
    table[byte] = byte >= 0x80 || byte - '0' < 10 || (byte | 0x20) - 'a' < 26;
  return table;
}();

bool in_body(char byte) { return kInBody[static_cast<uint8_t>(byte)]; }
bool is_hex(char byte) { return (byte >= '0' && byte <= '9') || ((byte | 0x20) >= 'a' && (byte | 0x20) <= 'f'); }

struct Run {
  Alphabet alphabet = kAlphabets;
  unsigned size = 0;
};

// Tells random identifiers from words by how often they change between digits, capitals and small
// letters. `open` is the alphabet of an identifier that may go on here. Without a find, `size` says for
// how many bytes there is no need to look again.
Run find_identifier(const char* text, Alphabet open) {
  const Window<uint64_t> window(text);
  const uint64_t digit = window.within('0', '9');
  const uint64_t lower = window.within('a', 'z');
  const uint64_t upper = window.within('A', 'Z');
  const uint64_t letter = lower | upper;
  const uint64_t changes = (lower << 1 & upper) | (letter << 1 & digit) | (digit << 1 & letter);
  const auto changes_in = [&](unsigned size) -> unsigned { return std::popcount(changes << (64 - size)); };
  const auto size_in = [&](Alphabet alphabet) -> unsigned {
    switch (alphabet) {
      case kLowerHex: return std::countr_one(digit | window.within('a', 'f'));
      case kUpperHex: return std::countr_one(digit | window.within('A', 'F'));
      case kBase32: return std::countr_one(upper | window.within('2', '7'));
      case kLower36: return std::countr_one(digit | lower);
      case kUpper36: return std::countr_one(digit | upper);
      case kBase64Url: return std::countr_one(digit | letter | window.either('-', '_'));
      default: return std::countr_one(digit | letter | window.either('+', '/'));
    }
  };
  const unsigned plain = std::countr_one(digit | letter);
  if (open != kAlphabets && size_in(open) >= std::max(plain, 1U)) return {open, size_in(open)};
  if (plain == 0) return {};
  const bool one_case = size_in(kLower36) == plain || size_in(kUpper36) == plain;
  const unsigned plain_changes = changes_in(plain);
  if (one_case && plain >= TUNE(HEXMIN,4) && plain_changes >= 1) {
    for (const Alphabet hex : {kLowerHex, kUpperHex})
      if (size_in(hex) == plain && (plain >= 8 || plain_changes >= 2)) return {hex, plain};
    if (plain >= 20 && size_in(kBase32) == plain) return {kBase32, plain};
    if (plain >= 12 && plain_changes * 3 >= plain) return {size_in(kLower36) == plain ? kLower36 : kUpper36, plain};
  }
  const Alphabet wide = size_in(kBase64) > size_in(kBase64Url) && size_in(kBase64) >= 24 ? kBase64 : kBase64Url;
  const unsigned size = size_in(wide);
  const bool both_cases = size >= TUNE(B64MIN, 6) && std::popcount(upper << (64 - size)) * 6U >= size &&
                          std::popcount(lower << (64 - size)) * 6U >= size;
  if (both_cases && changes_in(size) * TUNE(B64RATE, 5) >= size + TUNE(B64ADD, 6)) return {wide, size};
  return {kAlphabets, plain};
}

class Cutter {
 public:
  Cutter(const char* text, size_t size, const Separators& separators)
      : text_(text), size_(size), separators_(separators) {}

  size_t position() const { return at_; }

  void next(Field& field) {
    field.start = at_;
    cut_body(field);
    at_ += field.size;
    field.separator = cut_separator();
    if (at_ == field.start) [[unlikely]] {  // a byte that no separator covers
      field.body_class = kSpelledClass;
      field.size = 1;
      ++at_;
    }
  }

 private:
  void cut_body(Field& field) {
    const Window<uint16_t> window(text_ + at_);
    const unsigned digit = window.within('0', '9');
    const unsigned upper = window.within('A', 'Z');
    const unsigned lower = window.within('a', 'z');
    const unsigned small = lower | window.within(0x80, 0xff);
    const unsigned alike = (digit & 1) != 0 ? digit : (upper & 3) == 3 ? upper : small | (upper & 1);
    unsigned size = std::countr_one(alike & 0x7fff);
    if (((digit | upper | lower) >> size & 1) != 0 || open_ != kAlphabets) {
      if (at_ >= plain_until_ && cut_identifier(field)) return;
    }
    // A long number tends to be a date or a slow counter, and then digits that vary.
    if (size > 9 && (digit & 1) != 0) [[unlikely]]
      size = std::min(size - 6, 8U);
    field.size = size;
    field.body_class = (digit & 1) != 0 ? run_class(kDecimal, size) : size != 0 ? kSpelledClass : kEmptyClass;
  }

  bool cut_identifier(Field& field) {
    const Run run = find_identifier(text_ + at_, open_);
    open_ = run.size == kMostRunBytes ? run.alphabet : kAlphabets;
    if (run.alphabet == kAlphabets) {
      plain_until_ = at_ + run.size;
      return false;
    }
    field.size = run.size;
    field.body_class = run_class(run.alphabet, run.size);
    return true;
  }

  uint8_t cut_separator() {
    unsigned size = separator_size(text_ + at_, size_ - at_);
    uint8_t number = separators_.find(separator_at(text_ + at_, size));
    while (number == 0 && size > 0) number = separators_.find(separator_at(text_ + at_, --size));
    at_ += size;
    return number;
  }

  const char* text_;
  size_t size_;
  const Separators& separators_;
  size_t at_ = 0;
  size_t plain_until_ = 0;
  Alphabet open_ = kAlphabets;
};

}  // namespace

unsigned separator_size(const char* text, size_t most) {
  if (most == 0 || in_body(text[0])) return 0;
  if (text[0] == '%' && is_hex(text[1]) && is_hex(text[2])) return 3;
  most = std::min<size_t>(most, kMostSeparatorBytes);
  unsigned size = 1;
  while (!in_body(text[size]) && text[size - 1] != '\n' && text[size] != '%' && size < most) ++size;
  return size;
}

void Segment::cut(std::string_view text, const Separators& separators) {
  text = text.substr(0, kMostSegmentBytes);
  text_.reserve(text.size() + kPaddingBytes);
  text_.assign(text).append(kPaddingBytes, '\0');
  const size_t most_fields = std::min(text.size(), kMostSegmentFields);
  if (fields_.size() < most_fields) fields_.resize(most_fields);
  Cutter cutter(text_.data(), text.size(), separators);
  Field* field = fields_.data();
  for (const Field* end = field + most_fields; field != end && cutter.position() < text.size(); ++field)
    cutter.next(*field);
  field_count_ = field - fields_.data();
  size_ = cutter.position();
}

void Segment::look_up(const Lexicon& lexicon) {
  for (Field& field : std::span(fields_.data(), field_count_)) {
    const char* body = text() + field.start;
    uint32_t hash = 0;
    unsigned character_bits = 0;
    field.index = 0;
    if (field.body_class <= run_class(kDecimal, kMostWordBytes)) {
      const Word word = Word::at(body, field.size);
      hash = word.hash();
      if (const uint32_t number = lexicon.words.find(word, hash); number != WordSet::kAbsent) {
        field.body_class = lexicon.class_of_word[number];
        field.index = number - lexicon.classes[field.body_class].first_word;
      } else {
        character_bits = field.size * (field.body_class == kSpelledClass ? 16 : 13) / 4;
      }
    } else {
      hash = checksum({body, field.size});
      character_bits = field.size * kRadixes[(field.body_class - kFirstRunClass) / kMostRunBytes].bits[1];
    }
    field.identity = hash << kSeparatorBits | field.separator;
    field.cost_bits = lexicon.classes[field.body_class].cost_bits + character_bits;
  }
}

}  // namespace prefixsort::text
