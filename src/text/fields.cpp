// How text is cut is no part of the format: any cut that the symbols can express reads back the same.

#include "text/fields.h"

#include <algorithm>

#include "base/checksum.h"

namespace prefixsort::text {
namespace {

constexpr size_t kPaddingBytes = 80;
constexpr unsigned kUnknownByteBits = 4;

constexpr auto kInBody = [] {
  std::array<bool, 256> table{};
  for (unsigned byte = 0; byte < 256; ++byte)
    table[byte] = byte >= 0x80 || byte - '0' < 10 || (byte | 0x20) - 'a' < 26;
  return table;
}();

bool in_body(char byte) { return kInBody[static_cast<uint8_t>(byte)]; }
bool is_hex(char byte) {
  return (byte >= '0' && byte <= '9') || ((byte | 0x20) >= 'a' && (byte | 0x20) <= 'f');
}

struct Run {
  Alphabet alphabet = kAlphabets;
  unsigned size = 0;
};

// Tells random identifiers from words by how often they change between digits, capitals and small
// letters. `open` is the alphabet of an identifier that may go on here. Without a find, `size` says for
// how many bytes there is no need to look again.
[[gnu::noinline]] Run find_identifier(const char* text, Alphabet open) {
  const Window<uint64_t> window(text);
  const uint64_t digit = window.within('0', '9');
  const uint64_t lower = window.within('a', 'z');
  const uint64_t upper = window.within('A', 'Z');
  const uint64_t letter = lower | upper;
  const uint64_t changes = (lower << 1 & upper) | (letter << 1 & digit) | (digit << 1 & letter);
  const auto changes_in = [&](unsigned size) -> unsigned { return std::popcount(changes << (64 - size)); };
  const auto size_in = [&](Alphabet alphabet) -> unsigned {
    switch (alphabet) {
      case kLowerHex:
        return std::countr_one(digit | window.within('a', 'f'));
      case kUpperHex:
        return std::countr_one(digit | window.within('A', 'F'));
      case kBase32:
        return std::countr_one(upper | window.within('2', '7'));
      case kLower36:
        return std::countr_one(digit | lower);
      case kUpper36:
        return std::countr_one(digit | upper);
      case kBase64Url:
        return std::countr_one(digit | letter | window.equal('-') | window.equal('_'));
      default:
        return std::countr_one(digit | letter | window.equal('+') | window.equal('/'));
    }
  };
  const unsigned plain = std::countr_one(digit | letter);
  if (open != kAlphabets && size_in(open) >= std::max(plain, 1U)) return {open, size_in(open)};
  if (plain == 0) return {};
  const bool one_case = size_in(kLower36) == plain || size_in(kUpper36) == plain;
  const unsigned plain_changes = changes_in(plain);
  if (one_case && plain >= 4 && plain_changes >= 1) {
    for (const Alphabet hex : {kLowerHex, kUpperHex})
      if (size_in(hex) == plain && (plain >= 8 || plain_changes >= 2)) return {hex, plain};
    if (plain >= 20 && size_in(kBase32) == plain) return {kBase32, plain};
    if (plain >= 12 && plain_changes * 3 >= plain)
      return {size_in(kLower36) == plain ? kLower36 : kUpper36, plain};
  }
  const Alphabet wide =
      size_in(kBase64) > size_in(kBase64Url) && size_in(kBase64) >= 24 ? kBase64 : kBase64Url;
  const unsigned size = size_in(wide);
  const bool both_cases = size >= 6 && std::popcount(upper << (64 - size)) * 6U >= size &&
                          std::popcount(lower << (64 - size)) * 6U >= size;
  if (both_cases && changes_in(size) * 5 >= size + 4) return {wide, size};
  return {kAlphabets, plain};
}

class Cutter {
 public:
  Cutter(const char* text, size_t size, const Lexicon& lexicon)
      : text_(text), size_(size), lexicon_(lexicon) {}

  size_t position() const { return at_; }

  Field next() {
    Field field = cut_body();
    at_ += field.size;
    field.separator = cut_separator();
    if (at_ == field.start) [[unlikely]] {  // a byte that no separator covers
      field = word_field(1, kSpelledClass);
      ++at_;
    }
    return field;
  }

