#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "base/error.h"
#include "input/line_reader.h"

namespace prefixsort {
namespace {

// Does not open the file: that would disturb a named pipe.
void check_readable(const Path& path) {
  if (::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0) {
    const int number = errno;
    fail(Fault::kBadInput, "cannot read {}: {}", path.string(), describe_errno(number));
  }
  if (std::filesystem::is_directory(path))
    fail(Fault::kBadInput, "{} is a folder; to read its files, name them as {}", path.string(),
         (path / "*").string());
}

File open_standard_input() {
  const int descriptor = ::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) fail(Fault::kBadInput, "cannot read standard input: {}", describe_errno(errno));
  return {descriptor, "standard input"};
}

}  // namespace

InputPieces open_files(std::vector<Path> paths) {
  if (paths.empty()) paths.emplace_back("-");
  for (const Path& path : paths)
    if (path != "-") check_readable(path);
  return [paths = std::move(paths), next = size_t{0},
          input_taken = false]() mutable -> std::optional<InputPiece> {
    while (next < paths.size()) {
      const Path& path = paths[next++];
      if (path != "-") return InputPiece{File::open(path)};
      if (!std::exchange(input_taken, true)) return InputPiece{open_standard_input()};
    }
    return std::nullopt;
  };
}

}  // namespace prefixsort
