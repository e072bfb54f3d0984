#include "load/chunk_file.h"

#include <sys/mman.h>
#include <zstd.h>

#include <memory>
#include <utility>

#include "base/borrowed.h"
#include "base/error.h"
#include "format/fixed_record.h"
#include "input/line_reader.h"

namespace prefixsort {
namespace {

constexpr std::string_view kTrailerStart("\x5c\x2a\x4d\x18\x08\0\0\0", 8);
constexpr std::string_view kFrameStart("\x28\xb5\x2f\xfd");

std::string trailer_of(uint64_t sum) { return std::string(kTrailerStart).append(bytes_of(sum)); }

// Returns false if it has none.
bool check_trailer(const File& chunk) {
  const std::string damaged = fmt::format("{} is damaged", chunk.path().string());
  if (chunk.size() == 0) throw Error(Fault::kCorrupt, damaged);
  uint64_t sum = 0;
  for (uint64_t offset = 0; offset < chunk.size();) {
    const std::string frame = read_frame(chunk, offset);
    if (is_trailer(frame)) {
      if (frame == trailer_of(sum) && offset + frame.size() == chunk.size()) return true;
      throw Error(Fault::kCorrupt, damaged);
    }
    sum += checksum(frame, offset);
    offset += frame.size();
  }
  return false;
}

Totals unpack_chunk(File chunk) {
  LineReader lines([&]() -> std::optional<InputPiece> {
    if (!chunk.is_open()) return std::nullopt;
    return InputPiece{.file = std::exchange(chunk, {}), .is_chunk = true};
  });
  Totals totals;
  try {
    std::string buffer(kMaxKeyBytes + 1, '\0');
    while (const size_t size = lines.read(buffer.data(), buffer.size()))
      totals += totals_of({buffer.data(), size});
  } catch (const Error& error) {
    throw Error(error.fault() == Fault::kBadInput ? Fault::kCorrupt : error.fault(), error.what());
  }
  return totals;
}

}  // namespace

Totals totals_of(std::string_view lines) {
  Totals totals;
  while (!lines.empty()) {
    const size_t end = lines.find('\n');
    totals.add(lines.substr(0, end), 1);
    lines.remove_prefix(end + 1);
  }
  return totals;
}

std::string pack_frame(std::string_view lines) {
  struct FramePacker {
    std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(), ZSTD_freeCCtx};
    std::string frame;
  };
  Borrowed<FramePacker> packer;
  auto& [context, frame] = *packer;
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

bool is_trailer(std::string_view frame) { return frame.substr(1).starts_with(kTrailerStart.substr(1, 3)); }

void check_chunk(File chunk) {
  if (!check_trailer(chunk)) unpack_chunk(std::move(chunk));
}

uint64_t digest_chunk(File chunk) {
  check_trailer(chunk);
  return unpack_chunk(std::move(chunk)).digest;
}

bool starts_as_chunk(const File& file) { return file.read_at(0, kFrameStart.size()) == kFrameStart; }

ChunkFile::ChunkFile(const Path& scratch)
    : file_(scratch.empty() ? File(::memfd_create("chunk", MFD_CLOEXEC), "a chunk in memory")
                            : File::temporary(scratch)) {
  if (!file_.is_open()) fail(Fault::kFailed, "cannot hold a chunk in memory: {}", describe_errno(errno));
}

void ChunkFile::add(std::string_view lines) {
  const std::string frame = pack_frame(lines);
  const Totals totals = totals_of(lines);
  const std::lock_guard lock(*mutex_);
  file_.write_at(size_, frame);
  checksum_ += checksum(frame, size_);
  size_ += frame.size();
  totals_ += totals;
}

void ChunkFile::finish() { file_.write_at(size_, trailer_of(checksum_)); }

}  // namespace prefixsort
