// A stored lexicon:
//
//   varint count, count x sized separator      (without the empty one and LF)
//   varint count of word classes, then a byte each: their index bits
//   a byte for each word: bytes shared with the last word << 4 | other bytes
//   those other bytes
//   a byte for each word class: its tag
//   a byte for each word class: the length of its prefix (not in version 4)
//   a byte: 1 if text may have copies, and then a byte for each class: its cost

#include "text/lexicon.h"

#include <algorithm>
#include <utility>

#include "text/prefix_code.h"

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

Lexicon::Lexicon() {
  for (size_t number = 0; number < classes.size(); ++number) classes[number].leader = number;
}

void Lexicon::add_class(std::span<const Word> members, uint8_t tag, uint8_t prefix_bits) {
  Class& added = classes[class_count];
  added.first_word = words.size();
  added.bits = prefix_bits + std::countr_zero(members.size());
  added.prefix_bits = prefix_bits;
  tags[class_count++] = tag;
  words.insert(words.end(), members.begin(), members.end());
}

void Lexicon::index_words(bool has_groups) {
  constexpr size_t kRow = 1U << kMostPrefixBits;
  for (uint8_t bits = 0; bits <= kMostIndexBits; ++bits)
    word_codes.insert(word_codes.end(), kRow, {.bits = bits});
  std::array<std::vector<uint16_t>, kMostGroups> groups;
  for (size_t number = kFirstWordClass; number < class_count; ++number) {
    word_rows[number] = WordRow(classes[number].first_word, classes[number].index_bits() * kRow);
    if (!has_groups) continue;
    require(tags[number] < kMostGroups && classes[number].prefix_bits <= kMostPrefixBits &&
            (tags[number] > 0 || classes[number].prefix_bits == 0));
    if (tags[number] > 0) groups[tags[number]].push_back(number);
  }
  for (const std::vector<uint16_t>& group : groups) {
    if (group.empty()) continue;
    std::string lengths;
    for (const size_t number : group) lengths += static_cast<char>(classes[number].prefix_bits);
    const size_t row = word_rows[group[0]].first_code = word_codes.size();
    word_codes.resize(row + kRow);
    for (size_t member = 0; const uint16_t prefix : codes_of(lengths, kMostPrefixBits)) {
      Class& one = classes[group[member++]];
      one.leader = group[0];
      one.prefix = prefix;
      for (size_t at = prefix; at < kRow; at += 1U << one.prefix_bits)
        word_codes[row + at] =
            WordCode(one.first_word - classes[group[0]].first_word, one.prefix_bits, one.bits);
    }
  }
  std::vector<uint32_t> hashes(words.size());
  std::ranges::transform(words, hashes.begin(), &Word::hash);
  index = PerfectHash(hashes);
  bodies.assign(index.slots(), {kFirstWordClass, 0});
  // Of two words with one hash, the later and so commoner is found.
  for (size_t number = kFirstWordClass, word = 0; number < class_count; ++number)
    for (size_t left = size_t{1} << classes[number].index_bits(); left > 0; --left, ++word)
      bodies[index.view().slot(hashes[word])] = Body(number, word);
}

Lexicon::Lexicon(ByteReader& stored, bool has_groups) : Lexicon() {
  separators = load_separators(stored);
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
  const std::string_view all_tags = stored.bytes(all_index_bits.size());
  const std::string_view all_prefix_bits = stored.bytes(has_groups ? all_index_bits.size() : 0);
  for (size_t at = 0; at < all_index_bits.size(); ++at)
    add_class({&loaded[words.size()], size_t{1} << all_index_bits[at]}, all_tags[at],
              has_groups ? all_prefix_bits[at] : 0);
  has_copies = stored.bytes(1)[0] != 0;
  for (Class& one : std::span(classes).first(has_copies ? class_count : 0))
    one.cost_bits = stored.bytes(1)[0];
  index_words(has_groups);
}

void Lexicon::store(std::string& out) const {
  append_varint(out, separators.size() - 2);
  for (size_t i = 2; i < separators.size(); ++i) {
    const Separator separator = separators[i];
    append_varint(out, size_of(separator));
    out.append(reinterpret_cast<const char*>(&separator), size_of(separator));
  }
  append_varint(out, class_count - kFirstWordClass);
  for (size_t i = kFirstWordClass; i < class_count; ++i) out += static_cast<char>(classes[i].index_bits());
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
  for (size_t i = kFirstWordClass; i < class_count; ++i) out += static_cast<char>(classes[i].prefix_bits);
  out += static_cast<char>(has_copies);
  for (const Class& one : std::span(classes).first(has_copies ? class_count : 0))
    out += static_cast<char>(one.cost_bits);
}

size_t Lexicon::memory_bytes() const {
  return std::span(words).size_bytes() + index.memory_bytes() + std::span(bodies).size_bytes() +
         std::span(word_codes).size_bytes();
}

}  // namespace prefixsort::text
