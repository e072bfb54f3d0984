#include "format/codec_zstd.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <memory>
#include <new>

#include "base/borrowed.h"

namespace prefixsort {
namespace {

// Up to 1.3 MB, by the level and the longest input so far.
struct ZstdPacker {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(), ZSTD_freeCCtx};
};

// Each thread has its own, of 0.1 MB, so that a look-up never waits for one.
ZSTD_DCtx* thread_unpacker() {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  return context.get();
}

ZSTD_CCtx* at_level(const ZstdPacker& packer, int level) {
  ZSTD_CCtx* context = packer.context.get();
  if (context == nullptr) throw std::bad_alloc();
  ZSTD_CCtx_reset(context, ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, level);
  if (level < 0) {  // keys gain more from coding their bytes than from a long search for repeats
    ZSTD_CCtx_setParameter(context, ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
    ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, 6);
    ZSTD_CCtx_setParameter(context, ZSTD_c_hashLog, 11);
  }
  ZSTD_CCtx_setParameter(context, ZSTD_c_format, ZSTD_f_zstd1_magicless);
  ZSTD_CCtx_setParameter(context, ZSTD_c_contentSizeFlag, 0);
  ZSTD_CCtx_setParameter(context, ZSTD_c_dictIDFlag, 0);
  return context;
}

}  // namespace

size_t zstd_pack(std::string_view raw, int level, std::span<char> out) {
  Borrowed<ZstdPacker> packer;
  const size_t size =
      ZSTD_compress2(at_level(*packer, level), out.data(), out.size(), raw.data(), raw.size());
  return ZSTD_isError(size) ? 0 : size;
}

bool zstd_unpack(std::string_view packed, std::span<char> raw) {
  ZSTD_DCtx* context = thread_unpacker();
  ZSTD_DCtx_reset(context, ZSTD_reset_session_only);
  ZSTD_DCtx_setParameter(context, ZSTD_d_format, ZSTD_f_zstd1_magicless);
  return ZSTD_decompressDCtx(context, raw.data(), raw.size(), packed.data(), packed.size()) == raw.size();
}

}  // namespace prefixsort
