#include "text/symbols.h"

#include "base/cpu.h"
#include "text/runs.h"

namespace prefixsort::text {
namespace {

// How far each of the rooms is filled.
struct Ends {
  uint32_t* symbols;
  BitWriter indexes;
  uint8_t* spelling;
  BitWriter digits;
};

[[gnu::always_inline]] inline void put_symbols(std::span<const Field> fields, std::span<const Copy> copies,
                                               const Class* classes, const Automaton& field_coder,
                                               Ends& shared_ends, std::vector<Symbols::CopyNumber>& numbers) {
  Ends ends = shared_ends;
  const auto put_number = [&](Stream stream, Features features, uint32_t value)
                              __attribute__((always_inline)) {
                                const Number number(value);
                                numbers.push_back({features, number.symbol, stream});
                                ends.indexes.put(number.extra, number.extra_bits);
                              };
  const auto put_field = [&](const Field& field, bool flush) __attribute__((always_inline)) {
    const Class& known = classes[field.body.body_class];
    *ends.symbols++ = known.leader << kSeparatorBits | field.separator();
    flush ? ends.indexes.put(known.code_of(field.body), known.bits)
          : ends.indexes.hold(known.code_of(field.body), known.bits);
  };
  uint32_t last_lines_back = 0;
  for (size_t next = 0;; copies = copies.subspan(1)) {
    const size_t end = copies.empty() ? fields.size() : copies[0].first;
    if ((end - next) % 2 != 0) put_field(fields[next++], true);
    for (; next < end; next += 2) {
      put_field(fields[next], false);
      put_field(fields[next + 1], true);
    }
    if (copies.empty()) break;
    const Copy copy = copies[0];
    next += copy.count;
    *ends.symbols++ = kCopyClass << kSeparatorBits | fields[next - 1].separator();
    const CopyContext context(field_coder.mark_of(ends.symbols[-2]), ends.symbols[-1], last_lines_back,
                              copy.own_column);
    const uint32_t remaining = copy.line_size - copy.column;
    put_number(kLinesBackStream, context.for_lines_back(), copy.lines_back);
    put_number(kColumnStream, context.within_line(copy.lines_back, copy.line_size), copy.column);
    put_number(kCountStream, context.within_line(copy.lines_back, remaining),
               copy.count == remaining ? 0 : copy.count);
    last_lines_back = copy.lines_back;
  }
  shared_ends = ends;
}

[[gnu::always_inline]] inline void put_bodies(const TextSegment& segment, std::span<const Copy> copies,
                                              const Separators& separators, Ends& ends) {
  const Field* fields = segment.fields().data();
  uint8_t* spelling = ends.spelling;
  BitWriter digits = ends.digits;
  for (const size_t field : segment.wordless()) {
    while (!copies.empty() && copies[0].first + copies[0].count <= field) copies = copies.subspan(1);
    if (!copies.empty() && copies[0].first <= field) continue;
    const char* text = segment.text_of(field);
    const Body body = fields[field].body;
    if (body.body_class != kSpelledClass) {
      put_run(body.body_class, text, digits);
      continue;
    }
    size_t size = body.number;
    std::memcpy(spelling, text, 32);
    if (size > 32) [[unlikely]] {
      size = segment.body_size(field, separators);
      std::memcpy(spelling, text, size);
    }
    spelling += size;
    *spelling++ = kEndOfWord;
  }
  ends.spelling = spelling;
  ends.digits = digits;
}

}  // namespace

void Symbols::assign(const TextSegment& segment, std::span<const Copy> copies, const Lexicon& lexicon,
                     const Automaton& field_coder) {
  const size_t count = segment.fields().size();
  Ends ends{field_room_.make(count),
            BitWriter(index_room_.make(5 * count + 8)),  // a copy has 39 plain bits at most
            spelling_room_.make(segment.size() + count + 32),
            BitWriter(digit_room_.make(segment.size() + 8))};
  copy_numbers.clear();
  run_fastest<put_symbols>(segment.fields(), copies, lexicon.classes.data(), field_coder, ends, copy_numbers);
  run_fastest<put_bodies>(segment, copies, lexicon.separators, ends);
  fields = {field_room_.get(), ends.symbols};
  spelling = {spelling_room_.get(), ends.spelling};
  index_bits = {index_room_.get(), ends.indexes.end()};
  digit_bits = {digit_room_.get(), ends.digits.end()};
}

}  // namespace prefixsort::text
