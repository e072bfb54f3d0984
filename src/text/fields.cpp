#include "text/fields.h"

#include "base/checksum.h"
#include "base/cpu.h"

namespace prefixsort::text {
namespace {

// Gives the field the lexicon's word that may be `word`.
[[gnu::always_inline]] inline bool find_word(const Lexicon& lexicon, Word word, uint8_t separator, Field& field) {
  field = {word.hash() << kSeparatorBits | separator, lexicon.bodies[lexicon.index.view().slot(word.hash())]};
  return lexicon.words[field.body.number] == word;
}

// Most fields are a word of the lexicon and one more byte at most. This lists the others, and returns how many.
// Finding a word takes three cache misses in a row. Short loops without branches, each fetching ahead for the
// next, let many overlap.
[[gnu::always_inline]] inline size_t look_up(const Boundaries::View cut, const Lexicon& lexicon,
                                             Field* fields, uint16_t* const unknown) {
  constexpr size_t kBatchFields = 128;
  const PerfectHash::View index = lexicon.index.view();
  const Body* bodies = lexicon.bodies.data();
  const Word* words = lexicon.words.data();
  const Separators& separators = lexicon.separators;
  std::array<Word, kBatchFields> seen;
  std::array<uint32_t, kBatchFields> slots;
  uint16_t* unknown_end = unknown;
  for (size_t first = 0; first < cut.count; first += kBatchFields, fields += kBatchFields) {
    const size_t batch = std::min(kBatchFields, cut.count - first);
    const uint32_t* const starts = cut.starts + first;
#pragma unroll 2
    for (size_t i = 0, start = starts[0]; i < batch; ++i) {
      const size_t end = starts[i + 1];
      const uint8_t separator = separators.of_byte(cut.text[end - 1]);
      fields[i].identity = separator;
      seen[i] = Word::at(cut.text + start, std::min<size_t>(end - start - (separator != 0 ? 1 : 0), kMostWordBytes + 1));
      start = end;
    }
#pragma unroll 2
    for (size_t i = 0; i < batch; ++i) {
      const uint32_t hash = seen[i].hash();
      fields[i].identity |= hash << kSeparatorBits;
      slots[i] = index.slot(hash);
      __builtin_prefetch(bodies + slots[i]);
    }
#pragma unroll 4
    for (size_t i = 0; i < batch; ++i) {
      fields[i].body = bodies[slots[i]];
      __builtin_prefetch(words + fields[i].body.number);
    }
#pragma unroll 4
    for (size_t i = 0; i < batch; ++i) {
      *unknown_end = first + i;
      unknown_end += words[fields[i].body.number] == seen[i] ? 0 : 1;
    }
  }
  return unknown_end - unknown;
}

// For a very long body, or a separator without a number. The second is spelled, but for its last byte.
[[gnu::noinline]] size_t settle_odd_field(const Boundaries::View& cut, size_t number,
                                          const Separators& separators, Field& field) {
  const char* text = cut.text + cut.starts[number];
  size_t size = cut.long_body_size(number);
  const size_t rest = cut.size(number) - size;
  uint8_t separator =
      separators.find(separator_at(text + size, std::min<size_t>(rest, kMostSeparatorBytes + 1)));
  if (separator == 0 && rest > 0) {
    separator = separators.find(separator_at(text + cut.size(number) - 1, 1));
    size = cut.size(number) - (separator != 0 ? 1 : 0);
  }
  field.identity = checksum({text, size}) << kSeparatorBits | separator;
  return size;
}

// Takes a closer look at each, and keeps those that are a run or a spelled body. Returns how many.
[[gnu::always_inline]] inline size_t settle(const Boundaries& boundaries, const Lexicon& lexicon,
                                            std::span<uint16_t> unknown, Field* fields) {
  const Boundaries::View cut = boundaries.view();
  const Separators& separators = lexicon.separators;
  const Identifier* next = boundaries.identifiers().data();
  size_t count = 0;
  for (const size_t i : unknown) {
    const uint32_t start = cut.starts[i];
    size_t size = cut.body_size(i);
    bool may_be_run = true;
    if (size == Boundaries::kLongBodyBytes || cut.size(i) - size != (fields[i].separator() != 0 ? 1 : 0)) [[unlikely]] {
      const Separator separator =
          separator_at(cut.text + start + size, std::min<size_t>(cut.size(i) - size, kMostSeparatorBytes + 1));
      if (size == Boundaries::kLongBodyBytes || separators[separators.hint(separator)] != separator) {
        size = settle_odd_field(cut, i, separators, fields[i]);
        may_be_run = size <= kMostRunBytes && size == cut.long_body_size(i);
      } else if (find_word(lexicon, Word::at(cut.text + start, size), separators.hint(separator), fields[i])) {
        continue;
      }
    }
    unknown[count++] = i;
    while (next->start < start) [[unlikely]]
      ++next;
    // No branches: nothing foretells the kind.
    const uint32_t is_identifier = next->start == start ? 1 : 0;
    const uint32_t is_number = static_cast<uint8_t>(cut.text[start] - '0') < 10 ? 1 : 0;
    const uint32_t is_run = (is_identifier | is_number) & static_cast<uint32_t>(may_be_run);
    fields[i].body =
        Body(run_class(next->alphabet & -is_identifier, size) & -is_run, std::min<size_t>(size, UINT16_MAX));
    next += is_identifier;
  }
  return count;
}

}  // namespace

size_t TextSegment::cut(std::string_view text, const Lexicon& lexicon) {
  const size_t taken = boundaries_.find(text);
  const size_t count = boundaries_.view().count;
  const size_t unknown =
      run_fastest<look_up>(boundaries_.view(), lexicon, fields_.make(count), unknown_.make(count));
  unknown_count_ = run_fastest<settle>(boundaries_, lexicon, std::span(unknown_.get(), unknown), fields_.get());
  return taken;
}

}  // namespace prefixsort::text
