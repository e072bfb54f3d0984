// A stored lexicon:
//
//   varint count, count x sized separator      (without the empty one and LF)
//   varint count of word classes, then a byte each: their index bits
//   a byte for each word: bytes shared with the last word << 4 | other bytes
//   those other bytes
//   a byte for each word class: its tag
//   a byte: 1 if text may have copies, and then a byte for each class: its cost

#include "text/lexicon.h"

#include <algorithm>
#include <utility>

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
    require(size <= kMostWordBytes);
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
  numbers_[home_of(separator)] = size_++;
  return true;
}

std::array<uint8_t, 1U << kClassBits> Lexicon::fixed_tags() {
  std::array<uint8_t, 1U << kClassBits> tags = {kSpelledClass, kCopyClass};
  for (unsigned alphabet = 0; alphabet < kAlphabets; ++alphabet) {
    for (unsigned size = 1; size <= kMostRunBytes; ++size) {
      const unsigned shape =
          alphabet == kDecimal ? std::min(size, 9U) - 1 : 7 + 2 * alphabet + (size >= 32 ? 1 : 0);
      tags[run_class(alphabet, size)] = kFirstRunClass + shape;
    }
  }
  return tags;
}

void Lexicon::add_class(std::span<const Word> members) {
  classes[class_count].first_word = words.size();
  classes[class_count++].index_bits = std::countr_zero(members.size());
  words.insert(words.end(), members.begin(), members.end());
}

void Lexicon::index_words() {
  std::vector<uint32_t> hashes(words.size());
  std::ranges::transform(words, hashes.begin(), &Word::hash);
  index = PerfectHash(hashes);
  bodies.assign(index.slots(), Body(kFirstWordClass, 0, classes[kFirstWordClass].index_bits));
  // Of two words with one hash, the later and so commoner is found.
  for (size_t number = kFirstWordClass, word = 0; number < class_count; ++number)
    for (size_t left = size_t{1} << classes[number].index_bits; left > 0; --left, ++word)
      bodies[index.view().slot(hashes[word])] = Body(number, word, classes[number].index_bits);
}

Lexicon::Lexicon(ByteReader& stored) : separators(load_separators(stored)) {
  const std::string_view all_index_bits = stored.sized();
  size_t word_count = 0;
  unsigned most_bits = kMostIndexBits;
  for (const uint8_t index_bits : all_index_bits) {
    require(index_bits <= std::exchange(most_bits, index_bits));
    word_count += size_t{1} << index_bits;
  }
  require(kFirstWordClass + all_index_bits.size() <= kMostClasses && word_count > 0 &&
          word_count <= kMostWords);
  const std::vector<Word> loaded = load_words(stored, word_count);
  words.reserve(word_count);
  for (const uint8_t index_bits : all_index_bits) add_class({&loaded[words.size()], size_t{1} << index_bits});
  std::ranges::copy(stored.bytes(all_index_bits.size()), &tags[kFirstWordClass]);
  has_copies = stored.bytes(1)[0] != 0;
  for (Class& one : std::span(classes).first(has_copies ? class_count : 0))
    one.cost_bits = stored.bytes(1)[0];
  index_words();
}

void Lexicon::store(std::string& out) const {
  append_varint(out, separators.size() - 2);
  for (size_t i = 2; i < separators.size(); ++i) {
    const Separator separator = separators[i];
    append_varint(out, size_of(separator));
    out.append(reinterpret_cast<const char*>(&separator), size_of(separator));
  }
  append_varint(out, class_count - kFirstWordClass);
  for (size_t i = kFirstWordClass; i < class_count; ++i) out += static_cast<char>(classes[i].index_bits);
  std::string other_bytes;
  std::string_view last;
  for (const Word& word : words) {
    const std::string_view text = word.text();
    const size_t shared = std::ranges::mismatch(text, last).in1 - text.begin();
    out += static_cast<char>(shared << 4 | (text.size() - shared));
    other_bytes += text.substr(shared);
    last = text;
  }
  out += other_bytes;
  out.append(&tags[kFirstWordClass], &tags[class_count]);
  out += static_cast<char>(has_copies);
  for (const Class& one : std::span(classes).first(has_copies ? class_count : 0))
    out += static_cast<char>(one.cost_bits);
}

size_t Lexicon::memory_bytes() const {
  return std::span(words).size_bytes() + index.memory_bytes() + std::span(bodies).size_bytes();
}

}  // namespace prefixsort::text
