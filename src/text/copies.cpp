#include "text/copies.h"

#include <algorithm>
#include <utility>

#include "text/tune.h"

namespace prefixsort::text {
namespace {

bool same_body(const Field& one, const Field& other) { return (one.identity ^ other.identity) < kMostSeparators; }

uint32_t mix(uint32_t hash, uint32_t more) { return (std::rotl(hash, 13) ^ more) * 0x9e3779b1; }

// Identities are only hashes, so the bytes and the cuts between them have the last word.
bool truly_same(const Segment& segment, size_t first, size_t source, size_t count) {
  const auto fields = segment.fields();
  for (size_t i = 0; i < count; ++i) {
    const Field& one = fields[first + i];
    const Field& other = fields[source + i];
    if (one.body_class != other.body_class || one.size != other.size) return false;
  }
  const Field& last = fields[first + count - 1];
  return std::memcmp(segment.text() + fields[first].start, segment.text() + fields[source].start,
                     last.start + last.size - fields[first].start) == 0;
}

}  // namespace

void CopyFinder::consider(std::span<const Field> fields, size_t first, size_t source, Candidate& best) const {
  if (!same_body(fields[first], fields[source])) return;
  const size_t most = std::min(line_starts_[line_of_[first] + 1] - first, first - source);
  size_t count = 1;
  int bits = fields[first].cost_bits;
  for (; count < most && fields[first + count - 1].separator == fields[source + count - 1].separator &&
         same_body(fields[first + count], fields[source + count]);
       ++count)
    bits += fields[first + count].cost_bits;
  const unsigned lines_back = line_of_[first] - line_of_[source];
  const int saved_bits = bits - int(TUNE(COPY, 10)) - static_cast<int>(std::bit_width(lines_back)*TUNE(FAR,1.25));
  if (saved_bits > best.saved_bits) best = {saved_bits, source, count};
}

const std::vector<Copy>& CopyFinder::find(const Segment& segment, const Separators& separators) {
  const auto fields = segment.fields();
  copies_.clear();
  line_of_.resize(fields.size());
  line_starts_.assign(fields.size() + 2, 0);
  size_t line = 0;
  for (size_t i = 0; i < fields.size(); ++i) {
    line_of_[i] = line;
    line_starts_[line + 1] = i + 1;
    line += separators.ends_line(fields[i].separator) ? 1 : 0;
  }
  const unsigned hash_bits = std::clamp<unsigned>(std::bit_width(fields.size()), 4, 14);
  latest_.assign(size_t{3} << hash_bits, 0);
  const auto swap_latest = [&](size_t table, uint32_t hash, size_t field) {
    return std::exchange(latest_[table << hash_bits | hash >> (32 - hash_bits)], field);
  };
  const auto identity = [&](size_t i) { return fields[std::min(i, fields.size() - 1)].identity; };
  for (size_t i = 0, copied_until = 1; i < fields.size(); ++i) {
    const uint32_t lead = mix(0, identity(i));
    const size_t one = swap_latest(0, mix(0, identity(i) >> kSeparatorBits), i);
    const size_t two = swap_latest(1, mix(lead, identity(i + 1) >> kSeparatorBits), i);
    const size_t four = swap_latest(2, mix(mix(mix(lead, identity(i + 1)), identity(i + 2)), identity(i + 3) >> kSeparatorBits), i);
    if (i < copied_until || fields[i].cost_bits < TUNE(START, 2)) continue;
    Candidate best;
    if (TUNE(ONE,1)) consider(fields, i, one, best);
    if (two != one) consider(fields, i, two, best);
    if (TUNE(FOUR,1) && four != two) consider(fields, i, four, best);
    if (best.count == 0 || !truly_same(segment, i, best.source, best.count)) continue;
    const size_t source_line = line_of_[best.source];
    copies_.emplace_back(i, best.count, line_of_[i] - source_line, best.source - line_starts_[source_line],
                         std::min<size_t>(line_starts_[source_line + 1], i) - line_starts_[source_line]);
    copied_until = i + best.count;
  }
  return copies_;
}

}  // namespace prefixsort::text
