#include "text/copies.h"

#include <algorithm>
#include <utility>

#include "base/cpu.h"

namespace prefixsort::text {
namespace {

constexpr unsigned kCopyBits = 9;  // about what a copy from the same line costs
constexpr unsigned kCostlyBits = 16;
constexpr unsigned kLeastFirstBits = 2;  // a field that its context foretells starts no copy
constexpr unsigned kUnknownByteBits = 4;

// About what coding it takes, if it is not copied.
unsigned cost_bits(Field field, const Lexicon& lexicon) {
  const uint32_t body_class = field.body.body_class;
  const unsigned unknown_bytes = field.body.number & (body_class < kFirstWordClass ? ~0U : 0);
  return lexicon.classes[body_class].cost_bits + unknown_bytes * kUnknownByteBits;
}

bool same_body(Field one, Field other) {
  return (one.identity ^ other.identity) < kMostSeparators && one.body == other.body;
}

struct Lines {
  uint16_t* of_field;
  uint16_t* starts;  // and one for the end
};

// Lists the fields that seem to have been seen before, as field << 16 | source. A costly body is looked up
// alone, and a cheap one together with the next. This loop has no branch, and leaves few fields for the
// slow look that follows. `latest` holds a check << 16 | field, by hash.
[[gnu::always_inline]] inline size_t find_repeats(std::span<const Field> fields, const Lexicon& lexicon,
                                                  Lines lines, std::span<uint32_t> latest,
                                                  uint32_t* repeats) {
  const unsigned shift = 64 - std::countr_zero(latest.size());
  size_t line = 0;
  size_t count = 0;
  lines.starts[0] = 0;
  for (size_t i = 0; i < fields.size(); ++i) {
    const Field field = fields[i];
    lines.of_field[i] = line;
    lines.starts[line + 1] = i + 1;
    line += lexicon.separators.ends_line(field.separator()) ? 1 : 0;
    const unsigned bits = cost_bits(field, lexicon);
    const uint32_t next = fields[std::min(i + 1, fields.size() - 1)].identity;
    const uint64_t pair = uint64_t{next >> kSeparatorBits} << 32 | field.identity;
    const uint64_t key =
        __builtin_unpredictable(bits >= kCostlyBits) ? field.identity >> kSeparatorBits : pair;
    const uint64_t hash = key * 0x9e3779b97f4a7c15;
    const uint32_t check = (hash >> 32 | 1) << 16;
    const uint32_t found = std::exchange(latest[hash >> shift], check | i) ^ check;
    repeats[count] = i << 16 | found;
    count += static_cast<size_t>(found <= UINT16_MAX) & static_cast<size_t>(bits >= kLeastFirstBits);
  }
  return count;
}

}  // namespace

const std::vector<Copy>& CopyFinder::find(const TextSegment& segment, const Lexicon& lexicon) {
  copies_.clear();
  saved_bits_ = 0;
  if (!lexicon.has_copies) return copies_;
  const std::span<const Field> fields = segment.fields();
  const size_t hashes = std::clamp<size_t>(std::bit_ceil(fields.size()), 16, 1 << 14);
  const std::span latest(latest_.make(hashes), hashes);
  std::ranges::fill(latest, 0);
  const Lines lines{line_of_.make(fields.size()), line_starts_.make(fields.size() + 1)};
  const size_t repeats =
      run_fastest<find_repeats>(fields, lexicon, lines, latest, repeats_.make(fields.size()));
  size_t copied_until = 0;
  for (const uint32_t repeat : std::span(repeats_.get(), repeats)) {
    const size_t first = repeat >> 16;
    const size_t source = repeat & UINT16_MAX;
    if (first < copied_until || fields[first].body != fields[source].body) continue;
    const size_t line = lines.of_field[first];
    const size_t source_line = lines.of_field[source];
    const size_t source_end = std::min<size_t>(lines.starts[source_line + 1], first);
    const size_t most = std::min(lines.starts[line + 1] - first, source_end - source);
    size_t count = 1;
    unsigned bits = cost_bits(fields[first], lexicon);
    for (; count < most && fields[first + count - 1].separator() == fields[source + count - 1].separator() &&
           same_body(fields[first + count], fields[source + count]);
         ++count)
      bits += cost_bits(fields[first + count], lexicon);
    const unsigned copy_bits = kCopyBits + std::bit_width(line - source_line) * 5 / 4;
    if (bits <= copy_bits) continue;
    // Identities are only hashes, so the bytes have the last word.
    const auto text_from = [&](size_t field) {
      const size_t last = field + count - 1;
      return std::string_view(segment.text_of(field),
                              segment.text_of(last) + segment.body_size(last, lexicon.separators));
    };
    if (text_from(first) != text_from(source)) continue;
    copies_.emplace_back(first, count, line - source_line, source - lines.starts[source_line],
                         source_end - lines.starts[source_line], first - lines.starts[line]);
    saved_bits_ += bits - copy_bits;
    copied_until = first + count;
  }
  return copies_;
}

}  // namespace prefixsort::text
