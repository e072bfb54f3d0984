#include "input/file_status.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/disk_call.h"
#include "base/error.h"

namespace prefixsort {
namespace {

std::optional<FileState> ask_state(int descriptor, const char* path, int flags) {
  const auto to_ns = [](timespec time) {
    return static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + static_cast<uint64_t>(time.tv_nsec);
  };
  struct stat now{};
  if (!ask_status(descriptor, path, flags, now) || !S_ISREG(now.st_mode)) return std::nullopt;
  return FileState{static_cast<uint64_t>(now.st_size), to_ns(now.st_mtim), to_ns(now.st_ctim)};
}

}  // namespace

bool ask_status(int folder, const char* name, int flags, struct stat& status) {
  const DiskCall call(Storage::kInput);
  struct statx now{};
  if (::statx(folder, name, flags | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &now) != 0) return false;
  status.st_dev = makedev(now.stx_dev_major, now.stx_dev_minor);
  status.st_ino = now.stx_ino;
  status.st_mode = now.stx_mode;
  status.st_size = static_cast<off_t>(now.stx_size);
  status.st_mtim = {now.stx_mtime.tv_sec, now.stx_mtime.tv_nsec};
  status.st_ctim = {now.stx_ctime.tv_sec, now.stx_ctime.tv_nsec};
  return true;
}

std::optional<FileState> state_of(int descriptor) { return ask_state(descriptor, "", AT_EMPTY_PATH); }
std::optional<FileState> state_of(const Path& path) { return ask_state(AT_FDCWD, path.c_str(), 0); }

// Only a file that nobody has open or mapped for writing can be leased, and only by its owner. A writer that
// comes in that moment raises a signal, so it must be one that is ignored.
bool has_no_writer(int descriptor) {
  return ::fcntl(descriptor, F_SETSIG, SIGURG) == 0 && ::fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0 &&
         ::fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
}

// No call tells how a file system rounds its times, but their last digits do. FAT has steps of two seconds.
uint64_t longest_step_ns(uint64_t time_ns) {
  constexpr uint64_t kSecondNs = 1'000'000'000;
  if (time_ns % (2 * kSecondNs) == 0) return 2 * kSecondNs;
  uint64_t step_ns = 1;
  while (step_ns < kSecondNs && time_ns % (10 * step_ns) == 0) step_ns *= 10;
  return step_ns;
}

uint64_t longest_tick_ns(uint64_t time_ns) {
  constexpr uint64_t kLongestKernelTickNs = 10'000'000;
  return longest_step_ns(time_ns) + kLongestKernelTickNs;
}

void await_next_tick(const FileState& state) {
  const std::chrono::nanoseconds tick(longest_tick_ns(state.changed_ns));
  std::this_thread::sleep_for(tick - std::chrono::microseconds(steady_us() - state.seen_us));
}

// A write sets the times as it begins, so this waits for the lock that a long one holds. A mapping sets them
// only when it changes a clean page.
bool await_writers(int descriptor) {
  constexpr unsigned kAllPages =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  const DiskCall call(Storage::kInput);
  if (has_no_writer(descriptor)) return true;
  const off_t offset = ::lseek(descriptor, 0, SEEK_CUR);
  ::lseek(descriptor, 0, SEEK_DATA);
  return ::lseek(descriptor, offset, SEEK_SET) == offset &&
         ::sync_file_range(descriptor, 0, 0, kAllPages) == 0;
}

bool is_networked(int64_t type) {
  constexpr uint32_t kLustre = 0x0bd00bd0;
  constexpr uint32_t kGpfs = 0x47504653;
  constexpr std::array<uint32_t, 6> kNetworked = {NFS_SUPER_MAGIC,  CEPH_SUPER_MAGIC, CIFS_SUPER_MAGIC,
                                                  SMB2_SUPER_MAGIC, kLustre,          kGpfs};
  return std::ranges::count(kNetworked, static_cast<uint32_t>(type)) > 0;
}

bool may_be_networked(int64_t type) { return type == FUSE_SUPER_MAGIC || is_networked(type); }

std::string boot_id() {
  std::string boot;
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot);
  return boot;
}

// A copy of a disk has the same UUID, and may get the same device number. But each mount makes a new folder
// in /sys/fs, and sysfs does not use an inode's number again until the next boot.
std::string mount_of(uint64_t device) {
  const std::string boot = boot_id();
  std::error_code error;
  const Path block =
      std::filesystem::read_symlink(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)), error);
  if (error || boot.empty()) return {};
  for (const char* kind : {"/sys/fs/ext4", "/sys/fs/xfs"}) {
    if (struct stat status{}; ::stat((kind / block.filename()).c_str(), &status) == 0)
      return fmt::format("{} {}", boot, status.st_ino);
  }
  return {};
}

void refuse_changed(std::string_view name) {
  fail(Fault::kBadInput, "{} changed while the job ran; submit again once it is complete", name);
}

}  // namespace prefixsort
