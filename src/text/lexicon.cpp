// A stored lexicon:
//
//   varint count, count x sized separator      (without the empty one)
//   varint count of word classes, then a byte each: their index bits
//   a byte for each class: its tag; the same again: its cost
//   a byte for each word: bytes shared with the last word << 4 | other bytes
//   those other bytes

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

WordSet load_words(ByteReader& stored, size_t count) {
  WordSet words(count);
  std::array<char, sizeof(Word)> text{};
  for (const uint8_t sizes : stored.bytes(count)) {
    const unsigned shared = sizes >> 4;
    const unsigned size = shared + (sizes & 15);
    require(size > 0 && size <= kMostWordBytes);
    std::ranges::copy(stored.bytes(size - shared), text.begin() + shared);
    words.add(Word::at(text.data(), size));
  }
  return words;
}

}  // namespace

bool Separators::add(Separator separator) {
  if (size_ == kMostSeparators || numbers_[home_of(separator)] != 0) return false;
  all_[size_] = separator;
  ends_line_[size_] = static_cast<char>(separator >> (8 * size_of(separator) - 8)) == '\n';
  numbers_[home_of(separator)] = size_++;
  return true;
}

uint32_t WordSet::add(const Word& word) {
  invariant(words_.size() * 2 < slots_.size(), "a word set has room");
  size_t at = home_of(word.hash());
  while (slots_[at] != 0) at = (at + 1) & (slots_.size() - 1);
  words_.push_back(word);
  slots_[at] = words_.size() << kCheckBits | word.hash() % (1U << kCheckBits);
  return words_.size() - 1;
}

Lexicon::Lexicon(ByteReader& stored) : separators(load_separators(stored)), classes(kFirstWordClass) {
  for (const uint8_t index_bits : stored.sized()) {
    require(index_bits <= kMostIndexBits && classes.size() < kMostClasses);
    const auto first_word = static_cast<uint16_t>(class_of_word.size());
    class_of_word.insert(class_of_word.end(), size_t{1} << index_bits, classes.size());
    require(class_of_word.size() <= kMostWords);
    classes.push_back({first_word, index_bits});
  }
  for (Class& one : classes) one.tag = stored.bytes(1)[0];
  for (Class& one : classes) one.cost_bits = stored.bytes(1)[0];
  words = load_words(stored, class_of_word.size());
}

void Lexicon::store(std::string& out) const {
  append_varint(out, separators.size() - 1);
  for (size_t i = 1; i < separators.size(); ++i) {
    const Separator separator = separators[i];
    append_varint(out, size_of(separator));
    out.append(reinterpret_cast<const char*>(&separator), size_of(separator));
  }
  append_varint(out, classes.size() - kFirstWordClass);
  for (size_t i = kFirstWordClass; i < classes.size(); ++i) out += static_cast<char>(classes[i].index_bits);
  for (const Class& one : classes) out += static_cast<char>(one.tag);
  for (const Class& one : classes) out += static_cast<char>(one.cost_bits);
  std::string other_bytes;
  std::string_view last;
  for (size_t i = 0; i < words.size(); ++i) {
    const std::string_view text = words[i].text();
    const size_t shared = std::ranges::mismatch(text, last).in1 - text.begin();
    out += static_cast<char>(shared << 4 | (text.size() - shared));
    other_bytes += text.substr(shared);
    last = text;
  }
  out += other_bytes;
}

}  // namespace prefixsort::text
