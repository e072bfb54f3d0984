#pragma once

#include "input/line_reader.h"
#include "strings/entry.h"

namespace prefixsort {

// These tell whether a request that is repeated has the same input. Neither depends on its order.

// Of regular files as they are stored, so that those which the table holds already need not be unpacked.
std::string digest_files(const std::vector<FixedFile>& files, size_t threads);
Totals total_lines(InputPieces pieces, const LineReaderOptions& reading);

}  // namespace prefixsort
