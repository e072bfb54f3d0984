#include "input/file_status.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/error.h"

namespace prefixsort {
namespace {

// Only a file that nobody has open or mapped for writing can be leased, and only by its owner. A writer that
// comes in that moment raises a signal, so it must be one that is ignored.
bool has_no_writer(int descriptor) {
  return ::fcntl(descriptor, F_SETSIG, SIGURG) == 0 && ::fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0 &&
         ::fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
}

}  // namespace

// A write sets the times as it begins, so this waits for the lock that a long one holds. A mapping sets them
// only when it changes a clean page.
bool await_writers(const InputFile& file) {
  constexpr unsigned kAllPages =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  if (has_no_writer(file.descriptor())) return true;
  ::lseek(file.descriptor(), 0, SEEK_DATA);
  return ::lseek(file.descriptor(), 0, SEEK_SET) == 0 &&
         ::sync_file_range(file.descriptor(), 0, 0, kAllPages) == 0;
}

// A copy of a disk has the same UUID, and may get the same device number. But each mount makes a new folder
// in /sys/fs, and sysfs does not use an inode's number again until the next boot.
std::string mount_of(uint64_t device) {
  std::string boot;
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot);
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
