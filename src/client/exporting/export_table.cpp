#include "client/exporting/export_table.h"

#include "client/descriptors.h"
#include "client/reading/read_lines.h"
#include "client/reading/view_parts.h"
#include "export/export_folder.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr uint64_t kProgressEveryBytes = 4 << 20;

size_t export_threads() { return transfer_threads(32); }

}  // namespace

std::vector<ReadOptions> plan_parts(TableSet& tables, std::optional<uint64_t> count) {
  std::vector<ReadOptions> parts;
  if (tables.is_view()) {
    for (KeyBounds& bounds :
         cut_view(tables, count.value_or(tables.summary().parts()), count.has_value(), export_threads()))
      parts.push_back({.bounds = std::move(bounds)});
  } else if (const std::vector<Part> stored = read_parts(tables.head()); count || stored.empty()) {
    for (Slices& slices : cut_evenly(tables.head(), stored, count.value_or(1), export_threads()))
      parts.push_back({.slices = std::move(slices)});
  } else {
    for (const Part& part : stored) parts.push_back({.slices = {part.slice}});
  }
  return parts;
}

Totals write_part(TableSet& tables, const ReadOptions& part, PartWriter& writer,
                  const std::function<void(uint64_t)>& advance, size_t threads) {
  uint64_t bytes = 0;
  bool owes_line_end = false;
  const auto write = [&](std::string_view lines) {
    bytes += lines.size();
    for (size_t at = owes_line_end ? 1 : 0; at < lines.size();) {
      const size_t end = std::min(lines.find('\n', at), lines.size());
      writer.add(lines.substr(at, end - at), 1);
      at = end + 1;
    }
    owes_line_end = !lines.ends_with('\n');
    if (bytes >= kProgressEveryBytes) advance(std::exchange(bytes, 0));
  };
  const Totals totals = read_lines(tables, part, write, threads);
  advance(bytes);
  writer.finish();
  return totals;
}

void check_totals(const std::vector<Totals>& parts, const pb::TableSummary& table) {
  Totals totals;
  for (const Totals& part : parts) totals += part;
  if (totals != to_totals(table.totals()))
    fail(Fault::kCorrupt, "the keys read do not add up to the table; run `prefixsort verify {}`",
         table.name());
}

void refuse_overtaken_export(const TableSet& tables) {
  fail(Fault::kFailed, "some keys of {} were taken down during this export; run it again",
       tables.summary().name());
}

Exported export_table(TableSet& tables, const ExportOptions& options) {
  const std::vector<ReadOptions> parts = plan_parts(tables, options.parts);
  ExportFolder folder(options.dir, options.format, parts.size());
  std::vector<Totals> written(parts.size());
  std::atomic<uint64_t> done_bytes = 0;
  Crew crew;
  const auto advance = [&](uint64_t bytes) {
    if (crew.has_failed()) fail(Fault::kCancelled, "the export has failed");
    options.progress(done_bytes += bytes);
  };
  crew.share(parts.size(), export_threads(), [&](size_t number) {
    written[number] = write_part(tables, parts[number], *folder.open_part(number), advance,
                                 export_threads() / parts.size());
  });
  check_totals(written, tables.summary());
  folder.publish([&] {
    if (tables.has_newly_hidden_keys()) refuse_overtaken_export(tables);
  });
  return {parts.size()};
}

}  // namespace prefixsort
