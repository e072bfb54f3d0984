#pragma once

#include "client/reading/even_parts.h"
#include "export/part_writer.h"
#include "protocol/ids.h"

namespace prefixsort {

struct ExportOptions {
  Path dir;
  ExportFormat format = ExportFormat::kText;
  std::optional<uint64_t> parts;  // evenly sized; by default, the table's own
  // Gets the bytes read so far, from several threads.
  std::function<void(uint64_t)> progress = [](uint64_t) {};
};

struct Exported {
  uint64_t parts = 0;
  uint64_t kept_parts = 0;      // of an earlier try
  bool is_earlier_try = false;  // it has only finished one, which has the view as it was then
};

// Writes a folder of this client's that appears whole, and only if its keys add up to the table and none of
// them has been taken down meanwhile.
Exported export_table(TableSet& tables, const ExportOptions& options);

// Its steps, which an export on the nodes has too. `advance` gets the bytes read since it was last called.
std::vector<ReadOptions> plan_parts(TableSet& tables, std::optional<uint64_t> count);
// The totals include the keys that are taken down.
Totals write_part(TableSet& tables, const ReadOptions& part, PartWriter& writer,
                  const std::function<void(uint64_t)>& advance, size_t threads = 1);
void check_totals(const std::vector<Totals>& parts, const pb::TableSummary& table);
[[noreturn]] void refuse_overtaken_export(const TableSet& tables);

}  // namespace prefixsort
