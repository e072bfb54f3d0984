#include "sorter/output_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <map>
#include <utility>

#include "base/access.h"
#include "base/clock.h"
#include "base/direct_io.h"
#include "base/error.h"
#include "base/stream.h"

namespace prefixsort {
namespace {

constexpr uint64_t kWindowBytes = OutputFile::kFillMemoryBytes;
constexpr size_t kLeastMappedBytes = 256 << 10;

// Copying over the file would work, but then a kill would spoil it. So that is the user's choice.
[[noreturn]] void fail_to_replace(const Path& path) {
  if (errno != EBUSY && errno != EPERM) fail_to_write(path);
  const char* const cause = errno == EBUSY ? "it is mounted on its own" : "its folder does not allow that";
  fail(Fault::kDisk, "cannot replace {0} atomically: {1}; to overwrite it in place, use -o /dev/fd/3 3<>{0}",
       path.string(), cause);
}

File adopt(int descriptor, const Path& path) {
  if (descriptor < 0) fail_to_write(path);
  return {descriptor, path};
}

// Leaves none of the pages resident. On failure a plain write names the cause, if there is one.
bool copy_to_mapping(char* out, uint64_t offset, std::string_view bytes) {
  // Faulting the pages in first turns a full disk into an error instead of SIGBUS.
  const size_t lead_bytes = offset % static_cast<size_t>(::getpagesize());
  const bool is_ready = ::madvise(out - lead_bytes, lead_bytes + bytes.size(), MADV_POPULATE_WRITE) == 0;
  if (is_ready) std::memcpy(out, bytes.data(), bytes.size());
  ::madvise(out - lead_bytes, lead_bytes + bytes.size(), MADV_DONTNEED);
  return is_ready;
}

Path draft_name_in(const Path& folder) {
  return folder / fmt::format(".prefixsort-{}-{}.tmp", ::getpid(), unix_ms());
}

// A folder that may be written but not read cannot be opened.
void sync_name_of(const File& file, const Path& folder) {
  if (::faccessat(AT_FDCWD, folder.c_str(), R_OK, AT_EACCESS) == 0) return sync_folder(folder);
  if (::syncfs(file.descriptor()) != 0) fail_to_write(file.path());
}

// Puts off requests to end the process. A mask would only pass them to another thread.
class DeferredSignals {
 public:
  DeferredSignals() {
    for (auto& [number, handler] : handlers_)
      handler = std::signal(number, [](int got) { pending_ |= 1U << got; });
  }
  DeferredSignals(const DeferredSignals&) = delete;
  DeferredSignals& operator=(const DeferredSignals&) = delete;
  ~DeferredSignals() {
    for (const auto& [number, handler] : handlers_) {
      static_cast<void>(std::signal(number, handler));
      if ((pending_ >> number & 1U) != 0) static_cast<void>(std::raise(number));
    }
    pending_ = 0;
  }

 private:
  static inline std::atomic<unsigned> pending_ = 0;
  std::map<int, void (*)(int)> handlers_ = {{SIGHUP, {}}, {SIGINT, {}}, {SIGQUIT, {}}, {SIGTERM, {}}};
};

}  // namespace

OutputFile::OutputFile(const Path& path, const Path& scratch, const FileNames& inputs) {
  if (path.empty()) {
    file_ = adopt(::fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0), "standard output");
    return;
  }
  is_input_ = inputs.lead_to(path);
  if (!is_input_) file_ = open_stream(path);
  if (file_.is_open()) return;
  // The kernel follows the links first, since it refuses some that others have planted.
  struct stat old{};
  const bool exists = ::stat(path.c_str(), &old) == 0;
  if (!exists && errno != ENOENT) fail_to_write(path);
  // It stays relative, since the account may have no right to search the folders above.
  const Path target = follow_links("." / path);
  if (exists && (!S_ISREG(old.st_mode) || std::filesystem::is_symlink(target))) {
    const bool overwrites = S_ISREG(old.st_mode) && old.st_size > 0;
    std::error_code ignored;
    if (overwrites && !is_input_ && !equivalent(target.parent_path(), "/proc/self/fd", ignored))
      fail(Fault::kUsage, "{0} is an open file of another process, and not empty; to add to it, use >> {0}",
           path.string());
    // Others may write to an empty file while the sort runs.
    const int appends = S_ISREG(old.st_mode) && !overwrites ? O_APPEND : 0;
    file_ = adopt(::open(path.c_str(), O_WRONLY | O_CLOEXEC | appends), path);
    if (!overwrites) return;
    open_file_ = std::exchange(file_, {});
    open_draft(scratch, scratch / "(scratch)", S_IRUSR | S_IWUSR);
    return;
  }
  if (exists && ::faccessat(AT_FDCWD, target.c_str(), W_OK, AT_EACCESS) != 0) fail_to_write(path);
  target_ = target;
  open_draft(target.parent_path(), path, exists ? S_IRUSR | S_IWUSR : DEFFILEMODE);
  try {
    if (exists) copy_access(target, file_);
  } catch (const Error&) {
    remove_draft();
    throw;
  }
}

