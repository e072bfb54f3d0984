#include "client/export_table.h"

#include <algorithm>

#include "client/table_cursor.h"
#include "client/tables.h"
#include "export/export_folder.h"
#include "protocol/ids.h"
#include "sorter/crew.h"
#include "sorter/machine.h"

namespace prefixsort {
namespace {

constexpr uint64_t kProgressEveryBytes = 4 << 20;

using Slices = std::vector<Slice>;

uint64_t scale(uint64_t value, uint64_t numerator, uint64_t denominator) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(value) * numerator / denominator);
}

// Cuts at even distances in bytes, taking the keys of one stored part to be of one length.
std::vector<Slices> cut_evenly(const std::vector<Part>& stored, uint64_t total_bytes, uint64_t count) {
  std::vector<Slices> parts(count);
  uint64_t number = 0;
  uint64_t start_bytes = 0;
  for (const Part& part : stored) {
    const Slice& whole = part.slice;
    for (uint64_t begin = whole.begin; begin < whole.end;) {
      const uint64_t bytes_to_cut = scale(total_bytes, number + 1, count) - start_bytes;
      const uint64_t end =
          whole.begin + scale(whole.end - whole.begin, std::min(bytes_to_cut, part.bytes), part.bytes);
      if (end > begin) parts[number].push_back({whole.range, std::exchange(begin, end), end});
      if (bytes_to_cut < part.bytes) ++number;
    }
    start_bytes += part.bytes;
  }
  return parts;
}

// Neighbouring slices of one range are read as one.
Slices join(const Slices& slices) {
  Slices joined;
  for (const Slice& slice : slices) {
    if (joined.empty() || joined.back().range != slice.range) joined.push_back(slice);
    joined.back().end = slice.end;
  }
  return joined;
}

std::vector<Slices> plan_parts(OpenTable& table, std::optional<uint64_t> count) {
  const std::vector<Part> stored = read_parts(table);
  if (count || stored.empty()) return cut_evenly(stored, table.summary().totals().bytes(), count.value_or(1));
  std::vector<Slices> parts;
  parts.reserve(stored.size());
  for (const Part& part : stored) parts.push_back({part.slice});
  return parts;
}

Totals write_part(TableCursor& cursor, PartWriter& writer, const std::function<void(uint64_t)>& advance) {
  Totals totals;
  uint64_t reported_bytes = 0;
  while (cursor.next()) {
    writer.add(cursor.entry().key, cursor.entry().count);
    totals.add(cursor.entry().key, cursor.entry().count);
    if (totals.bytes - reported_bytes < kProgressEveryBytes) continue;
    advance(totals.bytes - reported_bytes);
    reported_bytes = totals.bytes;
  }
  advance(totals.bytes - reported_bytes);
  writer.finish();
  return totals;
}

}  // namespace

uint64_t export_table(OpenTable& table, const ExportOptions& options) {
  const std::vector<Slices> parts = plan_parts(table, options.parts);
  ExportFolder folder(options.dir, options.format, parts.size());
  std::vector<Totals> written(parts.size());
  std::atomic<size_t> next = 0;
  std::atomic<uint64_t> done_bytes = 0;
  Crew crew;
  const auto advance = [&](uint64_t bytes) {
    if (crew.has_failed()) fail(Fault::kCancelled, "the export has failed");
    options.progress(done_bytes += bytes);
  };
  crew.run(std::clamp<size_t>(usable_cores(), 4, 32), [&] {
    for (size_t number = next++; number < parts.size(); number = next++) {
      TableCursor cursor(table, {.slices = join(parts[number])});
      written[number] = write_part(cursor, *folder.open_part(number), advance);
    }
  });
  Totals totals;
  for (const Totals& part : written) totals += part;
  if (totals != to_totals(table.summary().totals())) {
    fail(Fault::kCorrupt, "the keys read do not add up to the table; run `prefixsort verify {}`",
         table.summary().name());
  }
  folder.publish();
  return parts.size();
}

}  // namespace prefixsort
