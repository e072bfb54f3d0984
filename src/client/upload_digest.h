#pragma once

#include "input/line_reader.h"
#include "protocol/records.pb.h"
#include "strings/entry.h"

namespace prefixsort {

// These tell whether a request that is repeated has the same input. Neither depends on its order.

// Of regular files as they are stored. Releases up to 0.6.0 recorded that.
std::string digest_files(const std::vector<FixedFile>& files, size_t threads);
Totals total_lines(InputPieces pieces, const LineReaderOptions& reading);
// Of the files that a version was made from. They are unpacked only if it dropped some of their lines.
Totals total_known_lines(const pb::InputSummary& version, const std::vector<FixedFile>& files,
                         size_t threads);

}  // namespace prefixsort
