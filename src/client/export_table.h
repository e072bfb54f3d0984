#pragma once

#include "client/open_table.h"
#include "export/export_format.h"

namespace prefixsort {

struct ExportOptions {
  Path dir;
  ExportFormat format = ExportFormat::kText;
  std::optional<uint64_t> parts;  // evenly sized; by default, the table's own
  // Gets the bytes read so far, from several threads.
  std::function<void(uint64_t)> progress = [](uint64_t) {};
};

// Writes a folder that appears whole, and only if its keys add up to the table. Returns the number of parts.
uint64_t export_table(OpenTable& table, const ExportOptions& options);

}  // namespace prefixsort
