#include "sorter/shared_input.h"

#include <utility>

namespace prefixsort {
namespace {

std::optional<uint64_t> regular_file_bytes(const Path& path) {
  std::error_code irregular;
  const uint64_t bytes = std::filesystem::file_size(path == "-" ? "/dev/stdin" : path, irregular);
  return irregular ? std::nullopt : std::optional(bytes);
}

}  // namespace

SharedInput::SharedInput(const FileNames& names) : names_(names) {
  for (FileNames::Reader all(names); const std::optional<Path> path = all.next();) {
    open_files({*path});  // only checks it
    const std::optional<uint64_t> bytes = regular_file_bytes(*path);
    expected_bytes_ = bytes && expected_bytes_ ? std::optional(*expected_bytes_ + *bytes) : std::nullopt;
  }
}

InputPieces SharedInput::pieces() {
  return [this]() -> std::optional<InputPiece> {
    const std::scoped_lock lock(mutex_);
    while (const std::optional<Path> path = names_.next()) {
      if (*path != "-" || !std::exchange(took_standard_input_, true))
        return InputPiece{FixedFile{*path}.open()};
    }
    return std::nullopt;
  };
}

}  // namespace prefixsort
