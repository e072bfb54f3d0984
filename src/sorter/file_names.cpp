#include "sorter/file_names.h"

#include <utility>

namespace prefixsort {

FileNames::FileNames(uint64_t most_bytes, Path scratch_folder)
    : most_bytes_(most_bytes),
      budget_{.free_bytes = static_cast<int64_t>(most_bytes), .folder = std::move(scratch_folder)} {}

void FileNames::add(std::string_view name) {
  names_.add_text(name);
  ++size_;
  has_standard_input_ = has_standard_input_ || name == "-";
}

bool FileNames::lead_to(const Path& file) const {
  for (Reader all(*this); const std::optional<Path> name = all.next();) {
    std::error_code missing;
    if (std::filesystem::equivalent(*name == "-" ? "/dev/stdin" : *name, file, missing)) return true;
  }
  return false;
}

std::optional<Path> FileNames::Reader::next() {
  if (!records_.more()) return std::nullopt;
  return records_.fields().sized();
}

}  // namespace prefixsort
