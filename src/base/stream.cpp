#include "base/stream.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "base/error.h"

namespace prefixsort {

File open_stream(const Path& path) {
  std::error_code ignored;
  if (!exists(path, ignored)) return {};
  const Path link = follow_links("." / path);
  if (!is_symlink(link) || !equivalent(link.parent_path(), "/proc/self/fd", ignored)) return {};
  File stream(::fcntl(std::stoi(link.filename()), F_DUPFD_CLOEXEC, 0), path);
  if (!stream.is_open()) fail_to_write(path);
  const int flags = ::fcntl(stream.descriptor(), F_GETFL);
  const uint64_t bytes = stream.size();  // before the position, since others may be writing to it
  const bool overwrites = (flags & (O_ACCMODE | O_APPEND)) == O_RDWR && bytes > 0 &&
                          std::cmp_less(::lseek(stream.descriptor(), 0, SEEK_CUR), bytes);
  if ((flags & O_ACCMODE) == O_RDONLY || overwrites) return {};
  return stream;
}

void write_stream(const File& file, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t put = ::write(file.descriptor(), bytes.data(), bytes.size());
    if (put >= 0) {
      bytes.remove_prefix(static_cast<size_t>(put));
    } else if (errno == EAGAIN) {
      pollfd waiting{file.descriptor(), POLLOUT, 0};
      ::poll(&waiting, 1, -1);
    } else if (errno != EINTR) {
      fail_to_write(file.path());
    }
  }
}

Path follow_links(Path path) {
  constexpr int kMaxLinks = 40;
  for (int links = 0; links < kMaxLinks && std::filesystem::is_symlink(path); ++links) {
    struct statfs system{};
    if (::statfs(path.parent_path().c_str(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC) break;
    path = path.parent_path() / std::filesystem::read_symlink(path);
  }
  return path;
}

[[noreturn]] void fail_to_write(const Path& path) {
  const int number = errno;
  fail(Fault::kDisk, "cannot write {}: {}{}", path.string(), describe_errno(number),
       number == ENOSPC ? "; free some space and try again" : "");
}

}  // namespace prefixsort
