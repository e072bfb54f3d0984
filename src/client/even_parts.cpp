#include "client/even_parts.h"

#include <span>

#include "client/table_cursor.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

// A stored part that is this many times smaller than a stretch is cut by guesswork, without reading it.
constexpr uint64_t kGuessRatio = 20;

// The cuts in one stored part: first as bytes from its start, and then as ordinals.
using Cuts = std::vector<uint64_t>;

uint64_t scale(uint64_t value, uint64_t numerator, uint64_t denominator) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(value) * numerator / denominator);
}

std::vector<Cuts> place_cuts(const std::vector<Part>& stored, uint64_t total_bytes, uint64_t count) {
  std::vector<Cuts> cuts(stored.size());
  size_t at = 0;
  uint64_t start_bytes = 0;
  for (uint64_t number = 1; number < count && total_bytes > 0; ++number) {
    const uint64_t bytes = scale(total_bytes, number, count);
    for (; bytes >= start_bytes + stored[at].bytes; ++at) start_bytes += stored[at].bytes;
    cuts[at].push_back(bytes - start_bytes);
  }
  return cuts;
}

void guess_ordinals(const Part& part, Cuts& cuts) {
  for (uint64_t& cut : cuts)
    cut = part.slice.begin + scale(part.slice.end - part.slice.begin, cut, part.bytes);
}

void find_ordinals(OpenTable& table, const Part& part, std::span<uint64_t> cuts) {
  TableCursor cursor(table, {.slices = {part.slice}, .as_stored = true});
  uint64_t ordinal = part.slice.begin;
  for (uint64_t bytes = 0; !cuts.empty();) {
    if (!cursor.next()) fail(Fault::kCorrupt, "part {} is shorter than it is listed", part.number);
    const uint64_t line_bytes = cursor.entry().key.size() + 1;
    const uint64_t end_bytes = bytes + (line_bytes * cursor.entry().count);
    for (; !cuts.empty() && cuts[0] < end_bytes; cuts = cuts.subspan(1)) {
      cuts[0] = ordinal + ((cuts[0] - bytes) / line_bytes);
    }
    bytes = end_bytes;
    ordinal += cursor.entry().count;
  }
}

// Neighbouring slices of one range are read as one.
void append(Slices& slices, const OrdinalSpan& slice) {
  if (slice.begin == slice.end) return;
  if (slices.empty() || slices.back().range != slice.range) slices.push_back(slice);
  slices.back().end = slice.end;
}

}  // namespace

std::vector<Slices> cut_evenly(OpenTable& table, const std::vector<Part>& stored, uint64_t count,
                               size_t threads) {
  const uint64_t total_bytes = table.summary().totals().bytes();
  std::vector<Cuts> cuts = place_cuts(stored, total_bytes, count);
  Crew().share(stored.size(), threads, [&](size_t at) {
    if (cuts[at].empty() || stored[at].bytes < total_bytes / count / kGuessRatio)
      return guess_ordinals(stored[at], cuts[at]);
    find_ordinals(table, stored[at], cuts[at]);
  });
  std::vector<Slices> stretches(count);
  size_t number = 0;
  for (size_t at = 0; at < stored.size(); ++at) {
    OrdinalSpan rest = stored[at].slice;
    for (const uint64_t cut : cuts[at])
      append(stretches[number++], {rest.range, std::exchange(rest.begin, cut), cut});
    append(stretches[number], rest);
  }
  return stretches;
}

}  // namespace prefixsort
