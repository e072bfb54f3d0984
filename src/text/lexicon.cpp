// A stored lexicon:
//
//   varint count of word classes, then a byte each: their index bits
//   a byte for each word: bytes shared with the last word << 4 | other bytes
//   those other bytes
//   a byte: 1 if text may have copies, and then a byte for each word class: its cost
//   varint count of symbols, then the varint kind of each, and then the bytes of their separators

#include "text/lexicon.h"

#include <algorithm>
#include <utility>

#include "text/automaton.h"
#include "text/runs.h"

namespace prefixsort::text {
namespace {

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a text model's lexicon, or what it packed, is damaged");
}

}  // namespace

std::string_view load_words(ByteReader& stored, std::vector<Word>& words) {
  const std::string_view all_index_bits = stored.sized();
  size_t count = 0;
  for (unsigned most_bits = kMostIndexBits; const uint8_t index_bits : all_index_bits) {
    require(index_bits <= std::exchange(most_bits, index_bits));
    count += size_t{1} << index_bits;
  }
  require(count > 0 && count <= kMostWords);
  words.reserve(count);
  std::array<char, sizeof(Word)> text{};
  for (const uint8_t sizes : stored.bytes(count)) {
    const unsigned shared = sizes >> 4;
    const unsigned size = shared + (sizes & 15);
    require(size <= kMostWordBytes);
    std::ranges::copy(stored.bytes(size - shared), text.begin() + shared);
    words.push_back(Word::at(text.data(), size));
  }
  return all_index_bits;
}

void Lexicon::add_class(unsigned index_bits) {
  classes.emplace_back(classes.empty() ? 0 : classes.back().first_word + (1U << classes.back().index_bits),
                       index_bits);
}

void Lexicon::set_symbols(std::vector<Symbol> all) {
  symbols = std::move(all);
  meanings.assign(1, {Meaning::kWord << 28});
  for (const Symbol symbol : symbols) meanings.push_back(meaning_of(symbol));
}

void Lexicon::index_words() {
  std::vector<uint32_t> hashes(words.size());
  std::ranges::transform(words, hashes.begin(), &Word::hash);
  if (bodies.empty()) word_index = PerfectHash(hashes);
  bodies.assign(word_index.slots(), kFirstWordClass << kClassShift);
  // Of two words with one hash, the later and so commoner is found.
  for (uint32_t number = kFirstWordClass, word = 0; const Class& one : classes) {
    const uint32_t common = one.cost_bits << kCostShift | number++ << kClassShift;
    for (size_t left = size_t{1} << one.index_bits; left > 0; --left, ++word)
      bodies[word_index.slot(hashes[word])] = common | word;
  }
}

Meaning Lexicon::meaning_of(Symbol symbol) const {
  const uint32_t number = symbol.body_class();
  require(number < kFirstWordClass + classes.size() && symbol.separator_bytes() <= kMostSeparatorBytes);
  uint32_t body = (number == kCopyClass ? Meaning::kCopied : Meaning::kSpelled) << 28;
  if (number >= kFirstWordClass) {
    const Class& one = classes[number - kFirstWordClass];
    body = Meaning::kWord << 28 | one.index_bits << 24 | one.first_word;
  } else if (number >= kFirstRunClass) {
    body = alphabet_of(number) << 28 | run_size_of(number);
  }
  return {body | symbol.separator_bytes() << 16, symbol.separator};
}

void Lexicon::index_symbols() {
  std::vector<uint32_t> hashes;
  for (const Symbol symbol : symbols) hashes.push_back(Symbol::hash_of(symbol.kind, symbol.separator));
  symbol_index = PerfectHash(hashes);
  lettered.assign(symbol_index.slots(), {.separator = 1});  // no field has this
  for (uint32_t letter = symbols.size(); letter > 0; --letter) {
    Symbol& entry = lettered[symbol_index.slot(hashes[letter - 1])] = symbols[letter - 1];
    entry.kind |= (letter << 4 | (meanings[letter].body >> 24 & 15)) << Symbol::kKindBits;
  }
}

Lexicon::Lexicon(ByteReader& stored) {
  for (const uint8_t index_bits : load_words(stored, words)) add_class(index_bits);
  has_copies = stored.bytes(1)[0] != 0;
  for (Class& one : std::span(classes).first(has_copies ? classes.size() : 0))
    one.cost_bits = stored.bytes(1)[0];
  const uint64_t count = stored.varint();
  require(kFirstWordClass + classes.size() <= kMostClasses && count < Automata::kEscape);
  std::vector<Symbol> all(count);
  for (Symbol& symbol : all) symbol.kind = stored.varint();
  for (Symbol& symbol : all)
    stored.bytes(symbol.separator_bytes())
        .copy(reinterpret_cast<char*>(&symbol.separator), kMostSeparatorBytes);
  set_symbols(std::move(all));
}

void Lexicon::store(std::string& out) const {
  append_varint(out, classes.size());
  for (const Class& one : classes) out += static_cast<char>(one.index_bits);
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
  out += static_cast<char>(has_copies);
  for (const Class& one : std::span(classes).first(has_copies ? classes.size() : 0))
    out += static_cast<char>(one.cost_bits);
  append_varint(out, symbols.size());
  for (const Symbol& symbol : symbols) append_varint(out, symbol.kind);
  for (const Symbol& symbol : symbols)
    out.append(reinterpret_cast<const char*>(&symbol.separator), symbol.separator_bytes());
}

size_t Lexicon::memory_bytes() const {
  return (2 * std::span(words).size_bytes()) + (5 * std::span(symbols).size_bytes());  // with their indexes
}

}  // namespace prefixsort::text
