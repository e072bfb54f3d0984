#pragma once

#include "client/reading/table_set.h"

namespace prefixsort {

using WriteLines = std::function<void(std::string_view)>;

// Hands over a table's keys as lines, in order and in pieces, however long a key is and however often it
// repeats. A piece is whole lines, or one long key whose LF starts the next. A long read without a `limit` of
// lines is decoded on up to so many `threads`, each of which takes up to 10 MB and calls `write` in its turn.
// Returns what was read, keys that are taken down included.
// Of a view it takes only the bounds.
Totals read_lines(TableSet& tables, ReadOptions options, const WriteLines& write, size_t threads,
                  uint64_t limit = UINT64_MAX);

}  // namespace prefixsort
