// A stored lexicon:
//
//   varint count, count x sized separator      (without the empty one)
//   varint count of word classes, then a byte each: their index bits
//   a byte for each word: bytes shared with the last word << 4 | other bytes
//   those other bytes
//   a byte for each class: its tag; the same again: its cost

#include "text/lexicon.h"

#include <algorithm>

namespace prefixsort::text {
namespace {

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a text model's lexicon is damaged");
}

Separators load_separators(ByteReader& stored) {
  Separators separators;
  for (uint64_t count = stored.varint(); count > 0; --count) {
    const std::string_view text = stored.sized();
    require(!text.empty() && text.size() <= kMostSeparatorBytes);
    std::array<char, sizeof(Separator)> padded{};
    std::ranges::copy(text, padded.begin());
    require(separators.add(separator_at(padded.data(), text.size())));
  }
  return separators;
}

std::vector<Word> load_words(ByteReader& stored, size_t count) {
  std::vector<Word> words;
  std::array<char, sizeof(Word)> text{};
  for (const uint8_t sizes : stored.bytes(count)) {
    const unsigned shared = sizes >> 4;
    const unsigned size = shared + (sizes & 15);
    require(size > 0 && size <= kMostWordBytes);
    std::ranges::copy(stored.bytes(size - shared), text.begin() + shared);
    words.push_back(Word::at(text.data(), size));
  }
  return words;
}

}  // namespace

bool Separators::add(Separator separator) {
  if (size_ == kMostSeparators || numbers_[home_of(separator)] != 0) return false;
  all_[size_] = separator;
  ends_line_[size_] = static_cast<char>(separator >> (8 * size_of(separator) - 8)) == '\n';
  if (size_of(separator) == 1) of_byte_[separator & 0xff] = size_;
  numbers_[home_of(separator)] = size_++;
  return true;
}

void Lexicon::add_class(std::span<const Word> members) {
  classes[class_count].first_word = words.size();
  classes[class_count].index_bits = std::countr_zero(members.size());
  words.insert(words.end(), members.begin(), members.end());
  class_of_word.resize(words.size(), class_count++);
}

void Lexicon::index_words() {
  index = HintTable(words.size());
  // Small classes hold the common words.
  for (const bool common : {true, false})
    for (size_t i = 0; i < words.size(); ++i)
      if ((classes[class_of_word[i]].index_bits < 9) == common) index.add(words[i].hash(), i);
}

Lexicon::Lexicon(ByteReader& stored) : separators(load_separators(stored)) {
  const std::string_view all_index_bits = stored.sized();
  size_t word_count = 0;
  for (const uint8_t index_bits : all_index_bits) {
    require(index_bits <= kMostIndexBits);
    word_count += size_t{1} << index_bits;
  }
  require(kFirstWordClass + all_index_bits.size() <= kMostClasses && word_count <= kMostWords);
  const std::vector<Word> loaded = load_words(stored, word_count);
  words.reserve(1 + word_count);
  for (const uint8_t index_bits : all_index_bits)
    add_class({&loaded[words.size() - 1], size_t{1} << index_bits});
  for (Class& one : std::span(classes).first(class_count)) one.tag = stored.bytes(1)[0];
  for (Class& one : std::span(classes).first(class_count)) one.cost_bits = stored.bytes(1)[0];
  index_words();
}

void Lexicon::store(std::string& out) const {
  append_varint(out, separators.size() - 1);
  for (size_t i = 1; i < separators.size(); ++i) {
    const Separator separator = separators[i];
    append_varint(out, size_of(separator));
    out.append(reinterpret_cast<const char*>(&separator), size_of(separator));
  }
  append_varint(out, class_count - kFirstWordClass);
  for (size_t i = kFirstWordClass; i < class_count; ++i) out += static_cast<char>(classes[i].index_bits);
  std::string other_bytes;
  std::string_view last;
  for (size_t i = 1; i < words.size(); ++i) {
    const std::string_view text = words[i].text();
    const size_t shared = std::ranges::mismatch(text, last).in1 - text.begin();
    out += static_cast<char>(shared << 4 | (text.size() - shared));
    other_bytes += text.substr(shared);
    last = text;
  }
  out += other_bytes;
  for (const Class& one : std::span(classes).first(class_count)) out += static_cast<char>(one.tag);
  for (const Class& one : std::span(classes).first(class_count)) out += static_cast<char>(one.cost_bits);
}

}  // namespace prefixsort::text
