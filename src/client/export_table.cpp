#include "client/export_table.h"

#include "client/descriptors.h"
#include "client/even_parts.h"
#include "client/table_cursor.h"
#include "export/export_folder.h"
#include "protocol/ids.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr uint64_t kProgressEveryBytes = 4 << 20;

size_t export_threads() { return transfer_threads(32); }

std::vector<Slices> plan_parts(OpenTable& table, std::optional<uint64_t> count) {
  const std::vector<Part> stored = read_parts(table);
  if (count || stored.empty()) return cut_evenly(table, stored, count.value_or(1), export_threads());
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
  std::atomic<uint64_t> done_bytes = 0;
  Crew crew;
  const auto advance = [&](uint64_t bytes) {
    if (crew.has_failed()) fail(Fault::kCancelled, "the export has failed");
    options.progress(done_bytes += bytes);
  };
  crew.share(parts.size(), export_threads(), [&](size_t number) {
    TableCursor cursor(table, {.slices = parts[number]});
    written[number] = write_part(cursor, *folder.open_part(number), advance);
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
