#include <zstd.h>
#include <zstd_errors.h>

#include <array>
#include <bit>

#include "base/error.h"
#include "base/size.h"
#include "input/file_source.h"
#include "input/source.h"

namespace prefixsort {
namespace {

class ZstdSource final : public Source {
 public:
  ZstdSource(FileSource& file, uint64_t max_window_bytes)
      : file_(file), max_window_bytes_(std::bit_floor(max_window_bytes)) {
    if (!context_) throw std::bad_alloc();
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, std::countr_zero(max_window_bytes_));
  }

  size_t read(char* out, size_t size) override {
    ZSTD_outBuffer output{out, size, 0};
    while (output.pos == 0) {
      if (input_.pos == input_.size) input_ = {packed_.data(), file_.read(packed_.data(), packed_.size()), 0};
      const bool at_end = input_.size == 0;
      if (at_end && !in_frame_) break;
      const size_t status = ZSTD_decompressStream(context_.get(), &output, &input_);
      check(status);
      in_frame_ = status != 0;
      if (at_end && in_frame_ && output.pos == 0) refuse("it is cut short");
      if (!in_frame_) ++frame_;
    }
    return output.pos;
  }

 private:
  void check(size_t status) const {
    if (ZSTD_getErrorCode(status) == ZSTD_error_frameParameter_windowTooLarge)
      fail(Fault::kBadInput, "{} needs a zstd window of over {}; pack it again without --long or --ultra",
           file_.name(), format_size(max_window_bytes_));
    if (ZSTD_isError(status) != 0) refuse(ZSTD_getErrorName(status));
  }

  [[noreturn]] void refuse(const char* reason) const {
    fail(Fault::kBadInput, "{} is damaged in zstd frame {}: {}; replace the file or leave it out",
         file_.name(), frame_, reason);
  }

  FileSource& file_;
  uint64_t max_window_bytes_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  ZSTD_inBuffer input_{};
  bool in_frame_ = false;
  uint64_t frame_ = 1;
  std::array<char, kPackedBufferBytes> packed_;
};

}  // namespace

std::unique_ptr<Source> decode_zstd(FileSource& file, uint64_t max_window_bytes) {
  return std::make_unique<ZstdSource>(file, max_window_bytes);
}

}  // namespace prefixsort
