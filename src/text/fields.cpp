#include "text/fields.h"

namespace prefixsort::text {
namespace {

using Quarters = std::array<Vector, 4>;

#pragma clang attribute push(__attribute__((always_inline)), apply_to = function)

// Sixteen bytes from each of sixteen places. Loads and shuffles are quicker than four gathers.
template <typename Element>
inline Quarters quarters_at(const Element* base, const uint32_t* places) {
  Quarters rows;
#pragma unroll
  for (size_t i = 0; i < 4; ++i) {
    rows[i] = load_quarters(
        [&](size_t at) { return base + computed<size_t>(load_as<uint16_t>(places + i + (4 * at))); });
  }
#pragma unroll
  for (size_t round = 0; round < 2; ++round) {
    const Quarters old = rows;
#pragma unroll
    for (size_t i = 0; i < 2; ++i) {
      rows[2 * i] = __builtin_shufflevector(old[i], old[i + 2], 0, 16, 1, 17, 4, 20, 5, 21, 8, 24, 9, 25, 12,
                                            28, 13, 29);
      rows[(2 * i) + 1] = __builtin_shufflevector(old[i], old[i + 2], 2, 18, 3, 19, 6, 22, 7, 23, 10, 26, 11,
                                                  27, 14, 30, 15, 31);
    }
  }
  return rows;
}

// As `Word::at`. A size of 16 or more gives a word that is in no lexicon.
inline Quarters words_at(const char* text, const uint32_t* starts, Vector sizes) {
  using Bytes = VectorOf<int8_t, 4 * kWidth>;
  Quarters words = quarters_at(text, starts);
  sizes |= sizes << 8;
  sizes |= sizes << 16;
#pragma unroll
  for (uint32_t i = 0; i < 4; ++i) {
    const Vector places = i < 3 ? 0x03020100 + (i * 0x04040404) : 0x7f0e0d0c;
    words[i] = __builtin_bit_cast(Vector, __builtin_bit_cast(Bytes, places) < __builtin_bit_cast(Bytes, sizes)
                                              ? __builtin_bit_cast(Bytes, words[i])
                                              : Bytes(0));
  }
  words[3] |= sizes << 24;
  return words;
}

// Finding a word takes three loads in a row, which often miss the cache. So sixteen fields take each step a
// while after they have asked for its data. A place before the first wraps around, and is skipped.
inline void look_up(Vectors cpu, const Fields fields, const Lexicon& lexicon) {
  constexpr size_t kLag = kBatch - kWidth;  // of the last step
  const Word* const words = lexicon.words.data();
  const uint32_t* const bodies = lexicon.bodies.data();
  std::array<Quarters, kBatch / kWidth> seen;
  for (size_t lead = 0; lead < fields.count + kLag; lead += kWidth) {
    if (const size_t at = lead; at < fields.count) {
      Quarters& some = seen[at % kBatch / kWidth];
      some = words_at(fields.text, fields.starts + at, load(fields.ends + at) - load(fields.starts + at));
      store(hash_of_word(some), fields.hashes + at);
    }
    if (const size_t at = lead - kWidth; at < fields.count)
      store(lexicon.word_index.slot(cpu, load(fields.hashes + at)), fields.bodies + at);
    if (const size_t at = lead - (2 * kWidth); at < fields.count) ask_for(bodies, fields.bodies + at);
    if (const size_t at = lead - (4 * kWidth); at < fields.count) {
      one_by_one(kWidth, [&, some = fields.bodies + at](size_t i) {
        some[i] = bodies[computed<size_t>(some[i])];
        __builtin_prefetch(words + (some[i] & UINT16_MAX));
      });
    }
    if (const size_t at = lead - kLag; at < fields.count) {
      const Quarters& some = seen[at % kBatch / kWidth];
      const Quarters found = quarters_at(words, fields.bodies + at);
      const Vector differences =
          (some[0] ^ found[0]) | (some[1] ^ found[1]) | (some[2] ^ found[2]) | (some[3] ^ found[3]);
      const Vector number = (run_class(kDecimal, 0) + (some[3] >> 24)) << kClassShift;
      const Vector wordless = (some[0] & 255) - '0' < 10 ? number : Vector(kSpelledClass);
      store(differences == 0 ? load(fields.bodies + at) : wordless, fields.bodies + at);
    }
  }
}

#pragma clang attribute pop

}  // namespace

void find_words(const Fields& fields, const Lexicon& lexicon) { run_on_vectors<look_up>(fields, lexicon); }

Fields FieldFinder::find(std::string_view text, const Lexicon& lexicon) {
  const Cut cut = boundaries_.find(text);
  const Fields fields{cut, bodies_.make(cut.count + kSpareElements),
                      hashes_.make(cut.count + kSpareElements)};
  find_words(fields, lexicon);
  for (const uint32_t identifier : boundaries_.identifiers()) {
    uint32_t& body = fields.bodies[identifier & UINT16_MAX];
    const bool is_word = (body >> kClassShift) % kMostClasses >= kFirstWordClass;
    body = __builtin_unpredictable(is_word) ? body : identifier;
  }
  return fields;
}

}  // namespace prefixsort::text
