#include "export/export_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace prefixsort {

std::string part_file_name(ExportFormat format, uint64_t number, uint64_t parts) {
  constexpr std::array kExtensions = {"txt", "gz", "zst", "gz"};
  const size_t digits = std::max<size_t>(5, std::to_string(parts - 1).size());
  return fmt::format("{}-{:0{}}.{}", format == ExportFormat::kZipNum ? "cdx" : "part", number, digits,
                     kExtensions.at(static_cast<size_t>(format)));
}

}  // namespace prefixsort
