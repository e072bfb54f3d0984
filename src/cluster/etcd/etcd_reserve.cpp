// In etcd's folder `member/wal`:
//
//   *.wal          its log. A file is allocated whole, and ends with the entry that passes that size
//   0.tmp, 1.tmp   the next file. Each start takes 0.tmp, and allocates as much of it as the disk has left
//   *.wal.broken   a copy of the last file, made before a torn write is cut off
#include "cluster/etcd/etcd_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <set>

#include "base/clock.h"
#include "base/error.h"
#include "catalog/reserve.h"

namespace prefixsort {
namespace {

constexpr uint64_t kLogFileBytes = 64'000'000;
constexpr uint64_t kLastEntryBytes = 4 << 20;
// Small, since whatever filled the disk takes the rest.
constexpr uint64_t kFirstStepBytes = 512 << 10;
constexpr uint64_t kReserveBytes = kLogFileBytes + (4 * kLastEntryBytes);
// The reserve must not be what fills a disk.
constexpr uint64_t kSpareBytes = 64 << 20;
constexpr int64_t kHandsOffMs = 15'000;

Reserve reserve_in(const Path& folder) { return Reserve(folder / "reserve"); }

Path log_folder(const Path& folder) { return folder / "member" / "wal"; }

std::set<Path> log_files(const Path& folder, const Path& extension) {
  std::set<Path> paths;
  std::error_code ignored;
  for (const Path& path : std::filesystem::directory_iterator(log_folder(folder), ignored))
    if (path.extension() == extension) paths.insert(path);
  return paths;
}

void delete_files(const std::set<Path>& paths) {
  std::error_code ignored;
  for (const Path& path : paths) remove(path, ignored);
}

// Empty files, for a disk that runs out of inodes.
std::set<Path> spare_files(const Path& folder) {
  constexpr int kSpareFiles = 16;
  std::set<Path> paths;
  for (int number = 0; number < kSpareFiles; ++number)
    paths.insert(folder / fmt::format("reserve.{}", number));
  return paths;
}

void make_spare_files(const Path& folder) {
  constexpr uint64_t kFewestFree = 1000;  // or etcd would lose those that were released to it
  struct statvfs disk{};
  if (::statvfs(folder.c_str(), &disk) != 0 || disk.f_favail < kFewestFree) return;
  for (const Path& path : spare_files(folder)) ::mknod(path.c_str(), S_IFREG | 0600, 0);
}

bool release_spare_files(const Path& folder) {
  std::error_code ignored;
  return std::ranges::count_if(spare_files(folder), [&](const Path& path) { return remove(path, ignored); }) >
         0;
}

uint64_t allocated_bytes(const Path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? static_cast<uint64_t>(status.st_blocks) * 512 : 0;
}

// Or that entry would be torn, and the repair would need a further file.
void allocate_last_entry(const Path& folder) {
  const std::set<Path> logs = log_files(folder, ".wal");
  if (logs.empty()) return;
  const File file(::open(logs.rbegin()->c_str(), O_WRONLY | O_CLOEXEC), *logs.rbegin());
  while (file.is_open() && allocated_bytes(file.path()) < kLogFileBytes + kLastEntryBytes &&
         ::fallocate(file.descriptor(), FALLOC_FL_KEEP_SIZE, 0, kLogFileBytes + kLastEntryBytes) != 0 &&
         (errno == ENOSPC || errno == EDQUOT) && reserve_in(folder).release(kFirstStepBytes)) {
  }
}

}  // namespace

void EtcdReserve::refill(const Path& folder) const {
  delete_files(log_files(folder, ".broken"));
  allocate_last_entry(folder);
  begin(folder);
  if (steady_ms() >= hands_off_until_ms_) reserve_in(folder).refill(kReserveBytes, kSpareBytes);
}

bool EtcdReserve::make_room(const Path& folder, const EtcdRun& ended) {
  std::error_code ignored;
  const bool lacks_copy = ended.could_not_repair() && space(folder, ignored).available < kLogFileBytes;
  if (!lacks_copy && !ended.reports_full_disk()) return false;
  step_bytes_ =
      steady_ms() < hands_off_until_ms_ ? std::min(2 * step_bytes_, kReserveBytes) : kFirstStepBytes;
  hands_off_until_ms_ = steady_ms() + kHandsOffMs;
  delete_files(log_files(folder, ".broken"));
  delete_files({log_folder(folder) / "1.tmp"});
  const uint64_t next_log_bytes =
      kLogFileBytes - std::min(kLogFileBytes, allocated_bytes(log_folder(folder) / "0.tmp"));
  const uint64_t needed_bytes = next_log_bytes + (lacks_copy ? kLogFileBytes : 0);
  const bool has_inodes = release_spare_files(folder);
  return reserve_in(folder).release(step_bytes_ + needed_bytes -
                                    std::min<uint64_t>(needed_bytes, space(folder, ignored).available)) ||
         has_inodes;
}

void EtcdReserve::begin(const Path& folder) const {
  if (steady_ms() < hands_off_until_ms_) return;
  reserve_in(folder).refill(8 * kFirstStepBytes);
  make_spare_files(folder);
}

void delete_unused_logs(const Path& folder) { delete_files(log_files(folder, ".tmp")); }

}  // namespace prefixsort
