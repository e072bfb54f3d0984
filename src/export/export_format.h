#pragma once

#include <cstdint>
#include <string>

namespace prefixsort {

enum class ExportFormat : uint8_t { kText, kGzip, kZstd, kZipNum };

// "part-00007.gz", say. Names are padded alike, so that a shell lists them in key order.
std::string part_file_name(ExportFormat format, uint64_t number, uint64_t parts);

}  // namespace prefixsort
