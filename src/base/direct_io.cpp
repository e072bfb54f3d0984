#include "base/direct_io.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <mutex>
#include <utility>

#include "base/clock.h"
#include "base/disk_call.h"
#include "base/error.h"
#include "base/log.h"

namespace prefixsort {
namespace {

constexpr size_t kAlignment = 4096;
constexpr size_t kMostReads = 32;  // in one request

uint64_t round_down(uint64_t bytes) { return bytes / kAlignment * kAlignment; }
uint64_t round_up(uint64_t bytes) { return round_down(bytes + kAlignment - 1); }

bool set_direct(const File& file, bool direct) {
  return ::fcntl(file.descriptor(), F_SETFL, direct ? O_DIRECT : 0) == 0;
}

File open_directly(const File& file) {
  // The name may be another file's by now.
  const std::string handle = fmt::format("/proc/self/fd/{}", file.descriptor());
  return {::open(handle.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC), file.path()};
}

std::optional<std::string_view> try_directly(const File& direct, uint64_t offset, size_t size,
                                             ByteBuffer& room) {
  if (!direct.is_open()) return std::nullopt;
  room.clear();
  char* const start = __builtin_align_up(room.extend(size + (3 * kAlignment)), kAlignment);
  const size_t lead_bytes = offset % kAlignment;
  const DiskCall call(direct.path());
  const ssize_t got = ::pread(direct.descriptor(), start, round_up(lead_bytes + size),
                              static_cast<off_t>(offset - lead_bytes));
  if (std::cmp_less(got, lead_bytes + size)) return std::nullopt;
  return std::string_view(start + lead_bytes, size);
}

// A thread's queue of the kernel's asynchronous reads. Unlike io_uring, containers allow these.
class ReadQueue {
 public:
  ReadQueue() { ::syscall(SYS_io_setup, kMostReads, &context_); }
  ReadQueue(const ReadQueue&) = delete;
  ReadQueue& operator=(const ReadQueue&) = delete;
  ~ReadQueue() { ::syscall(SYS_io_destroy, context_); }

  // Returns the results of those that it could start.
  std::span<const io_event> run(std::span<iocb*> reads, uint64_t bytes) {
    const int64_t started = ::syscall(SYS_io_submit, context_, reads.size(), reads.data());
    if (started <= 0) return {};
    // The wait counts only once the reads are overdue, or busy cores would pass for a slow disk.
    constexpr int64_t kUsualNs = 1'000'000;
    constexpr int64_t kNsPerRead = 100'000;
    const timespec usual{0, kUsualNs + (started * kNsPerRead) + static_cast<int64_t>(bytes)};
    int64_t done = await(0, started, &usual);
    const int64_t overdue_us = steady_us();
    const bool is_late = done < started;
    while (done < started) done = await(done, started, nullptr);
    disk_pace::note(bytes, is_late ? steady_us() - overdue_us : 0);
    return std::span(results_).first(static_cast<size_t>(started));
  }

 private:
  int64_t await(int64_t done, int64_t all, const timespec* timeout) {
    const int64_t more =
        ::syscall(SYS_io_getevents, context_, all - done, all - done, results_.data() + done, timeout);
    invariant(more >= 0 || errno == EINTR, "reads that have started can be waited for");
    return done + std::max<int64_t>(more, 0);
  }

