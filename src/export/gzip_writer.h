#pragma once

#include <zlib.h>

#include <array>
#include <functional>
#include <string_view>

#include "base/error.h"

namespace prefixsort {

// Packs a stream as one gzip member.
class GzipWriter {
 public:
  explicit GzipWriter(int level) {
    constexpr int kWithGzipHeader = 16;
    constexpr int kMemoryLevel = 8;
    if (::deflateInit2(&stream_, level, Z_DEFLATED, MAX_WBITS + kWithGzipHeader, kMemoryLevel,
                       Z_DEFAULT_STRATEGY) != Z_OK) {
      throw std::bad_alloc();
    }
  }
  GzipWriter(const GzipWriter&) = delete;
  GzipWriter& operator=(const GzipWriter&) = delete;
  ~GzipWriter() { ::deflateEnd(&stream_); }

  // Gives `write` what is ready. The last call `ends` the member.
  void pack(std::string_view bytes, bool ends, const std::function<void(std::string_view)>& write) {
    stream_.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(bytes.data()));  // NOLINT(*-const-cast)
    stream_.avail_in = static_cast<uInt>(bytes.size());
    std::array<char, 16 << 10> packed;
    do {
      stream_.next_out = reinterpret_cast<Bytef*>(packed.data());
      stream_.avail_out = packed.size();
      invariant(::deflate(&stream_, ends ? Z_FINISH : Z_NO_FLUSH) != Z_STREAM_ERROR,
                "zlib's stream is sound");
      write({packed.data(), packed.size() - stream_.avail_out});
    } while (stream_.avail_out == 0);
  }

 private:
  z_stream stream_{};
};

}  // namespace prefixsort