 private:
  Field cut_body() {
    const Window<uint16_t> window(text_ + at_);
    const unsigned digit = window.within('0', '9');
    const unsigned upper = window.within('A', 'Z');
    const unsigned lower = window.within('a', 'z');
    const unsigned small = lower | window.within(0x80, 0xff);
    const auto run_of = [](unsigned mask) -> unsigned { return std::countr_one(mask & 0x7fff); };
    const unsigned digits = run_of(digit);
    unsigned size = std::max({digits, run_of(upper), run_of(small | (upper & 1))});
    if ((((digit | upper | lower) >> size & 1) != 0 || open_ != kAlphabets) && at_ >= plain_until_) {
      const Run run = find_identifier(text_ + at_, open_);
      open_ = run.size == kMostRunBytes ? run.alphabet : kAlphabets;
      if (run.alphabet != kAlphabets) return identifier_field(run);
      plain_until_ = at_ + run.size;
    }
    // A long number tends to be a date or a slow counter, and then digits that vary.
    if (digits > 9) [[unlikely]]
      return word_field(std::min(size - 6, 8U), run_class(kDecimal, std::min(size - 6, 8U)));
    const unsigned plain_class = size != 0 ? kSpelledClass : kEmptyClass;
    return word_field(size, __builtin_unpredictable(digits != 0) ? run_class(kDecimal, size) : plain_class);
  }

  Field word_field(unsigned size, unsigned class_if_absent) const {
    return {.start = static_cast<uint32_t>(at_),
            .identity = Word::at(text_ + at_, size).hash(),
            .body_class = static_cast<uint16_t>(class_if_absent),
            .size = static_cast<uint8_t>(size)};
  }

  Field identifier_field(Run run) const {
    const uint16_t body_class = run_class(run.alphabet, run.size);
    return {.start = static_cast<uint32_t>(at_),
            .identity = static_cast<uint32_t>(checksum({text_ + at_, run.size})),
            .body_class = body_class,
            .size = static_cast<uint8_t>(run.size)};
  }

  uint8_t cut_separator() {
    const char byte = text_[at_];
    const uint8_t alone = lexicon_.separators.of_byte(byte);
    if (alone != 0 && byte != '%' && at_ < size_ && (in_body(text_[at_ + 1]) || byte == '\n')) [[likely]] {
      ++at_;
      return alone;
    }
    unsigned size = separator_size(text_ + at_, size_ - at_);
    uint8_t number = lexicon_.separators.find(separator_at(text_ + at_, size));
    while (number == 0 && size > 0) [[unlikely]]
      number = lexicon_.separators.find(separator_at(text_ + at_, --size));
    at_ += size;
    return number;
  }

  const char* text_;
  size_t size_;
  const Lexicon& lexicon_;
  size_t at_ = 0;
  size_t plain_until_ = 0;
  Alphabet open_ = kAlphabets;
};

// Finding a word takes two cache misses in a row. Short loops without branches let many overlap.
[[gnu::noinline]] void look_up(std::span<Field> fields, const char* text, const Lexicon& lexicon) {
  for (Field& field : fields) field.index = lexicon.index.hint(field.identity);
  const Word* words = lexicon.words.data();
  const uint16_t* class_of_word = lexicon.class_of_word.data();
  for (const Field& field : fields) __builtin_prefetch(&words[field.index]);
  for (Field& field : fields) {
    // An identifier is cut short here, and then differs from any word in size, or is that word.
    const Word word = Word::at(text + field.start, std::min<unsigned>(field.size, sizeof(Word)));
    const unsigned known = words[field.index] == word ? ~0U : 0;
    const unsigned body_class = field.body_class ^ ((field.body_class ^ class_of_word[field.index]) & known);
    const Class& found = lexicon.classes[body_class];
    field.identity = field.identity << kSeparatorBits | field.separator;
    field.body_class = body_class;
    field.index = (field.index - found.first_word) & known;
    field.cost_bits = found.cost_bits + (field.size * kUnknownByteBits & ~known);
  }
}

}  // namespace

unsigned separator_size(const char* text, size_t most) {
  if (most == 0 || in_body(text[0])) return 0;
  if (text[0] == '%' && is_hex(text[1]) && is_hex(text[2])) return 3;
  most = std::min<size_t>(most, kMostSeparatorBytes);
  unsigned size = 1;
  while (!in_body(text[size]) && text[size - 1] != '\n' && text[size] != '%' && size < most) ++size;
  return size;
}

void Segment::cut(std::string_view text, const Lexicon& lexicon) {
  text = text.substr(0, kMostSegmentBytes);
  text_.reserve(text.size() + kPaddingBytes);
  text_.assign(text).append(kPaddingBytes, '\0');
  const size_t most_fields = std::min(text.size(), kMostSegmentFields);
  if (fields_.size() < most_fields) fields_.resize(most_fields);
  Cutter cutter(text_.data(), text.size(), lexicon);
  constexpr size_t kBatchFields = 128;
  for (field_count_ = 0; field_count_ < most_fields && cutter.position() < text.size();) {
    const std::span batch(&fields_[field_count_], std::min(kBatchFields, most_fields - field_count_));
    size_t count = 0;
    while (count < batch.size() && cutter.position() < text.size()) {
      batch[count] = cutter.next();
      lexicon.index.prefetch(batch[count++].identity);
    }
    look_up(batch.first(count), text_.data(), lexicon);
    field_count_ += count;
  }
  size_ = cutter.position();
}

}  // namespace prefixsort::text