  aio_context_t context_ = 0;
  std::array<io_event, kMostReads> results_{};
};

}  // namespace

AlignedBytes::AlignedBytes(size_t bytes) : room_(new char[bytes + kAlignment]) {}

char* AlignedBytes::get() const {
  return room_.get() + (-reinterpret_cast<uintptr_t>(room_.get()) % kAlignment);
}

bool is_on_block_device(int descriptor) {
  struct statfs system{};
  ::fstatfs(descriptor, &system);
  return system.f_type == EXT4_SUPER_MAGIC || system.f_type == XFS_SUPER_MAGIC;
}

namespace disk_pace {
namespace {

constexpr int64_t kMostCreditUs = 1'000'000;
constexpr uint64_t kBytesPerUs = 500;  // of fresh pages
constexpr int64_t kSlowMs = 600'000;

std::mutex mutex;
int64_t credit_us = kMostCreditUs;
int64_t slow_until_ms = 0;

}  // namespace

bool is_slow() {
  const std::lock_guard lock(mutex);
  return steady_ms() < slow_until_ms;
}

void note(uint64_t bytes, int64_t waited_us) {
  const std::lock_guard lock(mutex);
  // One stall, of the disk or of this process, proves nothing.
  credit_us += static_cast<int64_t>(bytes / kBytesPerUs) - std::min(waited_us, kMostCreditUs / 8);
  if (credit_us < 0) {
    log("disk_slow", "the disk is too slow for direct I/O; the page cache is used for {} minutes",
        kSlowMs / 60'000);
    slow_until_ms = steady_ms() + kSlowMs;
  }
  if (credit_us < 0 || credit_us > kMostCreditUs) credit_us = kMostCreditUs;
}

void forget() {
  const std::lock_guard lock(mutex);
  credit_us = kMostCreditUs;
  slow_until_ms = 0;
}

}  // namespace disk_pace

DirectWriter::DirectWriter(const File& file)
    : file_(file), is_direct_(set_direct(file, true)), filling_(kBufferBytes), writing_(kBufferBytes) {}

void DirectWriter::append(std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t taken = bytes.copy(filling_.get() + filled_bytes_, kBufferBytes - filled_bytes_);
    bytes.remove_prefix(taken);
    filled_bytes_ += taken;
    if (filled_bytes_ == kBufferBytes) write_buffer();
  }
}

void DirectWriter::write_buffer() {
  await_write();
  if (disk_pace::is_slow()) use_cache();
  std::swap(filling_, writing_);
  const auto task = std::make_shared<std::packaged_task<void()>>(
      [this, offset = offset_] { file_.write_at(offset, {writing_.get(), kBufferBytes}); });
  write_ = task->get_future();
  writer_.post([task] { (*task)(); });
  offset_ += std::exchange(filled_bytes_, 0);
}

void DirectWriter::await_write() {
  if (!write_.valid()) return;
  // As with reads, only an overdue write counts.
  const bool is_late = write_.wait_for(std::chrono::milliseconds(1)) == std::future_status::timeout;
  const int64_t overdue_us = steady_us();
  try {
    write_.get();
  } catch (const Error&) {
    use_cache();
    file_.write_at(offset_ - kBufferBytes, {writing_.get(), kBufferBytes});
  }
  if (is_direct_) disk_pace::note(kBufferBytes, is_late ? steady_us() - overdue_us : 0);
}

void DirectWriter::use_cache() {
  if (std::exchange(is_direct_, false)) set_direct(file_, false);
}

void DirectWriter::finish() {
  await_write();
  set_direct(file_, false);
  file_.write_at(offset_, {filling_.get(), filled_bytes_});
}

std::string_view read_directly(const File& direct, const File& cached, uint64_t offset, size_t size,
                               ByteBuffer& room) {
  if (const auto bytes = try_directly(direct, offset, size, room)) return *bytes;
  room.clear();
  cached.read_at(offset, room.extend(size), size);
  return room.view();
}

DiskReader::DiskReader(const File& file) : file_(file), size_(file.size()) {
  // Some mounts take O_DIRECT, and read the cache all the same. They name no alignment.
  struct statx status{};
  if (size_ >= kLeastDirectBytes) ::statx(file.descriptor(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
  if (status.stx_dio_offset_align != 0) direct_ = open_directly(file);
  if (!direct_.is_open()) file.drop_cache();
}

void DiskReader::fill(Window& window, uint64_t offset, size_t size) {
  window.offset = offset;
  window.bytes = try_directly(direct_, offset, std::min(size, size_ - offset), window.room).value_or("");
  if (!window.bytes.empty()) return;
  direct_ = File();
  file_.drop_cache();
}

void DiskReader::read_at(uint64_t offset, char* out, size_t size) {
  constexpr size_t kAheadBytes = 1 << 20;
  constexpr size_t kAsideBytes = 32 << 10;
  if (direct_.is_open() && offset < size_ && !ahead_.has(offset, size) && !aside_.has(offset, size)) {
    if (offset >= next_ && offset < next_ + (kAheadBytes / 2)) {
      fill(ahead_, next_, std::max(kAheadBytes, offset + size - next_));
    } else {
      fill(aside_, offset, std::max(kAsideBytes, size));
    }
  }
  const Window& window = ahead_.has(offset, size) ? ahead_ : aside_;
  if (!window.has(offset, size)) return file_.read_at(offset, out, size);
  window.bytes.copy(out, size, offset - window.offset);
  if (&window == &ahead_) next_ = offset + size;
}

File DirectWindow::reopen(const File& file) {
  // What is still read through the cache is scattered.
  ::posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  return open_directly(file);
}

DirectWindow::DirectWindow(const File& cached, const File& direct, uint64_t begin, uint64_t end)
    : cached_(cached), direct_(direct), begin_(round_down(begin)), end_(round_up(end)) {}

size_t DirectWindow::wanted_bytes() const { return std::min<uint64_t>(end_ - begin_, kMostBytes); }

// A slow disk allows few requests, so they are made large, if the cache can keep what they bring until other
// slices want it.
void DirectWindow::fetch_into_cache() const {
  constexpr uint64_t kStretchBytes = 1 << 20;
  constexpr uint64_t kMostFiles = 16;
  static const auto memory_bytes = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::getpagesize());
  const uint64_t step = kMostFiles * cached_.size() <= memory_bytes ? kStretchBytes : kAlignment;
  const uint64_t from = begin_ / step * step;
  const uint64_t to = (begin_ + wanted_bytes() + step - 1) / step * step;
  ::posix_fadvise(cached_.descriptor(), static_cast<off_t>(from), static_cast<off_t>(to - from),
                  POSIX_FADV_WILLNEED);
}

void DirectWindow::fill(std::span<DirectWindow* const> windows) {
  for (; windows.size() > kMostReads; windows = windows.subspan(kMostReads)) fill(windows.first(kMostReads));
  if (windows.empty()) return;
  const bool is_slow = disk_pace::is_slow();
  std::array<iocb, kMostReads> reads;
  std::array<iocb*, kMostReads> pointers;
  uint64_t bytes = 0;
  for (size_t i = 0; i < windows.size(); ++i) {
    DirectWindow& window = *windows[i];
    window.is_filled_ = true;
    window.held_bytes_ = 0;
    if (is_slow) {
      window.fetch_into_cache();
      continue;
    }
    // Later ones are no larger.
    if (window.bytes_.get() == nullptr) window.bytes_ = AlignedBytes(window.wanted_bytes());
    reads[i] = {.aio_data = i,
                .aio_lio_opcode = IOCB_CMD_PREAD,
                .aio_fildes = static_cast<uint32_t>(window.direct_.descriptor()),
                .aio_buf = reinterpret_cast<uintptr_t>(window.bytes_.get()),
                .aio_nbytes = window.wanted_bytes(),
                .aio_offset = static_cast<int64_t>(window.begin_)};
    pointers[i] = &reads[i];
    bytes += window.wanted_bytes();
  }
  if (is_slow) return;
  thread_local ReadQueue queue;
  for (const io_event& result : queue.run(std::span(pointers).first(windows.size()), bytes))
    windows[result.data]->held_bytes_ = static_cast<size_t>(std::max<int64_t>(result.res, 0));
}

std::optional<std::string_view> DirectWindow::view(uint64_t offset, size_t size) {
  if (offset < begin_ || offset + size > end_ || size > kMostBytes - kAlignment) return std::nullopt;
  if (!is_filled_ || offset + size > begin_ + wanted_bytes()) {
    begin_ = round_down(offset);
    fill(std::array{this});
  }
  if (offset + size > begin_ + held_bytes_) return std::nullopt;
  return std::string_view(bytes_.get() + (offset - begin_), size);
}

}  // namespace prefixsort
