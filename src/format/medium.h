#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "base/file.h"

namespace prefixsort {

// Where the bytes of a key file lie: in a file of their own, or in a stretch of scratch space.
class Medium {
 public:
  virtual ~Medium() = default;
  virtual const Path& path() const = 0;                 // for messages
  virtual const File* file() const { return nullptr; }  // if it is all of one
  virtual uint64_t size() const = 0;
  // Thread-safe. Reading past the end throws kCorrupt.
  virtual void read_at(uint64_t offset, char* out, size_t size) const = 0;
  virtual void append(std::string_view bytes) = 0;
  virtual void finish() {}  // after the last `append`
  virtual void start_sync() {}
  // Whether all that was appended has gone past the page cache.
  virtual bool bypasses_cache() const { return false; }
  // Whether it takes bytes faster, just now, than they could be packed.
  virtual bool bytes_are_cheap() const { return false; }
};

using BytesAreCheap = std::function<bool(bool bypasses_cache)>;

// Appending starts at the file's first byte. If a file that has bytes should bypass the cache, its medium
// gives those that the disk holds, to one thread, which should read them about in order.
std::unique_ptr<Medium> medium_of(File file, BytesAreCheap bytes_are_cheap = {});

}  // namespace prefixsort
