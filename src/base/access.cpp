#include "base/access.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>

#include "base/error.h"

namespace prefixsort {
namespace {

[[noreturn]] void fail_to_copy(const Path& old) {
  const int number = errno;
  fail(Fault::kDisk, "cannot keep the permissions of {}: {}", old.string(), describe_errno(number));
}

bool says_no_acl(int number) { return number == ENODATA || number == ENOTSUP; }

// Also removes one that the draft has inherited from its folder. Returns whether there is one.
bool copy_acl(const Path& old, const File& draft, const char* name) {
  std::string acl(XATTR_SIZE_MAX, '\0');
  const ssize_t bytes = ::getxattr(old.c_str(), name, acl.data(), acl.size());
  if (bytes >= 0) {
    if (::fsetxattr(draft.descriptor(), name, acl.data(), static_cast<size_t>(bytes), 0) != 0)
      fail_to_copy(old);
  } else if (!says_no_acl(errno) || (::fremovexattr(draft.descriptor(), name) != 0 && !says_no_acl(errno))) {
    fail_to_copy(old);
  }
  return bytes >= 0;
}

}  // namespace

void copy_access(const Path& old, const File& draft) {
  struct stat status{};
  if (::stat(old.c_str(), &status) != 0) fail_to_copy(old);
  const bool is_folder = S_ISDIR(status.st_mode);
  // Only root may give a file away, but any member may keep its group.
  const bool keeps_group = ::fchown(draft.descriptor(), status.st_uid, status.st_gid) == 0 ||
                           ::fchown(draft.descriptor(), static_cast<uid_t>(-1), status.st_gid) == 0;
  const bool has_acl = copy_acl(old, draft, "system.posix_acl_access");
  if (is_folder) copy_acl(old, draft, "system.posix_acl_default");
  mode_t mode = status.st_mode & (is_folder ? ALLPERMS : ACCESSPERMS);
  if (!keeps_group) {
    // The old group's members and the new one's change places. With an ACL, the group's bits are only its
    // mask.
    const mode_t common = has_acl ? 0 : (mode >> 3) & mode & S_IRWXO;
    mode = (mode & (S_IRWXU | S_ISVTX)) | (common << 3) | common;
  }
  // File systems such as FAT have one mode for all files, and refuse.
  ::fchmod(draft.descriptor(), mode);
}

}  // namespace prefixsort
