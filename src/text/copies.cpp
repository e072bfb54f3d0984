#include "text/copies.h"

#include <algorithm>
#include <utility>

namespace prefixsort::text {
namespace {

constexpr unsigned kCopyBits = 10;  // about what a copy from the same line costs
constexpr unsigned kCostlyBits = 16;
constexpr unsigned kLeastFirstBits = 2;  // a field that its context foretells starts no copy

bool same_body(const Field& one, const Field& other) {
  return (one.identity ^ other.identity) < kMostSeparators;
}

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

// A costly body is looked up alone, and a cheap one together with the next. This loop has no branch,
// and leaves few fields for the slow look that follows.
std::span<const CopyFinder::Repeat> CopyFinder::find_repeats(std::span<const Field> fields,
                                                             const Separators& separators) {
  const unsigned hash_bits = std::clamp<unsigned>(std::bit_width(fields.size()), 4, 14);
  latest_.assign(size_t{1} << hash_bits, 0);
  if (repeats_.size() < fields.size()) {
    repeats_.resize(fields.size());
    line_of_.resize(fields.size());
    line_starts_.resize(fields.size() + 1);
  }
  size_t line = 0;
  size_t count = 0;
  for (size_t i = 0; i < fields.size(); ++i) {
    const Field& field = fields[i];
    line_of_[i] = line;
    line_starts_[line + 1] = i + 1;
    line += separators.ends_line(field.separator) ? 1 : 0;
    const uint32_t next = fields[std::min(i + 1, fields.size() - 1)].identity;
    const uint64_t pair = uint64_t{next >> kSeparatorBits} << 32 | field.identity;
    const uint64_t key =
        __builtin_unpredictable(field.cost_bits >= kCostlyBits) ? field.identity >> kSeparatorBits : pair;
    const uint64_t hash = key * 0x9e3779b97f4a7c15;
    const uint32_t check = (hash >> 32 | 1) << 16;
    const uint32_t found = std::exchange(latest_[hash >> (64 - hash_bits)], check | i) ^ check;
    repeats_[count] = {static_cast<uint16_t>(i), static_cast<uint16_t>(found)};
    count +=
        static_cast<size_t>(found <= UINT16_MAX) & static_cast<size_t>(field.cost_bits >= kLeastFirstBits);
  }
  return {repeats_.data(), count};
}

// How many fields to copy: all that repeat, or none if that would not pay.
size_t CopyFinder::worthwhile_count(std::span<const Field> fields, size_t first, size_t source) const {
  const size_t most = std::min(line_starts_[line_of_[first] + 1] - first, first - source);
  size_t count = 1;
  unsigned bits = fields[first].cost_bits;
  for (; count < most && fields[first + count - 1].separator == fields[source + count - 1].separator &&
         same_body(fields[first + count], fields[source + count]);
       ++count)
    bits += fields[first + count].cost_bits;
  const unsigned lines_back = line_of_[first] - line_of_[source];
  return bits > kCopyBits + std::bit_width(lines_back) * 5 / 4 ? count : 0;
}

const std::vector<Copy>& CopyFinder::find(const Segment& segment, const Separators& separators) {
  copies_.clear();
  size_t copied_until = 0;
  for (const auto [first, source] : find_repeats(segment.fields(), separators)) {
    if (first < copied_until) continue;
    const size_t count = worthwhile_count(segment.fields(), first, source);
    if (count == 0 || !truly_same(segment, first, source, count)) continue;
    const size_t line = line_of_[source];
    copies_.emplace_back(first, count, line_of_[first] - line, source - line_starts_[line],
                         std::min(line_starts_[line + 1], first) - line_starts_[line],
                         first - line_starts_[line_of_[first]]);
    copied_until = first + count;
  }
  return copies_;
}

}  // namespace prefixsort::text
