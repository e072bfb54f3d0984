#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace prefixsort {

// A stream of bytes: a file, or a decoder on top of one.
class Source {
 public:
  virtual ~Source() = default;
  // Reads up to `size` bytes, which must be positive. Returns 0 at the end, and from then on.
  virtual size_t read(char* out, size_t size) = 0;
};

class FileSource;

// Decoders of any number of members or frames. Damage throws kBadInput. The file must outlive them.
std::unique_ptr<Source> decode_gzip(FileSource& file);
std::unique_ptr<Source> decode_zstd(FileSource& file, uint64_t max_window_bytes);

constexpr size_t kPackedBufferBytes = size_t{64} << 10;

}  // namespace prefixsort
