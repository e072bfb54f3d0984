#include "input/mapped_writes.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <cerrno>
#include <chrono>
#include <fstream>
#include <mutex>
#include <set>
#include <sstream>

#include "base/clock.h"
#include "base/disk_call.h"
#include "input/file_status.h"

namespace prefixsort {
namespace {

// As "DEVICE INODE", of the processes that this one may look into.
std::set<std::string> list_writable_mappings() {
  std::set<std::string> files;
  std::error_code ignored;
  for (const auto& process : std::filesystem::directory_iterator("/proc", ignored)) {
    std::ifstream maps(process.path() / "maps");
    for (std::string line; std::getline(maps, line);) {
      std::string addresses;
      std::string rights;
      std::string offset;
      std::string device;
      std::string inode;
      if (line.find("s ") == std::string::npos) continue;
      std::istringstream(line) >> addresses >> rights >> offset >> device >> inode;
      if (rights.size() == 4 && rights[1] == 'w' && rights[3] == 's')
        files.insert(fmt::format("{} {}", device, inode));
    }
  }
  return files;
}

// NFS grants few leases, so this may be asked for each of a million files. It gets a tenth of the time at
// most.
bool is_mapped_for_writing(const struct stat& status) {
  static std::mutex mutex;
  static std::set<std::string> files;
  static int64_t stale_ms = 0;
  const std::string name =
      fmt::format("{:02x}:{:02x} {}", major(status.st_dev), minor(status.st_dev), status.st_ino);
  const std::lock_guard lock(mutex);
  if (const int64_t start_ms = steady_ms(); start_ms >= stale_ms || files.contains(name)) {
    files = list_writable_mappings();
    stale_ms = start_ms + (10 * (steady_ms() - start_ms));
  }
  return files.contains(name);
}

}  // namespace

MappedWrites find_mapped_writes(int descriptor) {
  const DiskCall call(Storage::kInput);
  struct statfs system{};
  if (::fstatfs(descriptor, &system) != 0 ||
      (system.f_type != TMPFS_MAGIC && system.f_type != NFS_SUPER_MAGIC))
    return MappedWrites::kShowInTimes;
  const bool is_tmpfs = system.f_type == TMPFS_MAGIC;
  const MappedWrites none_seen = is_tmpfs ? MappedWrites::kUnknown : MappedWrites::kNone;
  if (has_no_writer(descriptor)) return none_seen;
  // Whoever may not lease a file may not look into its owner's processes either.
  if (errno != EAGAIN) return is_tmpfs ? MappedWrites::kUnknown : MappedWrites::kShowInTimes;
  struct stat status{};
  return ::fstat(descriptor, &status) == 0 && is_mapped_for_writing(status) ? MappedWrites::kFound
                                                                            : none_seen;
}

bool may_be_mapped_on_server(int descriptor, uint64_t changed_ns) {
  constexpr std::chrono::minutes kNew(2);  // with room for a busy disk, and a clock that is behind
  const auto age = std::chrono::system_clock::now().time_since_epoch() - std::chrono::nanoseconds(changed_ns);
  if (age > kNew) return false;
  const DiskCall call(Storage::kInput);
  struct statfs system{};
  return ::fstatfs(descriptor, &system) == 0 && may_be_networked(system.f_type);
}

std::shared_ptr<WriterWatch> WriterWatch::start(int descriptor) {
  const auto watch = std::make_shared<WriterWatch>();
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  watch->events_ = File(::inotify_init1(IN_CLOEXEC), path);
  const bool is_set = ::inotify_add_watch(watch->events_.descriptor(), path.c_str(), IN_CLOSE_WRITE) >= 0;
  return is_set && !watch->has_seen_writer(descriptor) ? watch : nullptr;
}

// The lease comes first, since the kernel queues the event before it lets a writer go.
bool WriterWatch::has_seen_writer(int descriptor) {
  const std::lock_guard lock(mutex_);
  int event_bytes = 0;
  return !has_no_writer(descriptor) || ::ioctl(events_.descriptor(), FIONREAD, &event_bytes) != 0 ||
         event_bytes > 0;
}

}  // namespace prefixsort
