#include "sorter/shared_input.h"

#include <fcntl.h>

#include <cerrno>
#include <utility>

#include "base/error.h"

namespace prefixsort {
namespace {

// Long enough for a disk's read-ahead, and short enough that all threads end together.
constexpr uint64_t kPieceBytes = 4 << 20;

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
  return [this] { return next_piece(); };
}

InputPieces SharedInput::whole_files() {
  return [this] {
    const std::scoped_lock lock(mutex_);
    return next_file();
  };
}

std::optional<InputPiece> SharedInput::next_file() {
  while (const std::optional<Path> path = names_.next()) {
    if (*path != "-" || !std::exchange(took_standard_input_, true))
      return InputPiece{FixedFile{*path}.open()};
  }
  return std::nullopt;
}

// A compressed file is cut too: its first piece gets all of its lines, and the others none.
std::optional<InputPiece> SharedInput::next_piece() {
  const std::scoped_lock lock(mutex_);
  if (!rest_) rest_ = next_file();
  if (!rest_) return std::nullopt;
  if (rest_->begin == 0) rest_end_ = rest_->file.size();  // 0 for a pipe
  if (rest_->begin + kPieceBytes >= rest_end_) return std::exchange(rest_, std::nullopt);
  const Path& path = rest_->file.path();
  const int descriptor = ::fcntl(rest_->file.descriptor(), F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) fail(Fault::kDisk, "cannot read {}: {}", path.string(), describe_errno(errno));
  rest_->begin += kPieceBytes;
  return InputPiece{File(descriptor, path), rest_->begin - kPieceBytes, rest_->begin};
}

}  // namespace prefixsort
