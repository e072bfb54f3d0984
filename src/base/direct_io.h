// Reading and writing past the page cache (O_DIRECT). On a virtual machine, a page that has not been used
// lately costs more than sorting the keys that it holds, and a fast disk gives them back for less: see
// journal/data-path.md. Whatever fails here is done again through the cache, which names the fault.

#pragma once

#include <cstdint>
#include <cstdlib>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/byte_buffer.h"
#include "base/file.h"
#include "base/workers.h"

namespace prefixsort {

// Whether the file is on ext4 or XFS. Elsewhere direct I/O is refused, emulated, or a trip over the network,
// and allocating blocks ahead gains nothing.
bool is_on_block_device(int descriptor);

// How long a disk may keep its users waiting before the page cache is the better choice. One process has one
// data disk, so all share one account. Thread-safe.
namespace disk_pace {

bool is_slow();
// Some bytes have been moved, after this long a wait. Enough waiting makes the disk slow for some minutes.
void note(uint64_t bytes, int64_t waited_us);
void forget();  // for tests

}  // namespace disk_pace

// A buffer that starts on a page. `aligned_alloc` would leave splinters of every size in the heap.
class AlignedBytes {
 public:
  AlignedBytes() = default;
  explicit AlignedBytes(size_t bytes);
  char* get() const;  // null if it has no size

 private:
  std::unique_ptr<char[]> room_;  // NOLINT(*-avoid-c-arrays): a vector would zero them first
};

// Fills a new file from its start. It goes on through the cache if the disk proves slow.
class DirectWriter {
 public:
  static constexpr size_t kBufferBytes = 1 << 20;  // it has two: the disk takes one while the other fills

  explicit DirectWriter(const File& file);

  void append(std::string_view bytes);
  // Writes what is left. Does not sync.
  void finish();
  bool is_direct() const { return is_direct_; }

 private:
  void write_buffer();
  void await_write();
  void use_cache();

  const File& file_;
  bool is_direct_;
  AlignedBytes filling_;
  AlignedBytes writing_;
  size_t filled_bytes_ = 0;
  uint64_t offset_ = 0;  // of `filling_`
  std::future<void> write_;
  Workers writer_{1};
};

// Returns these bytes, which it reads into `room`. It uses `cached` if `direct` is closed or fails.
std::string_view read_directly(const File& direct, const File& cached, uint64_t offset, size_t size,
                               ByteBuffer& room);

// Reads what the disk holds of a file, whatever the cache does. A large file keeps its cached pages, and
// takes no fresh ones. Reads that follow each other are joined.
class DiskReader {
 public:
  static constexpr uint64_t kLeastDirectBytes = 4 << 20;

  explicit DiskReader(const File& file);  // which must outlive it
  void read_at(uint64_t offset, char* out, size_t size);

 private:
  struct Window {
    bool has(uint64_t from, size_t size) const {
      return from >= offset && from + size <= offset + bytes.size();
    }

    uint64_t offset = 0;
    std::string_view bytes;
    ByteBuffer room;
  };

  void fill(Window& window, uint64_t offset, size_t size);

  const File& file_;
  const uint64_t size_;
  File direct_;
  Window ahead_;
  Window aside_;       // for an index, which is read before the blocks that lie before it
  uint64_t next_ = 0;  // where the last read from `ahead_` ended
};

// Reads the bytes in [begin, end) of a file in ascending order, a window at a time.
class DirectWindow {
 public:
  static constexpr size_t kMostBytes = 256 << 10;

  // Opens a file again, for windows. The result is closed if that cannot be done.
  static File reopen(const File& file);

  // Both files must outlive it.
  DirectWindow(const File& cached, const File& direct, uint64_t begin, uint64_t end);

  // Fills the first windows of many with one request to the disk, at a quarter of the CPU time.
  static void fill(std::span<DirectWindow* const> windows);

  // Valid until the next call. If there is none, the caller reads through the cache.
  std::optional<std::string_view> view(uint64_t offset, size_t size);

 private:
  size_t wanted_bytes() const;
  void fetch_into_cache() const;

  const File& cached_;
  const File& direct_;
  uint64_t begin_;  // of the window
  uint64_t end_;
  AlignedBytes bytes_;
  size_t held_bytes_ = 0;
  bool is_filled_ = false;
};

}  // namespace prefixsort
