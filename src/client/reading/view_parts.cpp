#include "client/reading/view_parts.h"

#include <algorithm>
#include <numeric>

#include "sorter/crew.h"

namespace prefixsort {
namespace {

// It ends where the next begins.
struct Stretch {
  std::string from;
  double bytes = 0;
};
using Stretches = std::vector<Stretch>;

KeyBounds bounds_of(const Stretches& all, size_t at) {
  return {all[at].from, at + 1 < all.size() ? std::optional(all[at + 1].from) : std::nullopt};
}

double bytes_of_one_in(uint64_t count, const Stretches& all) {
  return std::transform_reduce(all.begin(), all.end(), 0.0, std::plus(), std::mem_fn(&Stretch::bytes)) /
         static_cast<double>(count);
}

// About so many, weighed by what the tables store.
Stretches sample(TableSet& view, uint64_t count, size_t threads) {
  const uint64_t sample_bytes = 1 + (view.summary().totals().bytes() / count);
  std::vector<std::pair<TableSeeker*, OrdinalSpan>> places;
  Stretches all;
  for (TableSet::Member* one : view.members()) {
    for (const OrdinalSpan& range : one->table.everything()) {
      const uint64_t bytes = one->table.range(range.range).totals().bytes();
      const uint64_t pieces = std::min(range.end, 1 + (bytes / sample_bytes));
      for (uint64_t piece = 0; piece < pieces; ++piece) {
        places.emplace_back(&one->seeker, OrdinalSpan{range.range, range.end * piece / pieces});
        all.push_back({.bytes = static_cast<double>(bytes) / static_cast<double>(pieces)});
      }
    }
  }
  Crew().share(all.size(), threads, [&](size_t at) {
    const auto& [seeker, span] = places[at];
    all[at].from = seeker->key_at(span.range, span.begin);
  });
  std::ranges::sort(all, {}, &Stretch::from);
  return all;
}

TableSeeker::Trimmed stored_in(TableSet::Member& table, const KeyBounds& bounds) {
  return table.seeker.trim(table.seeker.ranges_within(bounds), bounds);
}

double stored_keys(TableSet& view, const KeyBounds& bounds) {
  uint64_t keys = 0;
  for (TableSet::Member* one : view.members()) keys += stored_in(*one, bounds).keys;
  return static_cast<double>(keys);
}

// The bytes that a reader gets. The start of a long stretch stands for all of it.
double weigh(TableSet& view, const KeyBounds& bounds) {
  constexpr double kMostReadBytes = 256 << 10;
  if (bounds.from == bounds.to) return 0;
  double bytes = 0;
  KeyBounds read{bounds.from};
  for (TableSet::Cursor cursor(view, bounds); !read.to && cursor.next();) {
    const Entry& entry = cursor.entry();
    if (bytes >= kMostReadBytes)
      read.to = entry.key;
    else
      bytes += static_cast<double>((entry.key.size() + 1) * entry.count);
  }
  return read.to ? bytes * stored_keys(view, bounds) / stored_keys(view, read) : bytes;
}

// The middle key of the table that has most keys there, or else just after the first.
std::optional<std::string> middle_of(TableSet& view, const KeyBounds& bounds) {
  TableSeeker* seeker = nullptr;
  TableSeeker::Trimmed most;
  for (TableSet::Member* one : view.members()) {
    if (TableSeeker::Trimmed stored = stored_in(*one, bounds); stored.keys > most.keys) {
      most = std::move(stored);
      seeker = &one->seeker;
    }
  }
  if (seeker == nullptr) return std::nullopt;
  uint64_t ahead = most.keys / 2;
  auto span = most.spans.begin();
  for (; ahead >= span->end - span->begin; ++span) ahead -= span->end - span->begin;
  std::string key = seeker->key_at(span->range, span->begin + ahead);
  if (key == bounds.from) key += '\0';
  if (key <= bounds.from || (bounds.to && key >= *bounds.to)) return std::nullopt;
  return key;
}

// Halves each stretch that is heavier than that. Returns whether any could be.
bool halve_heavy(TableSet& view, Stretches& all, double most_bytes, size_t threads) {
  Stretches halves(all.size());
  Crew().share(all.size(), threads, [&](size_t at) {
    const KeyBounds bounds = bounds_of(all, at);
    const auto middle = all[at].bytes > most_bytes ? middle_of(view, bounds) : std::nullopt;
    if (!middle) return;
    all[at].bytes = weigh(view, {bounds.from, middle});
    halves[at] = {*middle, weigh(view, {*middle, bounds.to})};
  });
  std::erase_if(halves, [](const Stretch& half) { return half.from.empty(); });
  std::ranges::inplace_merge(all, all.insert(all.end(), halves.begin(), halves.end()), {}, &Stretch::from);
  return !halves.empty();
}

}  // namespace

std::vector<KeyBounds> cut_view(TableSet& view, uint64_t count, bool evenly, size_t threads) {
  constexpr uint64_t kLeastSamples = 256;
  constexpr uint64_t kStretchesPerPart = 16;
  Stretches all = sample(view, (evenly ? 0 : kLeastSamples) + (4 * count), threads);
  if (evenly && count > 1) {
    Crew().share(all.size(), threads, [&](size_t at) { all[at].bytes = weigh(view, bounds_of(all, at)); });
    while (halve_heavy(view, all, bytes_of_one_in(kStretchesPerPart * count, all), threads)) continue;
  }
  const double part_bytes = bytes_of_one_in(count, all);
  std::vector<KeyBounds> parts(1);
  auto next = all.begin();
  for (double due_bytes = part_bytes; parts.size() < count; due_bytes += part_bytes) {
    while (all.end() - next > 1 && next->bytes / 2 < due_bytes) due_bytes -= next++->bytes;
    parts.push_back({parts.back().to.emplace(all.empty() ? "" : next->from)});
  }
  return parts;
}

}  // namespace prefixsort
