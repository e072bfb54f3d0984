#include "base/access.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <map>
#include <utility>

#include "base/error.h"

namespace prefixsort {
namespace {

[[noreturn]] void fail_to_copy(const Path& old) {
  const int number = errno;
  fail(Fault::kDisk, "cannot keep the permissions of {}: {}", old.string(), describe_errno(number));
}

bool says_no_acl(int number) { return number == ENODATA || number == ENOTSUP; }

constexpr const char* kAccessAcl = "system.posix_acl_access";
constexpr const char* kDefaultAcl = "system.posix_acl_default";
constexpr uint32_t kNoId = ACL_UNDEFINED_ID;

// Rights by tag and id, which is the order that the kernel wants. Empty for none.
using Acl = std::map<std::pair<uint16_t, uint32_t>, uint16_t>;

Acl read_acl(const Path& old, const char* name) {
  std::string stored(XATTR_SIZE_MAX, '\0');
  const ssize_t bytes = ::getxattr(old.c_str(), name, stored.data(), stored.size());
  if (bytes < 0 && !says_no_acl(errno)) fail_to_copy(old);
  Acl acl;
  uint16_t strangers_rights = S_IRWXO;
  posix_acl_xattr_entry entry{};
  for (size_t at = sizeof(posix_acl_xattr_header); std::cmp_less(at, bytes); at += sizeof entry) {
    std::memcpy(&entry, &stored[at], sizeof entry);
    const bool is_named = entry.e_tag == ACL_USER || entry.e_tag == ACL_GROUP;
    if (is_named && entry.e_id == kNoId) {
      strangers_rights &= entry.e_perm;
    } else {
      acl[{entry.e_tag, entry.e_id}] = entry.e_perm;
    }
  }
  // A user namespace cannot name those outside it, so they fall to a group or to the others.
  for (auto& [who, rights] : acl) {
    if (who.first == ACL_GROUP_OBJ || who.first == ACL_GROUP || who.first == ACL_OTHER)
      rights &= strangers_rights;
  }
  return acl;
}

// An empty one removes what the draft has inherited from its folder.
bool write_acl(const File& draft, const char* name, const Acl& acl) {
  if (acl.empty()) return ::fremovexattr(draft.descriptor(), name) == 0 || says_no_acl(errno);
  std::string stored;
  const auto append = [&](const auto& record) {
    stored.append(reinterpret_cast<const char*>(&record), sizeof record);
  };
  append(posix_acl_xattr_header{POSIX_ACL_XATTR_VERSION});
  for (const auto& [who, rights] : acl) append(posix_acl_xattr_entry{who.first, rights, who.second});
  return ::fsetxattr(draft.descriptor(), name, stored.data(), stored.size(), 0) == 0;
}

// In a user namespace, `stat` gives one overflow id for all outside it, and that id may be another's inside.
// `kind` is "uid" or "gid".
bool may_be_stranger(uint32_t id, std::string_view kind) {
  uint32_t overflow = kNoId;
  std::ifstream(fmt::format("/proc/sys/kernel/overflow{}", kind)) >> overflow;
  if (id != overflow) return false;
  uint32_t inside = 0;
  uint32_t outside = 0;
  uint32_t count = kNoId;
  std::ifstream(fmt::format("/proc/self/{}_map", kind)) >> inside >> outside >> count;
  return count != kNoId;
}

// Only a file's owner may ask for this, and root if the owner is inside its namespace.
bool has_known_owner(const Path& old) {
  const int descriptor = ::open(old.c_str(), O_RDONLY | O_NOATIME | O_NONBLOCK | O_CLOEXEC);
  return descriptor >= 0 && ::close(descriptor) == 0;
}

// Whether a file whose group shows as the overflow id has this process's own. In a new namespace that maps
// the own group to 0, the two differ. Only a process with one thread can enter one, and a container may
// forbid it.
bool has_own_group(const Path& old, gid_t shown) {
  if (shown != ::getegid()) return false;
  const std::string map = fmt::format("0 {} 1", shown);
  const auto put = [](const char* path, std::string_view text) {
    return ::write(::open(path, O_WRONLY | O_CLOEXEC), text.data(), text.size()) > 0;
  };
  const pid_t child = ::fork();
  if (struct stat status{}; child == 0) {
    const bool is_own = ::unshare(CLONE_NEWUSER) == 0 && put("/proc/self/setgroups", "deny") &&
                        put("/proc/self/gid_map", map) && ::stat(old.c_str(), &status) == 0 &&
                        status.st_gid == 0;
    ::_exit(is_own ? 0 : 1);
  }
  int result = 1;
  return child > 0 && TEMP_FAILURE_RETRY(::waitpid(child, &result, 0)) == child && result == 0;
}

// The old group keeps its rights by name, or falls to the others if it has none. The new one gets only what
// any of its members was sure to have.
void hand_to_other_group(Acl& acl, gid_t old_group) {
  if (old_group == kNoId) {
    acl[{ACL_OTHER, kNoId}] &= acl[{ACL_GROUP_OBJ, kNoId}] & acl[{ACL_MASK, kNoId}];
  } else {
    acl[{ACL_GROUP, old_group}] |= acl[{ACL_GROUP_OBJ, kNoId}];
  }
  uint16_t common = acl[{ACL_OTHER, kNoId}];
  for (const auto& [who, rights] : acl) {
    if (who.first == ACL_GROUP) common &= rights;
  }
  acl[{ACL_GROUP_OBJ, kNoId}] = common;
}

}  // namespace

void copy_access(const Path& old, const File& draft) {
  struct stat status{};
  struct stat of_draft{};
  if (::stat(old.c_str(), &status) != 0 || ::fstat(draft.descriptor(), &of_draft) != 0) fail_to_copy(old);
  const bool is_folder = S_ISDIR(status.st_mode);
  const uid_t owner = may_be_stranger(status.st_uid, "uid") && !has_known_owner(old) ? kNoId : status.st_uid;
  const bool is_overflow = may_be_stranger(status.st_gid, "gid");
  const gid_t group = is_overflow && !has_own_group(old, status.st_gid) ? kNoId : status.st_gid;
  // Only root may give a file away, but any member may keep its group.
  const bool keeps_owner = owner != kNoId && (::fchown(draft.descriptor(), owner, kNoId) == 0 ||
                                              (is_folder && of_draft.st_uid == owner));
  const bool keeps_group = group != kNoId && (::fchown(draft.descriptor(), kNoId, group) == 0 ||
                                              (!is_overflow && of_draft.st_gid == group));
  mode_t mode = status.st_mode & (is_folder ? ALLPERMS : ACCESSPERMS);
  Acl acl = read_acl(old, kAccessAcl);
  // With an ACL the group's bits are its mask, and the kernel ignores one whose mask is empty.
  if (acl.contains({ACL_MASK, kNoId}) && (mode & S_IRWXG) != 0) {
    if (!keeps_owner && owner != kNoId) acl[{ACL_USER, owner}] = acl[{ACL_USER_OBJ, kNoId}];
    if (!keeps_group) hand_to_other_group(acl, group);
    mode = (mode & ~S_IRWXO) | acl[{ACL_OTHER, kNoId}];
  } else if (!keeps_group) {
    // The old group's members and the new one's change places.
    const mode_t common = (mode >> 3) & mode & S_IRWXO;
    mode = (mode & (S_IRWXU | S_ISVTX)) | (common << 3) | common;
  }
  const Acl inherited = is_folder ? read_acl(old, kDefaultAcl) : Acl();
  // A shared draft may be that of a node with another account, which alone may change it.
  if (is_folder && of_draft.st_uid != ::geteuid() && ::geteuid() != 0 &&
      (of_draft.st_mode & ACCESSPERMS) == (mode & ACCESSPERMS) && read_acl(draft.path(), kAccessAcl) == acl &&
      read_acl(draft.path(), kDefaultAcl) == inherited)
    return;
  if (!write_acl(draft, kAccessAcl, acl) || (is_folder && !write_acl(draft, kDefaultAcl, inherited)))
    fail_to_copy(old);
  // File systems such as FAT have one mode for all files, and refuse.
  ::fchmod(draft.descriptor(), mode);
}

}  // namespace prefixsort
