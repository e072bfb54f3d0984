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

std::vector<FixedFile> find_readable(std::vector<Path> paths) {
  if (paths.empty()) paths.emplace_back("-");
  std::vector<FixedFile> files;
  for (Path& path : paths) {
    if (path != "-") check_readable(path);
    files.push_back({std::move(path)});
  }
  return files;
}

}  // namespace

InputFile FixedFile::open() const {
  InputFile file = path == "-" ? open_standard_input() : File::open(path);
  if (state) file.fix_state(state);
  return file;
}

std::vector<FixedFile> fix_files(std::vector<Path> paths) {
  std::vector<FixedFile> files = find_readable(std::move(paths));
  for (FixedFile& file : files) file.state = file.path == "-" ? state_of(STDIN_FILENO) : state_of(file.path);
  return files;
}

InputPieces open_fixed(std::vector<FixedFile> files) {
  return [files = std::move(files), next = size_t{0},
          input_taken = false]() mutable -> std::optional<InputPiece> {
    while (next < files.size()) {
      const FixedFile& file = files[next++];
      if (file.path != "-" || !std::exchange(input_taken, true)) return InputPiece{file.open()};
    }
    return std::nullopt;
  };
}

InputPieces open_files(std::vector<Path> paths) { return open_fixed(find_readable(std::move(paths))); }

}  // namespace prefixsort
