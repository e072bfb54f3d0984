#pragma once

#include <zlib.h>

#include <array>
#include <functional>
#include <string_view>

namespace prefixsort {

// Packs a stream as one gzip member.
class GzipWriter {
 public:
  using Write = std::function<void(std::string_view)>;

  explicit GzipWriter(Write write) : write_(std::move(write)) {
    constexpr int kWithGzipHeader = 16;
    constexpr int kMemoryLevel = 8;
    if (::deflateInit2(&stream_, Z_BEST_SPEED, Z_DEFLATED, MAX_WBITS + kWithGzipHeader, kMemoryLevel,
                       Z_DEFAULT_STRATEGY) != Z_OK) {
      throw std::bad_alloc();
    }
  }
  GzipWriter(const GzipWriter&) = delete;
  GzipWriter& operator=(const GzipWriter&) = delete;
  ~GzipWriter() { ::deflateEnd(&stream_); }

  void write(std::string_view bytes) { pack(bytes, Z_NO_FLUSH); }
  void finish() { pack({}, Z_FINISH); }

 private:
  void pack(std::string_view bytes, int flush) {
    stream_.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(bytes.data()));  // NOLINT(*-const-cast)
    stream_.avail_in = static_cast<uInt>(bytes.size());
    std::array<char, 16 << 10> packed;
    do {
      stream_.next_out = reinterpret_cast<Bytef*>(packed.data());
      stream_.avail_out = packed.size();
      ::deflate(&stream_, flush);
      write_({packed.data(), packed.size() - stream_.avail_out});
    } while (stream_.avail_out == 0);
  }

  Write write_;
  z_stream stream_{};
};

}  // namespace prefixsort
