#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <utility>

#include "base/cached_reads.h"
#include "base/disk_call.h"
#include "base/error.h"

namespace prefixsort {
namespace {

[[noreturn]] void fail_on(const char* action, const Path& path) {
  const int number = errno;
  // These say nothing about the file or its disk, so they must not pass for damage.
  if (number == EMFILE || number == ENFILE || number == ENOMEM) {
    fail(Fault::kFailed, "cannot {} {}: {}{}", action, path.string(), describe_errno(number),
         number == EMFILE ? "; raise `ulimit -n`" : "");
  }
  fail(number == ENOENT ? Fault::kMissing : Fault::kDisk, "cannot {} {}: {}{}", action, path.string(),
       describe_errno(number), number == ENOSPC ? "; free some space and try again" : "");
}

File open_with(const Path& path, int flags, unsigned mode, const char* action) {
  const DiskCall call(path);
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) fail_on(action, path);
  return {descriptor, path};
}

Path folder_of(const Path& path) { return path.has_parent_path() ? path.parent_path() : Path("."); }

}  // namespace

File File::open(const Path& path) { return open_with(path, O_RDONLY, 0, "open"); }

File File::create(const Path& path, unsigned mode) {
  return open_with(path, O_RDWR | O_CREAT | O_TRUNC, mode, "create");
}

File File::open_for_writing(const Path& path) { return open_with(path, O_RDWR | O_CREAT, 0600, "create"); }

File File::temporary(const Path& folder) {
  const DiskCall call(folder);
  const int nameless = ::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  if (nameless >= 0) return {nameless, folder / "(scratch)"};
  // NFS and some other file systems lack O_TMPFILE. There the file has a name for an instant.
  std::string name = folder / "prefixsort-XXXXXX";
  const int descriptor = ::mkostemp(name.data(), O_CLOEXEC);
  if (descriptor < 0) fail_on("create a scratch file in", folder);
  ::unlink(name.c_str());
  return {descriptor, name};
}

File::File(File&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)),
      should_bypass_cache_(other.should_bypass_cache_),
      path_(std::move(other.path_)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(should_bypass_cache_, other.should_bypass_cache_);
  std::swap(path_, other.path_);
  return *this;
}

File::~File() {
  if (!is_open()) return;
  const DiskCall call(path_, true);  // NFS and FUSE write the file now
  ::close(descriptor_);
}

uint64_t File::size() const {
  const DiskCall call(path_);
  struct stat status{};
  if (::fstat(descriptor_, &status) != 0) fail_on("inspect", path_);
  return static_cast<uint64_t>(status.st_size);
}

void File::read_at(uint64_t offset, char* out, size_t size) const {
  for (size_t done = 0; done < size;) {
    const DiskCall call(path_);
    const iovec rest{out + done, size - done};
    const auto from = static_cast<off_t>(offset + done);
    const ssize_t got = CachedReads::is_on() ? ::preadv2(descriptor_, &rest, 1, from, RWF_NOWAIT)
                                             : ::pread(descriptor_, rest.iov_base, rest.iov_len, from);
    if (got < 0 && CachedReads::is_on()) throw CachedReads::Miss();
    if (got == 0) fail(Fault::kCorrupt, "{} is cut short", path_.string());
    if (got < 0 && errno != EINTR) fail_on("read", path_);
    if (got > 0) done += static_cast<size_t>(got);
  }
}

std::string File::read_at(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  read_at(offset, bytes.data(), size);
  return bytes;
}

void File::write_at(uint64_t offset, std::string_view bytes) const {
  for (size_t done = 0; done < bytes.size();) {
    const DiskCall call(path_);
    const ssize_t put =
        ::pwrite(descriptor_, bytes.data() + done, bytes.size() - done, static_cast<off_t>(offset + done));
    if (put < 0 && errno != EINTR) fail_on("write", path_);
    if (put > 0) done += static_cast<size_t>(put);
  }
}

void File::start_sync() const {
  const DiskCall call(path_, true);
  // Only a hint: the sync that follows reports any failure.
  ::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE);
}

void File::drop_cache() const { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

void File::write_back() const {
  const DiskCall call(path_, true);
  // Some sandboxes refuse the call, which leaves the work to the sync.
  if (::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) != 0 &&
      errno != ENOSYS && errno != EPERM) {
    fail_on("write", path_);
  }
}

void File::sync() const {
  const DiskCall call(path_, true);
  if (::fsync(descriptor_) != 0) fail_on("sync", path_);
}

void sync_folder(const Path& folder) { File::open(folder).sync(); }

void make_folder(const Path& folder) {
  const DiskCall call(folder);
  if (std::filesystem::is_directory(folder)) return;
  make_folder(folder_of(folder));
  if (::mkdir(folder.c_str(), 0777) != 0 && errno != EEXIST) fail_on("create", folder);
  sync_folder(folder_of(folder));
}

void publish_file(const Path& from, const Path& to) {
  File::open(from).sync();
  if (::rename(from.c_str(), to.c_str()) != 0) fail_on("create", to);
  sync_folder(folder_of(to));
}

void write_file(const Path& path, std::string_view bytes, unsigned mode, std::optional<Owner> owner) {
  static std::atomic<uint64_t> serial;
  const Path draft = fmt::format("{}.{}-{}.tmp", path.string(), ::getpid(), serial++);
  try {
    const File file = File::create(draft, mode);
    if (owner && ::fchown(file.descriptor(), owner->user, owner->group) != 0)
      fail_on("keep the owner of", path);
    file.write_at(0, bytes);
    publish_file(draft, path);
  } catch (const Error&) {
    ::unlink(draft.c_str());
    throw;
  }
}

std::string read_file(const Path& path) {
  const File file = File::open(path);
  return file.read_at(0, file.size());
}

}  // namespace prefixsort
