#include "load/chunk_file.h"

#include <zstd.h>

#include <memory>

#include "base/error.h"

namespace prefixsort {
namespace {

std::string_view pack_frame(std::string_view lines) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  thread_local std::string frame;
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  frame.resize(std::max(frame.size(), ZSTD_compressBound(lines.size())));
  const size_t size = ZSTD_compress2(context.get(), frame.data(), frame.size(), lines.data(), lines.size());
  if (ZSTD_isError(size) != 0) fail(Fault::kFailed, "cannot compress a chunk: {}", ZSTD_getErrorName(size));
  return {frame.data(), size};
}

}  // namespace

void ChunkFile::add(std::string_view lines) {
  const std::string_view frame = pack_frame(lines);
  file_.write_at(size_, frame);
  size_ += frame.size();
  while (!lines.empty()) {
    const size_t end = lines.find('\n');
    totals_.add(lines.substr(0, end), 1);
    lines.remove_prefix(end + 1);
  }
}

}  // namespace prefixsort
