#include "load/chunk_file.h"

#include <zstd.h>

#include <memory>

#include "base/error.h"

namespace prefixsort {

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

std::string read_frame(const File& chunk, uint64_t offset) {
  // A frame's size shows only once all of it is there.
  for (uint64_t bytes = 640 << 10; bytes < 4 * kMostFrameBytes; bytes *= 2) {
    std::string frame = chunk.read_at(offset, std::min(bytes, chunk.size() - offset));
    const size_t size = ZSTD_findFrameCompressedSize(frame.data(), frame.size());
    if (ZSTD_isError(size) != 0) continue;
    frame.resize(size);
    return frame;
  }
  fail(Fault::kCorrupt, "{} is damaged at byte {}", chunk.path().string(), offset);
}

std::string unpack_frame(std::string_view frame) {
  std::string lines(std::min<uint64_t>(ZSTD_getFrameContentSize(frame.data(), frame.size()), kMostFrameBytes),
                    '\0');
  if (ZSTD_decompress(lines.data(), lines.size(), frame.data(), frame.size()) != lines.size())
    fail(Fault::kCorrupt, "a frame of a chunk is damaged");
  return lines;
}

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
