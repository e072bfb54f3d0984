// A library for LD_PRELOAD that makes the file system of SLOW_DISK_PATH as slow as a disk of
// SLOW_DISK_MB_S megabytes a second and SLOW_DISK_IOPS seeks a second, for one process.
//
// The disk has one queue and no cache, as if all files were far larger than memory. A read waits for its
// turn, less what the kernel would have read ahead. A write waits only while too much is dirty.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <unordered_map>

namespace {

using Seconds = std::chrono::duration<double>;
using Time = std::chrono::time_point<std::chrono::steady_clock, Seconds>;

constexpr double kReadAheadBytes = 2 << 20;
constexpr double kDirtyBytes = 16 << 20;

const char* setting(const char* name) {
  return std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets any
}

class Disk {
 public:
  Disk() { ::stat(setting("SLOW_DISK_PATH"), &root_); }

  // `offset` is negative for a call that goes on where the last one stopped.
  void move(int descriptor, ssize_t bytes, off_t offset, bool is_write) {
    struct stat file{};
    if (bytes < 0 || ::fstat(descriptor, &file) != 0) return;
    if (!S_ISREG(file.st_mode) || file.st_dev != root_.st_dev) return;
    std::unique_lock lock(mutex_);
    const bool seeks = !is_write && offset >= 0 && read_to_[file.st_ino] != offset;
    if (!is_write) read_to_[file.st_ino] = offset + bytes;
    const Time start = std::chrono::steady_clock::now() - time_for(is_write || seeks ? 0 : kReadAheadBytes);
    free_at_ = std::max(free_at_, start) + std::max(time_for(static_cast<double>(bytes)), seeks * seek_);
    const Time done = free_at_ - time_for(is_write && bytes > 0 ? kDirtyBytes : 0);
    lock.unlock();
    std::this_thread::sleep_until(done);
  }

 private:
  Seconds time_for(double bytes) const { return Seconds(bytes / bytes_per_second_); }

  const double bytes_per_second_ = 1e6 * std::strtod(setting("SLOW_DISK_MB_S"), nullptr);
  const Seconds seek_{1 / std::strtod(setting("SLOW_DISK_IOPS"), nullptr)};
  struct stat root_{};
  std::mutex mutex_;
  std::unordered_map<ino_t, off_t> read_to_;
  Time free_at_;
};

ssize_t moved(int descriptor, ssize_t bytes, off_t offset, bool is_write) {
  static Disk& disk = *new Disk;  // never destroyed: threads may write while the process exits
  disk.move(descriptor, bytes, offset, is_write);
  return bytes;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" {

ssize_t read(int descriptor, void* out, size_t size) {
  return moved(descriptor, ::syscall(SYS_read, descriptor, out, size), -1, false);
}

ssize_t pread(int descriptor, void* out, size_t size, off_t offset) {
  return moved(descriptor, ::syscall(SYS_pread64, descriptor, out, size, offset), offset, false);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return moved(descriptor, ::syscall(SYS_pwrite64, descriptor, bytes, size, offset), offset, true);
}

int fsync(int descriptor) {
  return static_cast<int>(moved(descriptor, ::syscall(SYS_fsync, descriptor), -1, true));
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
