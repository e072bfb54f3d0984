#include "export/draft_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/access.h"
#include "base/error.h"
#include "export/file_output.h"

namespace prefixsort {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail_to_create(const Path& path) {
  const int number = errno;
  fail(Fault::kDisk, "cannot create {}: {}", path.string(), describe_errno(number));
}

// As RFC 3986 has it: a scheme, and "://". As a path, "s3://bucket" would make a folder named "s3:".
bool is_url(std::string_view text) {
  const size_t end = text.find("://");
  return end != std::string_view::npos && end > 0 && text.find('/') > end;
}

File lock_draft(const Path& path) {
  if (::mkdir(path.c_str(), 0777) != 0 && errno != EEXIST) fail_to_create(path);
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  if (descriptor < 0) fail_to_create(path);
  File draft(descriptor, path);
  const bool busy = ::flock(descriptor, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  // The lock's last holder may have renamed this very folder into place since we opened it.
  struct stat held{};
  struct stat named{};
  if (busy || ::fstat(descriptor, &held) != 0 || ::lstat(path.c_str(), &named) != 0 ||
      held.st_ino != named.st_ino)
    fail(Fault::kFailed, "another export is writing {}; wait for it, or export to another folder",
         path.string());
  return draft;
}

}  // namespace

void refuse_occupied(const Path& target) {
  fail(Fault::kFailed, "{} exists and is not an empty folder; remove it, or export to another",
       target.string());
}

Path resolve_target(const Path& target) {
  if (target.empty()) fail(Fault::kUsage, "the folder to export to has no name");
  if (is_url(target.native()))
    fail(Fault::kUsage,
         "cannot export to {}: it is a URL. Export to s3://, or to a folder and copy the files from there",
         target.string());
  const Path real = fs::weakly_canonical(fs::absolute(target));
  return real.has_filename() ? real : real.parent_path();
}

void check_replaceable(const Path& target) {
  struct stat own{};
  struct stat parent{};
  if (::lstat(target.c_str(), &own) != 0) return;
  if (!S_ISDIR(own.st_mode) || !fs::is_empty(target)) refuse_occupied(target);
  const bool is_mount_point =
      ::stat(target.parent_path().c_str(), &parent) == 0 && parent.st_dev != own.st_dev;
  if (is_mount_point || fs::equivalent(target, "."))
    fail(Fault::kFailed, "{} is a mount point or the current folder; export to a new folder inside it",
         target.string());
}

void take_access_of(const Path& target, const Path& folder) {
  if (fs::is_directory(target)) copy_access(target, File::open(folder));
}

void rename_into_place(const Path& draft, const Path& target) {
  if (::rename(draft.c_str(), target.c_str()) != 0) {
    if (errno == ENOTEMPTY || errno == EEXIST || errno == ENOTDIR) refuse_occupied(target);
    fail_to_create(target);
  }
  sync_folder(target.parent_path());
}

DraftFolder::DraftFolder(const Path& target) : target_(resolve_target(target)) {
  check_replaceable(target_);
  make_folder(target_.parent_path());
  draft_ =
      lock_draft(target_.parent_path() / fmt::format(".{}.prefixsort-draft", target_.filename().string()));
  for (const fs::directory_entry& leftover : fs::directory_iterator(path())) fs::remove_all(leftover.path());
  make_folder(notes());
  // Files are made among the notes, and inherit from that folder.
  for (const Path& folder : {path(), notes()}) take_access_of(target_, folder);
}

DraftFolder::~DraftFolder() {
  std::error_code ignored;
  if (!published_) fs::remove_all(path(), ignored);
}

std::unique_ptr<Output> DraftFolder::create(const std::string& name) const {
  return create_file_output(notes(), path() / name);
}

std::unique_ptr<Output> DraftFolder::create_note(const std::string& name) const {
  return create_file_output(notes(), notes() / name);
}

InputFile DraftFolder::open_note(const std::string& name) const { return File::open(notes() / name); }

void DraftFolder::publish(const std::function<void()>& check) {
  fs::remove_all(notes());
  take_access_of(target_, path());
  draft_.sync();
  check();
  rename_into_place(path(), target_);
  published_ = true;
}

}  // namespace prefixsort
