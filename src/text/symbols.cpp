#include "text/symbols.h"

#include "text/runs.h"

namespace prefixsort::text {

// Puts the letters in the place of the hashes. Lists the runs and spelled bodies, and returns how many.
// `nexts` are where the fields end.
[[gnu::always_inline]] inline size_t Symbols::list_letters(Vectors cpu, Symbols& self,
                                                           const Fields& shared_fields, const uint32_t* nexts,
                                                           const Lexicon& lexicon) {
  const Fields fields = shared_fields;
  const Symbol* const lettered = lexicon.lettered.data();
  uint8_t* const index_bits = self.index_bits_.make(fields.count + kSpareElements);
  uint32_t* wordless = self.wordless_.make(fields.count + kSpareElements);
  uint32_t* const rare_fields = self.rare_fields_.make(fields.count + kSpareElements);
  uint32_t* rare_end = rare_fields;
  store(kCopyClass << kClassShift, fields.bodies + fields.count);
  Batch<uint32_t> kinds;
  Batch<uint32_t> separators;
  Batch<Symbol> found;
  for (uint32_t first = 0; first < fields.count; first += kBatch) {
    const uint32_t count = std::min(fields.count - first, kBatch);
    cpu.fetch_each(fields.text, fields.ends + first, count, separators.data());
    for (size_t i = 0, at = first; i < count; i += kWidth, at += kWidth) {
      const Vector start = load(fields.starts + at);
      const Vector end = load(fields.ends + at);
      const Vector bytes = load(nexts + at) - end;
      const Vector body_class = (load(fields.bodies + at) >> kClassShift) % kMostClasses;
      const Vector kind = bytes << kClassBits | body_class;
      const Vector separator = load(&separators[i]) & ~(Vector(UINT32_MAX) << (4 * bytes) << (4 * bytes));
      store(kind, &kinds[i]);
      store(separator, &separators[i]);
      store(Symbol::hash_of(kind, separator), fields.hashes + at);
      const Vector supply =
          __builtin_elementwise_min((body_class - kFirstRunClass) / kMostRunBytes, Vector(Meaning::kSpelled));
      wordless = cpu.compress(mask_of((body_class < kFirstWordClass) & (body_class != kCopyClass)),
                              supply << 24 | (end - start) << 16 | start, wordless);
    }
    lexicon.symbol_index.look_up(cpu, fields.hashes + first, count, lettered, found.data());
    for (uint32_t i = 0, at = first; i < count; i += kWidth, at += kWidth) {
      const auto halves = load_as<VectorOf<uint32_t, 2 * kWidth>>(&found[i]);
      const Vector entry = halves.even;
      const auto is_rare =
          (entry % (1U << Symbol::kKindBits) != load(&kinds[i])) | (halves.odd != load(&separators[i]));
      store(is_rare ? Vector(kRareLetter) : entry >> (Symbol::kKindBits + 4), fields.hashes + at);
      store(is_rare ? Vector(0) : entry >> Symbol::kKindBits & 15, index_bits + at);
      rare_end = cpu.compress(mask_of(is_rare & (kCounting + at < fields.count)), kCounting + at, rare_end);
    }
  }
  self.rare = {self.rare_room_.make(rare_end - rare_fields), static_cast<size_t>(rare_end - rare_fields)};
  for (const uint32_t* field = rare_fields; Symbol & symbol : self.rare) {
    const uint32_t bytes = nexts[*field] - fields.ends[*field];
    symbol = Symbol(bytes << kClassBits | (fields.bodies[*field] >> kClassShift) % kMostClasses,
                    low_bits(bits_at(fields.text + fields.ends[*field], 0), 8 * bytes));
    index_bits[*field++] = lexicon.meaning_of(symbol).body >> 24 & 15;
  }
  return wordless - self.wordless_.get();
}

[[gnu::always_inline]] inline void Symbols::put_plain(Symbols& self, const Fields& shared_fields,
                                                      size_t text_bytes, std::span<const Copy> copies,
                                                      size_t wordless) {
  const Fields fields = shared_fields;
  const size_t supply_bytes = text_bytes + wordless + (2 * kMostRunBytes);
  char* const supplies = self.supplies_.make((Meaning::kSpelled + 1) * supply_bytes);
  std::array<char*, Meaning::kSpelled + 1> ends;
  for (size_t supply = 0; supply < ends.size(); ++supply) ends[supply] = supplies + (supply * supply_bytes);
  for (const uint32_t body : std::span(self.wordless_.get(), wordless)) {
    const uint8_t size = body >> 16;
    char* const end = ends[body >> 24];
    ends[body >> 24] = end + size + ((body >> 24) / Meaning::kSpelled);
    std::memcpy(end, fields.text + (body & UINT16_MAX), kMostRunBytes);
    end[size] = kEndOfWord;
  }

  // No field takes over four bytes more than its text.
  BitWriter plain(self.plain_room_.make(text_bytes + (4 * fields.count) + kSpareElements));
  for (const Symbol symbol : self.rare) {
    plain.put(uint64_t{symbol.separator} << Symbol::kKindBits | symbol.kind,
              Symbol::kKindBits + (8 * symbol.separator_bytes()));
  }
  const uint8_t* const index_bits = self.index_bits_.get();
  for (size_t at = 0; at < fields.count; at += kWidth)
    put_bits(low_bits(load(fields.bodies + at), load(index_bits + at)), load(index_bits + at), plain);
  uint8_t* copy_letters = self.copy_room_.make((2 * copies.size()) + kSpareElements);
  for (const Copy copy : copies) {
    const Number back(copy.field - copy.source);
    *copy_letters++ = copy.count - 1;
    *copy_letters++ = kMostCopiedFields + back.symbol;
    plain.put(low_bits(copy.field - copy.source, back.extra_bits), back.extra_bits);
  }
#pragma unroll
  for (unsigned alphabet = 0; alphabet < kAlphabets; ++alphabet) {
    const char* const supply = supplies + (alphabet * supply_bytes);
    put_run(alphabet, ends[alphabet] - supply, supply, plain);
  }
  self.plain = {self.plain_room_.get(), plain.end()};
  auto* const spelling = reinterpret_cast<uint8_t*>(supplies + (Meaning::kSpelled * supply_bytes));
  self.letters.counts[kFieldStream] = fields.count;
  self.letters.counts[kSpellingStream] = reinterpret_cast<uint8_t*>(ends.back()) - spelling;
  self.letters.counts[kCopyStream] = 2 * copies.size();
  self.letters.fields = fields.hashes;
  self.letters.bytes = {nullptr, spelling, self.copy_room_.get()};
}

void Symbols::assign(std::string_view text, const Lexicon& lexicon) {
  Fields fields = field_finder_.find(text, lexicon);
  const std::span<const Copy> copies =
      lexicon.has_copies ? copy_finder.join(fields) : std::span<const Copy>();
  letters = {};
  run_fastest<put_plain>(*this, fields, text.size(), copies,
                         run_on_vectors<list_letters>(*this, fields, fields.starts + 1, lexicon));
}

// Makes new tokens for those that have the rare letter.
[[gnu::always_inline]] inline void Symbols::look_up_again(Vectors cpu, Symbols& self, Padded text,
                                                          FieldList& known, const Lexicon& lexicon) {
  uint32_t* const tokens = known.tokens();
  uint16_t* const starts = known.starts();
  const size_t count = known.size();
  store(1U << FieldList::kLetterShift | FieldList::kWordKind << FieldList::kKindShift, tokens + count);
  starts[count] = text.size();
  uint32_t* const chosen = self.lists_.make(6 * (count + kSpareElements));
  uint32_t* end = chosen;
  for (uint32_t at = 0; at < count; at += kWidth)
    end = cpu.compress(mask_of(load(tokens + at) >> FieldList::kLetterShift == kRareLetter), kCounting + at,
                       end);
  const uint32_t few = end - chosen;
  const auto list = [&](size_t number) { return chosen + (number * (few + kSpareElements)); };
  const Fields fields{{text.data(), list(1), list(2), few}, list(3), list(4)};
  uint32_t* const nexts = list(5);
  for (size_t at = 0; at < few; ++at) {
    const int32_t start = starts[chosen[at]];
    const int32_t next = starts[chosen[at] + 1];
    fields.ends[at] = std::max<int32_t>(start, next - (tokens[chosen[at]] >> FieldList::kSeparatorShift & 7));
    fields.starts[at] = start;
    nexts[at] = next;
  }
  for (uint32_t* places : {fields.starts, fields.ends, nexts}) store(0, places + few);
  find_words(fields, lexicon);
  // What is no word stays a run if it was one, and is spelled if not.
  for (size_t at = 0; at < few; ++at) {
    const uint32_t size = fields.ends[at] - fields.starts[at];
    const uint32_t supply =
        std::min((tokens[chosen[at]] >> FieldList::kKindShift & 31) | (size - 1) >> 8, Meaning::kSpelled);
    const uint32_t body_class = run_class(supply, size) * (1 - (supply / Meaning::kSpelled));
    static_assert(kSpelledClass == 0);
    const uint32_t other = computed(body_class << kClassShift | supply << 8 | size);
    const bool is_word = (fields.bodies[at] >> kClassShift) % kMostClasses >= kFirstWordClass;
    fields.bodies[at] = __builtin_unpredictable(is_word) ? fields.bodies[at] : other;
  }
  list_letters(cpu, self, fields, nexts, lexicon);
  const uint8_t* const index_bits = self.index_bits_.get();
  for (size_t at = 0; at < few; at += kWidth) {
    const Vector body = load(fields.bodies + at);
    const Vector word = (FieldList::kWordKind + load(index_bits + at)) << FieldList::kKindShift |
                        body % (1U << FieldList::kKindShift);
    const Vector other = (body >> 8 & 15) << FieldList::kKindShift | (body & 255);
    store(load(fields.hashes + at) << FieldList::kLetterShift |
              ((body >> kClassShift) % kMostClasses >= kFirstWordClass ? word : other),
          fields.hashes + at);
  }
  for (size_t at = 0; at < few; ++at) tokens[chosen[at]] = fields.hashes[at];
}

// As `list_letters`, for fields that have their tokens for bodies.
[[gnu::always_inline]] inline size_t Symbols::split_tokens(Vectors cpu, Symbols& self,
                                                           const Fields& shared_fields,
                                                           const uint16_t* starts) {
  const Fields fields = shared_fields;
  uint8_t* const index_bits = self.index_bits_.make(fields.count + kSpareElements);
  uint32_t* wordless = self.wordless_.make(fields.count + kSpareElements);
  for (size_t at = 0; at < fields.count; at += kWidth) {
    const Vector token = load(fields.bodies + at);
    const Vector kind = token >> FieldList::kKindShift & 31;
    store(token >> FieldList::kLetterShift, fields.hashes + at);
    store(__builtin_elementwise_sub_sat(kind, Vector(FieldList::kWordKind)), index_bits + at);
    wordless = cpu.compress(mask_of(kind < FieldList::kWordKind),
                            kind << 24 | (token & 255) << 16 | load(starts + at), wordless);
  }
  return wordless - self.wordless_.get();
}

void Symbols::take_over(Padded text, FieldList& known, const Lexicon& lexicon) {
  run_on_vectors<look_up_again>(*this, text, known, lexicon);
  Fields fields{
      {.text = text.data(), .count = static_cast<uint32_t>(known.size())}, known.tokens(), lists_.get()};
  const std::span<const Copy> copies;
  letters = {};
  run_fastest<put_plain>(*this, fields, text.size(), copies,
                         run_on_vectors<split_tokens>(*this, fields, known.starts()));
}

}  // namespace prefixsort::text
