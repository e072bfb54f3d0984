#pragma once

#include "export/export_draft.h"

namespace prefixsort {

// Writes a file under a name of its own in `folder`, and renames it to `path` when it is finished. So several
// processes may write the same file at once.
std::unique_ptr<Output> create_file_output(const Path& folder, const Path& path);

}  // namespace prefixsort
