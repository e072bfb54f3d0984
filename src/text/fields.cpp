#include "text/fields.h"

#include "base/checksum.h"
#include "base/cpu.h"

namespace prefixsort::text {
namespace {

// Lists the fields whose word or separator the lexicon lacks, and returns how many. Finding a word takes
// three cache misses in a row, so each turn takes one step for each of three fields, and the misses pass while
// there is other work.
[[gnu::always_inline]] inline size_t look_up(const Boundaries::View cut, const Lexicon& lexicon,
                                             Field* fields, uint16_t* const unknown) {
  constexpr size_t kLagFields = 16;
  const PerfectHash::View index = lexicon.index.view();
  const Body* const bodies = lexicon.bodies.data();
  const Word* const words = lexicon.words.data();
  const Separators& separators = lexicon.separators;
  std::array<Word, 4 * kLagFields> seen;
  uint16_t* unknown_end = unknown;
  const auto find_slot = [&](size_t i) __attribute__((always_inline)) {
    const size_t start = cut.starts[i];
    const size_t bytes = cut.starts[i + 1] - start;
    // Wrong for a field of 57 bytes or more, but that is unknown either way.
    const size_t size = __builtin_ctzll(bits_at(cut.outside, start) | uint64_t{1} << bytes % 64);
    const Separator separator =
        separator_at(cut.text + start + size, std::min<size_t>(bytes - size, kMostSeparatorBytes + 1));
    const uint8_t number = separators.hint(separator);
    const Word word = Word::at(cut.text + start, size);
    const uint32_t hash = word.hash();
    const size_t slot = index.slot(hash);
    __builtin_prefetch(bodies + slot);
    fields[i] = {hash << kSeparatorBits | number, Body(slot, 0)};
    seen[i % seen.size()] = {word.low, separators[number] == separator ? word.high : UINT64_MAX};
  };
  const auto find_body = [&](size_t i) __attribute__((always_inline)) {
    fields[i].body = bodies[fields[i].body.body_class];
    __builtin_prefetch(words + fields[i].body.number);
  };
  const auto check = [&](size_t i) __attribute__((always_inline)) {
    *unknown_end = i;
    unknown_end += words[fields[i].body.number] == seen[i % seen.size()] ? 0 : 1;
  };
  const size_t lead = std::min(2 * kLagFields, cut.count);
  for (size_t i = 0; i < lead; ++i) find_slot(i);
  for (size_t i = 0; i < lead / 2; ++i) find_body(i);
  for (size_t i = 0; i + lead < cut.count; ++i) {
    find_slot(i + (2 * kLagFields));
    find_body(i + kLagFields);
    check(i);
  }
  for (size_t i = cut.count - lead + (lead / 2); i < cut.count; ++i) find_body(i);
  for (size_t i = cut.count - lead; i < cut.count; ++i) check(i);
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
