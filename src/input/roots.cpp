#include "input/roots.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/error.h"

namespace prefixsort {
namespace {

std::string with_slash(const Path& path) { return (path / "").string(); }

}  // namespace

Roots::Roots(const std::vector<Path>& roots) {
  for (const Path& root : roots)
    folders_.push_back(with_slash(std::filesystem::weakly_canonical(std::filesystem::absolute(root))));
}

Roots::Place Roots::place_of(const Path& path) const {
  std::error_code error;
  const Path real = std::filesystem::weakly_canonical(path, error);
  if (error) fail(Fault::kBadInput, "cannot read {}: {}", path.string(), error.message());
  return place_of_real(real);
}

Roots::Place Roots::place_of_real(const Path& real) const {
  const std::string text = with_slash(real);
  Place place = Place::kOutside;
  for (const std::string& folder : folders_) {
    if (text.starts_with(folder)) return Place::kInside;
    if (folder.starts_with(text)) place = Place::kAbove;
  }
  return place;
}

File Roots::open(const Path& path) const {
  // O_PATH pins the file without opening it. The kernel then says where it lies, and opens that very one.
  const int pin_descriptor = ::open(path.c_str(), O_PATH | O_CLOEXEC);
  if (pin_descriptor < 0) refuse_unreadable(path);
  const File pin(pin_descriptor, path);
  const Path pinned = fmt::format("/proc/self/fd/{}", pin.descriptor());
  if (place_of_real(std::filesystem::read_symlink(pinned)) != Place::kInside) refuse(path);
  if (struct stat status{}; ::fstat(pin.descriptor(), &status) != 0 || !S_ISREG(status.st_mode))
    fail(Fault::kBadInput, "{} is not a regular file; narrow the pattern, or pipe it to submit",
         path.string());
  const int descriptor = ::open(pinned.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) refuse_unreadable(path);
  return {descriptor, path};
}

void Roots::refuse(const Path& path) const {
  fail(Fault::kBadInput,
       "{} leads outside the node's input roots ({}); move the files there, or add their folder with "
       "--input-root",
       path.string(), fmt::join(folders_, ", "));
}

void refuse_unreadable(const Path& path) {
  const int number = errno;
  // These are the node's trouble, not the file's, so another attempt may succeed.
  const bool passing = number == EMFILE || number == ENFILE || number == ENOMEM || number == EIO;
  fail(passing ? Fault::kDisk : Fault::kBadInput, "cannot read {}: {}", path.string(),
       describe_errno(number));
}

}  // namespace prefixsort
