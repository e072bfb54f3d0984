#include "text/fields.h"

#include "base/checksum.h"
#include "base/cpu.h"

namespace prefixsort::text {
namespace {

// Lists the fields whose word or separator the lexicon lacks, and returns how many. Finding a word takes
// three cache misses in a row. Short loops without branches, each fetching ahead for the next, let many
// overlap.
[[gnu::always_inline]] inline size_t look_up(const Boundaries::View cut, const Lexicon& lexicon,
                                             Field* fields, uint16_t* unknown) {
  constexpr size_t kBatchFields = 128;
  const PerfectHash::View index = lexicon.index.view();
  const Body* bodies = lexicon.bodies.data();
  const Word* words = lexicon.words.data();
  const Separators& separators = lexicon.separators;
  std::array<Word, kBatchFields> seen_words;
  std::array<Separator, kBatchFields> seen_separators;
  std::array<uint32_t, kBatchFields> slots;
  size_t count = 0;
  for (size_t first = 0; first < cut.count; first += kBatchFields) {
    const size_t batch = std::min(kBatchFields, cut.count - first);
#pragma unroll 2
    for (size_t i = 0, start = cut.starts[first]; i < batch; ++i) {
      const size_t end = cut.starts[first + i + 1];
      // Wrong for a field of 57 bytes or more, but that is unknown either way.
      const size_t size = __builtin_ctzll(bits_at(cut.outside, start) | uint64_t{1} << (end - start) % 64);
      seen_separators[i] = separator_at(cut.text + start + size,
                                        std::min<size_t>(end - start - size, kMostSeparatorBytes + 1));
      seen_words[i] = Word::at(cut.text + std::exchange(start, end), size);
    }
    for (size_t i = 0; i < batch; ++i) {
      const uint32_t hash = seen_words[i].hash();
      fields[first + i].identity = hash << kSeparatorBits | separators.hint(seen_separators[i]);
      slots[i] = index.slot(hash);
      __builtin_prefetch(bodies + slots[i]);
    }
    for (size_t i = 0; i < batch; ++i) {
      fields[first + i].body = bodies[slots[i]];
      __builtin_prefetch(words + fields[first + i].body.number);
    }
    for (size_t i = 0; i < batch; ++i) {
      const Field& field = fields[first + i];
      const Word& found = words[field.body.number];
      const uint64_t differences = (found.low ^ seen_words[i].low) | (found.high ^ seen_words[i].high) |
                                   (separators[field.separator()] ^ seen_separators[i]);
      unknown[count] = first + i;
      count += differences != 0 ? 1 : 0;
    }
  }
  return count;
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

// Makes each a run or a spelled body.
[[gnu::always_inline]] inline void settle(const Boundaries& boundaries, const Separators& separators,
                                          std::span<const uint16_t> unknown, Field* fields) {
  const Boundaries::View cut = boundaries.view();
  const Identifier* next = boundaries.identifiers().data();
  for (const size_t i : unknown) {
    const uint32_t start = cut.starts[i];
    size_t size = cut.body_size(i);
    const Separator separator =
        separator_at(cut.text + start + size, std::min<size_t>(cut.size(i) - size, kMostSeparatorBytes + 1));
    bool may_be_run = true;
    if (size == Boundaries::kLongBodyBytes || separators[fields[i].separator()] != separator) [[unlikely]] {
      size = settle_odd_field(cut, i, separators, fields[i]);
      may_be_run = size <= kMostRunBytes && size == cut.long_body_size(i);
    }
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
}

}  // namespace

size_t TextSegment::cut(std::string_view text, const Lexicon& lexicon) {
  const size_t taken = boundaries_.find(text);
  const size_t count = boundaries_.view().count;
  unknown_count_ =
      run_fastest<look_up>(boundaries_.view(), lexicon, fields_.make(count), unknown_.make(count));
  run_fastest<settle>(boundaries_, lexicon.separators, wordless(), fields_.get());
  return taken;
}

}  // namespace prefixsort::text
