#include "export/block_packer.h"

#include <libdeflate.h>
#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>

#include <memory>

#include "base/error.h"

namespace prefixsort {
namespace {

constexpr int kGzipLevel = 6;  // the default of gzip itself

// libdeflate is faster, but needs all of a member at once.
class GzipStream {
 public:
  GzipStream() {
    constexpr int kWithGzipHeader = 16;
    constexpr int kMemoryLevel = 8;
    if (deflateInit2(&stream_, kGzipLevel, Z_DEFLATED, MAX_WBITS + kWithGzipHeader, kMemoryLevel,
                     Z_DEFAULT_STRATEGY) != Z_OK)
      throw std::bad_alloc();
  }
  GzipStream(const GzipStream&) = delete;
  GzipStream& operator=(const GzipStream&) = delete;
  ~GzipStream() { deflateEnd(&stream_); }

  void pack(std::string_view lines, bool ends, std::string& out) {
    constexpr uInt kStepBytes = 64 << 10;
    stream_.next_in = reinterpret_cast<const Bytef*>(lines.data());
    stream_.avail_in = static_cast<uInt>(lines.size());
    out.clear();
    for (bool has_more = true; has_more;) {
      out.resize(out.size() + kStepBytes);
      stream_.next_out = reinterpret_cast<Bytef*>(out.data() + out.size() - kStepBytes);
      stream_.avail_out = kStepBytes;
      const int result = deflate(&stream_, ends ? Z_FINISH : Z_NO_FLUSH);
      invariant(result != Z_STREAM_ERROR, "zlib's stream is sound");
      out.resize(out.size() - stream_.avail_out);
      has_more = result != Z_STREAM_END && stream_.avail_out == 0;
    }
  }

 private:
  z_stream stream_{};
};

BlockPacker make_gzip_packer() {
  const std::shared_ptr<libdeflate_compressor> compressor(libdeflate_alloc_compressor(kGzipLevel),
                                                          libdeflate_free_compressor);
  if (!compressor) throw std::bad_alloc();
  return [compressor, stream = std::shared_ptr<GzipStream>(), out = std::string()](std::string_view lines,
                                                                                   bool ends) mutable {
    if (!ends && !stream) stream = std::make_shared<GzipStream>();
    if (stream) {
      stream->pack(lines, ends, out);
      if (ends) stream.reset();
      return std::string_view(out);
    }
    out.resize(libdeflate_gzip_compress_bound(compressor.get(), lines.size()));
    const size_t size =
        libdeflate_gzip_compress(compressor.get(), lines.data(), lines.size(), out.data(), out.size());
    invariant(size > 0, "a gzip member fits its bound");
    return std::string_view(out.data(), size);
  };
}

BlockPacker make_zstd_packer() {
  const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  return [context, out = std::string()](std::string_view lines, bool) mutable {
    out.resize(ZSTD_compressBound(lines.size()));
    const size_t size = ZSTD_compress2(context.get(), out.data(), out.size(), lines.data(), lines.size());
    if (ZSTD_isError(size) != 0) fail(Fault::kFailed, "zstd failed: {}", ZSTD_getErrorName(size));
    return std::string_view(out.data(), size);
  };
}

}  // namespace

BlockPacker make_block_packer(ExportFormat format) {
  if (format == ExportFormat::kText) return [](std::string_view lines, bool) { return lines; };
  return format == ExportFormat::kZstd ? make_zstd_packer() : make_gzip_packer();
}

}  // namespace prefixsort
