#pragma once

#include <functional>
#include <string_view>

#include "export/export_format.h"

namespace prefixsort {

// Turns lines into one gzip member or zstd frame, or leaves them as text. The result is valid until the
// next call. A gzip member may come in several calls, of which the last `ends` it.
using BlockPacker = std::function<std::string_view(std::string_view lines, bool ends)>;

BlockPacker make_block_packer(ExportFormat format);

}  // namespace prefixsort