// Its room is taken first, so that a full disk leaves the old content. If the copy still breaks off,
// the draft stays.
void OutputFile::copy_to_open_file() {
  const int descriptor = open_file_.descriptor();
  const uint64_t bytes = file_.size();
  if (bytes > 0 && ::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(bytes)) != 0 &&
      errno != EOPNOTSUPP)
    fail_to_write(open_file_.path());
  if (is_input_) file_.sync();
  const DeferredSignals deferred;
  name_draft();
  if (is_input_) sync_name_of(file_, draft_folder_);
  try {
    for (uint64_t at = 0; at < bytes; at += kWindowBytes)
      open_file_.write_at(at, file_.read_at(at, std::min(kWindowBytes, bytes - at)));
    if (::ftruncate(descriptor, static_cast<off_t>(bytes)) != 0) fail_to_write(open_file_.path());
    if (is_input_) open_file_.sync();
  } catch (const Error& error) {
    fail(error.fault(), "{}; the sorted lines are in {}", error.what(),
         std::exchange(draft_name_, {}).string());
  }
  remove_draft();
  draft_name_.clear();
}

void OutputFile::name_draft() {
  if (!draft_name_.empty()) return;
  draft_name_ = draft_name_in(draft_folder_);
  const std::string handle = fmt::format("/proc/self/fd/{}", file_.descriptor());
  if (::linkat(AT_FDCWD, handle.c_str(), AT_FDCWD, draft_name_.c_str(), AT_SYMLINK_FOLLOW) != 0)
    fail_to_write(file_.path());
}

void OutputFile::open_draft(const Path& folder, const Path& path, unsigned mode) {
  draft_folder_ = folder;
  // A nameless draft vanishes even on SIGKILL. Network file systems have no such thing.
  int descriptor = ::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, mode);
  if (descriptor < 0 && errno == EOPNOTSUPP) {
    draft_name_ = draft_name_in(folder);
    descriptor = ::open(draft_name_.c_str(), O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, mode);
  }
  file_ = adopt(descriptor, path);
  // On these, write() admits one thread at a time, and a mapping admits all.
  struct statfs system{};
  ::fstatfs(descriptor, &system);
  allocates_ahead_ = is_on_block_device(descriptor);
  can_map_ = allocates_ahead_ || system.f_type == TMPFS_MAGIC;
}

OutputFile::~OutputFile() { remove_draft(); }

void OutputFile::remove_draft() const {
  if (!draft_name_.empty()) ::unlink(draft_name_.c_str());
}

OutputFile::Claim OutputFile::claim(std::string_view bytes) {
  if (target_.empty()) {
    write_stream(file_, bytes);
    return {};
  }
  Claim claim{claimed_bytes_, bytes};
  claimed_bytes_ += bytes.size();
  if (!can_map_ || bytes.size() < kLeastMappedBytes) return claim;
  if (claimed_bytes_ > file_bytes_) grow(claim.offset);
  if (mapping_) claim.mapped = {mapping_, mapping_.get() + (claim.offset - mapped_from_)};
  return claim;
}

void OutputFile::grow(uint64_t offset) {
  constexpr uint64_t kMostAheadBytes = 256 << 20;
  const uint64_t wanted_bytes =
      (((claimed_bytes_ + std::min(claimed_bytes_, kMostAheadBytes)) / kWindowBytes) + 1) * kWindowBytes;
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  const uint64_t bytes = std::max(claimed_bytes_, std::min<uint64_t>(wanted_bytes, limit.rlim_cur));
  if (::ftruncate(file_.descriptor(), static_cast<off_t>(bytes)) != 0) fail_to_write(file_.path());
  // Only for speed: if the disk is full, `fill` finds out.
  if (allocates_ahead_)
    ::fallocate(file_.descriptor(), 0, static_cast<off_t>(file_bytes_),
                static_cast<off_t>(bytes - file_bytes_));
  file_bytes_ = bytes;
  map(offset - (offset % kWindowBytes));
}

// Mappings are few and long, because making one stops every other thread's page faults.
void OutputFile::map(uint64_t begin) {
  mapping_.reset();
  const size_t bytes = file_bytes_ - begin;
  void* const start = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.descriptor(),
                             static_cast<off_t>(begin));
  if (start == MAP_FAILED) return;
  ::madvise(start, bytes, MADV_HUGEPAGE);
  mapping_.reset(static_cast<char*>(start), [bytes](char* mapped) { ::munmap(mapped, bytes); });
  mapped_from_ = begin;
}

void OutputFile::fill(const Claim& claim) const {
  for (size_t done = 0; done < claim.bytes.size();) {
    const uint64_t offset = claim.offset + done;
    const std::string_view bytes = claim.bytes.substr(done, kWindowBytes - (offset % kWindowBytes));
    if (!claim.mapped || !copy_to_mapping(claim.mapped.get() + done, offset, bytes))
      file_.write_at(offset, bytes);
    done += bytes.size();
  }
}

void OutputFile::commit() {
  if (open_file_.is_open()) copy_to_open_file();
  if (target_.empty()) return;
  mapping_.reset();
  if (::ftruncate(file_.descriptor(), static_cast<off_t>(claimed_bytes_)) != 0) fail_to_write(file_.path());
  // Closing a descriptor is when a network file system reports a failed write.
  if (::close(::dup(file_.descriptor())) != 0) fail_to_write(file_.path());
  // Its owner may have changed who has access while the sort ran.
  if (std::filesystem::is_regular_file(target_)) copy_access(target_, file_);
  if (is_input_) file_.sync();
  name_draft();
  if (::rename(draft_name_.c_str(), target_.c_str()) != 0) fail_to_replace(file_.path());
  draft_name_.clear();
  if (is_input_) sync_name_of(file_, draft_folder_);
}

}  // namespace prefixsort
