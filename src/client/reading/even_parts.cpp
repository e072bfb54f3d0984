#include "client/reading/even_parts.h"

#include <span>

#include "client/reading/table_cursor.h"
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
  HiddenKeyMatcher hidden(table.taken_down());
  uint64_t ordinal = part.slice.begin;
  for (uint64_t bytes = 0; !cuts.empty();) {
    if (!cursor.next()) fail(Fault::kCorrupt, "part {} is shorter than it is listed", part.number);
    const uint64_t line_bytes = cursor.entry().key.size() + 1;
    const uint64_t end_bytes =
        bytes + (hidden.matches(cursor.entry().key) ? 0 : line_bytes * cursor.entry().count);
    for (; !cuts.empty() && cuts[0] < end_bytes; cuts = cuts.subspan(1)) {
      cuts[0] = ordinal + ((cuts[0] - bytes) / line_bytes);
    }
    bytes = end_bytes;
    ordinal += cursor.entry().count;
  }
}

std::string first_key(OpenTable& table, const Part& part) {
  const OrdinalSpan first{part.slice.range, part.slice.begin, part.slice.begin + 1};
  TableCursor cursor(table, {.slices = {first}, .as_stored = true});
  return cursor.next() ? std::string(cursor.entry().key) : std::string();
}

// In order, and none within another.
std::vector<KeyBounds> bounds_of(const HiddenKeys& hidden) {
  std::vector<KeyBounds> all;
  for (KeyList::Cursor prefix(hidden.prefixes); prefix.next();)
    all.emplace_back().keep_prefix(std::string(prefix.entry().key));
  for (KeyList::Cursor url(hidden.urls); url.next();)
    all.emplace_back().keep_prefix(std::string(stem_of(url.entry().key)));
  for (KeyList::Cursor key(hidden.keys); key.next();)
    all.push_back({std::string(key.entry().key), std::string(key.entry().key) + '\0'});
  std::ranges::sort(all, [](const KeyBounds& a, const KeyBounds& b) {
    return a.from != b.from ? a.from < b.from : b.to && (!a.to || *a.to > *b.to);
  });
  std::vector<KeyBounds> outer;
  for (KeyBounds& one : all) {
    if (outer.empty() || (outer.back().to && *outer.back().to <= one.from)) outer.push_back(std::move(one));
  }
  return outer;
}

// Takes the keys that are taken down off each part's bytes. It reads only those, unless they are all over.
void leave_out_hidden(OpenTable& table, std::vector<Part>& stored, size_t threads) {
  constexpr ptrdiff_t kMostLookUps = 64;
  const std::vector<KeyBounds> hidden = bounds_of(table.taken_down());
  std::vector<std::string> firsts(stored.size());
  Crew().share(stored.size(), threads, [&](size_t at) { firsts[at] = first_key(table, stored[at]); });
  Crew().share(stored.size(), threads, [&](size_t at) {
    const auto begin = std::ranges::partition_point(
        hidden, [&](const KeyBounds& one) { return one.to && *one.to <= firsts[at]; });
    const auto end = std::partition_point(begin, hidden.end(), [&](const KeyBounds& one) {
      return at + 1 == stored.size() || one.from <= firsts[at + 1];
    });
    for (const KeyBounds& bounds :
         end - begin > kMostLookUps ? std::vector<KeyBounds>(1) : std::vector(begin, end)) {
      TableCursor cursor(table, {.slices = {stored[at].slice}, .bounds = bounds});
      while (cursor.next()) continue;
      stored[at].bytes -= cursor.hidden().bytes;
    }
  });
}

// Neighbouring slices of one range are read as one.
void append(Slices& slices, const OrdinalSpan& slice) {
  if (slice.begin == slice.end) return;
  if (slices.empty() || slices.back().range != slice.range) slices.push_back(slice);
  slices.back().end = slice.end;
}

}  // namespace

std::vector<Slices> cut_evenly(OpenTable& table, std::vector<Part> stored, uint64_t count, size_t threads) {
  if (count > 1 && !table.taken_down().empty()) leave_out_hidden(table, stored, threads);
  uint64_t total_bytes = 0;
  for (const Part& part : stored) total_bytes += part.bytes;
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
