#include "export/block_packer.h"

#include <libdeflate.h>
#include <zstd.h>

#include <memory>

#include "base/error.h"
#include "export/gzip_writer.h"

namespace prefixsort {
namespace {

constexpr int kGzipLevel = 6;  // the default of gzip itself

// libdeflate is faster, but needs all of a member at once.
BlockPacker make_gzip_packer() {
  const std::shared_ptr<libdeflate_compressor> compressor(libdeflate_alloc_compressor(kGzipLevel),
                                                          libdeflate_free_compressor);
  if (!compressor) throw std::bad_alloc();
  return [compressor, stream = std::shared_ptr<GzipWriter>(), out = std::string()](std::string_view lines,
                                                                                   bool ends) mutable {
    if (!ends && !stream) stream = std::make_shared<GzipWriter>(kGzipLevel);
    if (stream) {
      out.clear();
      stream->pack(lines, ends, [&](std::string_view packed) { out += packed; });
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
