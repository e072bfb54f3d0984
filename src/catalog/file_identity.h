#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/checksum.h"
#include "base/error.h"
#include "base/file.h"

namespace prefixsort {

// A number that survives renames and reboots, but not copying. A file that holds its own identity can
// tell when it has been restored from a backup. A disk rolled back block by block looks the same.
inline uint64_t file_identity(const File& file) {
  struct statx status{};
  if (::statx(file.descriptor(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0)
    fail(Fault::kDisk, "cannot inspect {}: {}", file.path().string(), describe_errno(errno));
  return checksum(fmt::format("{} {}.{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec));
}

}  // namespace prefixsort
